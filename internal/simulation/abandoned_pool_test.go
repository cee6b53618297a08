package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	trackedBucket   = "tracked"
	trackedKeyCount = 150
	// mirroredBucket is a replica, so an alias leads to each of its versions. Each has the ID of a tracked key.
	mirroredBucket, mirroredLink = "mirrored", 1
)

func listAbandonmentMutations() []mutation {
	return []mutation{
		{"new owner lists one source", []edit{{"control", `Sources: sealed\[1:\]`, "Sources: nil"}}, `is on a surviving set, but|is listed 0 times`},
		{"abandoned set stays a source", []edit{{"catalog/statemachine", `return source\.Set == set \}\)\n\t\t\tstate\.Retry`, "return false })\nstate.Retry"}},
			`timeout waiting until the tracked keys are read`},
		{"abandonment places no hold", []edit{insertAtStart("control", "settingsChanger", "placeDeletionHolds", "return nil")}, `has no deletion hold`},
		{"lost aliases stay lost", []edit{insertAtStart("catalog/statemachine", "applyContext", "restoreAlias", "return")}, `is listed, but not found by its ID`},
	}
}

// TestAbandonedPool loses a pool at a random moment of a series of moves, and abandons it, by seed with a crash of another node
// meanwhile. Every version that another set holds must be served, and the lost pool must serve nothing when it returns.
func TestAbandonedPool(t *testing.T) {
	runSeeds(t, "simulation-abandon", func(t *testing.T, seed uint64, logger *slog.Logger) {
		ctx, cancel := context.WithCancel(t.Context())
		o := &operator{cluster: newCluster(ctx, t, seed, logger)}
		defer o.shutDown(cancel)
		o.createCluster(seed)
		require.NoError(t, o.getAgent().CreateBucket(ctx, clustermap.Bucket{Name: trackedBucket, Versioning: clustermap.VersioningEnabled}))
		o.createMirroredVersions()
		o.executeUntilApplied(control.Request{Kind: control.KindThrottle, Throttle: clustermap.Throttle{BytesPerSecond: 100_000}})
		lostPool := getPoolName(o.random.IntN(poolCount))
		o.waitUntilAnotherPoolVotes(lostPool)
		o.moveTrackedKeys(lostPool)

		o.logf("losing %s", lostPool)
		lost := o.getPoolServers(lostPool)
		o.crash(lost...)
		o.inFlight.Wait()
		o.servers = slices.DeleteFunc(slices.Clone(o.servers), func(s *server) bool { return s.pool == lostPool })
		if !o.abandonPool(lostPool, seed%2 == 0) {
			return
		}
		readable, mirrored := o.checkTrackedKeys(), o.checkMirroredVersions()

		survivors := o.servers
		o.servers = slices.Concat(survivors, lost)
		o.start(lost...)
		for _, s := range lost {
			time.Sleep(o.drawDuration(20 * time.Second))
			_, err := o.sendTrackedRequest(s, s3client.Request{Method: http.MethodPut, Key: "late"}, "late")
			require.Error(t, err, "%s has acknowledged a write after its abandonment", s.name)
		}
		o.crash(lost...)
		o.servers = survivors

		o.executeUntilApplied(control.Request{Kind: control.KindThrottle})
		if draining := listPools(o.getMap(), clustermap.PoolDraining); len(draining) > 0 {
			o.completeRun(control.Request{Kind: control.KindDecommissionStart, Drain: clustermap.Drain{Pools: draining}})
		} else {
			o.completeRun(control.Request{Kind: control.KindRebalanceStart})
		}
		require.Equal(t, readable, o.checkTrackedKeys())
		require.Equal(t, mirrored, o.checkMirroredVersions())
		o.checkCommands()
	})
}

// waitUntilAnotherPoolVotes ends the seconds after the first `pool add` in which one pool has every control replica.
func (o *operator) waitUntilAnotherPoolVotes(pool string) {
	o.waitUntil("another pool has a control vote", func() error {
		status, err := o.getAgent().GetStatus(o.ctx)
		if err == nil && !slices.ContainsFunc(status.Nodes, func(node control.NodeStatus) bool {
			return node.Pool != pool && node.ControlVoter && !node.IsControlVoteMoving
		}) {
			return fmt.Errorf("%s has every control vote", pool)
		}
		return err
	})
}

func (o *operator) sendTrackedRequest(s *server, request s3client.Request, body string) ([]byte, error) {
	conn := s3client.NewConn(s3client.Endpoint{Address: s.getEndpoint(), Dial: o.dialEndpoint},
		s3client.Credentials{AccessKey: accessKey, SecretKey: secretKey}, 30*time.Second)
	defer conn.Close()
	request.Bucket = cmp.Or(request.Bucket, trackedBucket)
	return conn.Exchange(request, body)
}

func getTrackedKey(index int) string   { return fmt.Sprintf("key-%03d", index) }
func getTrackedBody(key string) string { return strings.Repeat(key, 300) }

func (o *operator) createMirroredVersions() {
	require.NoError(o.test, o.getAgent().CreateBucket(o.ctx, clustermap.Bucket{
		Name: mirroredBucket, Versioning: clustermap.VersioningEnabled, Mirror: &clustermap.Mirror{SequenceBase: clustermap.ImportSequenceSpan},
		Replication: &clustermap.Replication{Role: clustermap.RoleReplica, Link: mirroredLink, Peer: clustermap.PeerBucket{ClusterID: "other"}},
	}))
	for index := range trackedKeyCount {
		o.mirrorVersion(index)
	}
}

// mirrorVersion stores or updates an empty version, as a message of the other site does.
func (o *operator) mirrorVersion(index int, tags ...clustermap.Pair) {
	key := getTrackedKey(index)
	version := record.Record{Immutable: record.Immutable{ModTime: 1, External: record.External{Pass: record.NativePass, ID: key}}, Mutable: record.Mutable{Tags: tags}}
	message := catalog.MirrorVersions{Link: mirroredLink, ReadTime: time.Now().UnixNano(), Versions: []catalog.MirroredVersion{{Value: version.Encode()}}}
	o.waitUntil("a version is mirrored", func() error {
		gateway := o.findNewestNode(0)
		bucket := gateway.GetAgent().GetSettings().GetBucket(mirroredBucket)
		if bucket == nil {
			return catalog.ErrNoSuchBucket
		}
		_, err := gateway.GetServices().Catalog.GetReplicationClient().MirrorVersions(o.ctx, catalog.Target{Bucket: bucket.ID, Key: key}, message.Encode(), catalog.Body{})
		return err
	})
}

// checkMirroredVersions returns the IDs of the listed versions, each of which must be found by its ID.
func (o *operator) checkMirroredVersions() (ids []string) {
	o.waitUntil("the mirrored versions are read", func() error {
		listing, err := o.sendTrackedRequest(o.drawServer(), s3client.Request{Method: http.MethodGet, Bucket: mirroredBucket, Query: []s3client.Field{{Name: "versions"}}}, "")
		ids = nil
		for index := 0; index < trackedKeyCount && err == nil; index++ {
			if key := getTrackedKey(index); bytes.Contains(listing, []byte("<Key>"+key+"</Key>")) {
				ids = append(ids, key)
				_, err = o.sendTrackedRequest(o.drawServer(), s3client.Request{
					Method: http.MethodGet, Bucket: mirroredBucket, Key: key, Query: []s3client.Field{{Name: "tagging"}, {Name: "versionId", Value: key}},
				}, "")
				require.NotEqual(o.test, http.StatusNotFound, s3client.GetStatus(err), "%s is listed, but not found by its ID", key)
			}
		}
		return err
	})
	return ids
}

// moveTrackedKeys writes each key once, between starts, stops and reversals. It returns during the last of those commands, or soon after.
func (o *operator) moveTrackedKeys(lostPool string) {
	const roundCount = 5
	for round := range roundCount {
		for index := round; index < trackedKeyCount; index += roundCount {
			key := getTrackedKey(index)
			_, err := o.sendTrackedRequest(o.drawServer(), s3client.Request{Method: http.MethodPut, Key: key}, getTrackedBody(key))
			require.NoError(o.test, err)
			o.mirrorVersion(index, clustermap.Pair{Name: "updated"}) // a revision at the owner, while the alias may be on a source
		}
		if run := o.getMap().Run; run != nil && run.Kind == clustermap.RunRebalance {
			_ = o.execute(control.Request{Kind: control.KindRebalanceStop}) // The run may have ended.
		} else if run != nil {
			_ = o.execute(control.Request{Kind: control.KindDecommissionStop, Name: o.getMap().GetPool(run.Pool).Name})
		}
		request := control.Request{Kind: control.KindRebalanceStart}
		if pool := getPoolName(o.random.IntN(poolCount)); o.random.IntN(3) > 0 &&
			len(listPools(o.getMap(), clustermap.PoolRetired)) == 0 {
			request = control.Request{Kind: control.KindDecommissionStart, Name: pool}
			// The surviving pools must not both retire.
			if other := getPoolName(o.random.IntN(poolCount)); other != pool && (other == lostPool || pool == lostPool) {
				request.Drain.Pools = []string{pool, other}
			} else if other != pool {
				request.Drain.Targets = []string{other}
			}
		}
		agent, sent := o.getAgent(), o.newCommand(request)
		o.inFlight.Go(func() { _ = o.send(agent, sent) }) // checkCommands judges the outcome
		if round == roundCount-1 && o.random.IntN(2) == 0 {
			time.Sleep(o.drawDuration(20 * time.Millisecond))
			o.logf("%s is lost during a handoff", lostPool)
			return
		}
		o.inFlight.Wait()
		time.Sleep(o.drawDuration(4 * time.Second))
	}
}

// abandonPool returns false if the pool was retired before its loss.
func (o *operator) abandonPool(pool string, crashesAnotherNode bool) bool {
	o.waitUntil("the lost pool is abandoned", func() error {
		agent := o.getAgent()
		if current := agent.GetMap(); current.GetPoolByName(pool).State == clustermap.PoolRetired {
			if current.HasPendingAbandonment() {
				return errors.New("the abandonment is pending")
			}
			return nil
		}
		done := make(chan error, 1)
		go func() {
			operation, err := agent.AbandonSets(o.ctx, control.Request{ID: control.NewOperationID(), Abandon: control.AbandonmentTargets{Pools: []string{pool}}})
			done <- fmt.Errorf("pool abandon: %s %s, error %v", operation.State, operation.Message, err)
		}()
		for crashesAnotherNode && len(done) == 0 {
			if time.Sleep(time.Millisecond); agent.GetMap().HasPendingAbandonment() {
				crashesAnotherNode = false
				o.restart(o.drawServer())
			}
		}
		err := <-done
		o.logf("%v", err)
		return err
	})
	return o.getMap().GetPoolByName(pool).IsAbandoned
}

// checkTrackedKeys returns the keys that are readable. Those must be exactly the ones that a set holds.
func (o *operator) checkTrackedKeys() []string {
	readable := map[string]bool{}
	var listing []byte
	o.waitUntil("the tracked keys are read", func() (err error) {
		for index := range trackedKeyCount {
			key := getTrackedKey(index)
			body, err := o.sendTrackedRequest(o.drawServer(), s3client.Request{Method: http.MethodGet, Key: key}, "")
			if err == nil {
				require.Equal(o.test, getTrackedBody(key), string(body))
				readable[key] = true
			} else if s3client.GetStatus(err) != http.StatusNotFound {
				return err
			}
		}
		listing, err = o.sendTrackedRequest(o.drawServer(), s3client.Request{Method: http.MethodGet, Query: []s3client.Field{{Name: "versions"}}}, "")
		return err
	})
	current, settings := o.getMap(), o.getAgent().GetSettings()
	bucket, held := settings.GetBucket(trackedBucket).ID, map[string]bool{}
	for _, set := range current.ListLiveSets() {
		o.waitUntil("a set is scanned", func() error {
			replicas, err := o.listReplicas(current, set)
			for _, replica := range replicas {
				err = errors.Join(err, replica.ScanRecords(allSlots, nil, func(key record.Key, value record.Value) bool {
					if key.DecodeIdentity(value.Slot()).Bucket == bucket {
						held[key.ObjectKey()] = true
					}
					return true
				}))
			}
			return err
		})
	}
	for index := range trackedKeyCount {
		key := getTrackedKey(index)
		require.Equal(o.test, held[key], readable[key], "%s is on a surviving set, but unreadable, or the reverse", key)
		listedCount := bytes.Count(listing, []byte("<Key>"+key+"</Key>"))
		require.True(o.test, listedCount <= 1 && readable[key] == (listedCount == 1), "%s is listed %d times", key, listedCount)
		require.True(o.test, readable[key] || settings.FindDeletionHold(current.HashSlot(bucket, key)) != nil,
			"the lost key %s has no deletion hold", key)
	}
	return slices.Sorted(maps.Keys(readable))
}
