package migration

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
	"github.com/poolstore/poolstore/internal/throttle"
	"github.com/poolstore/poolstore/internal/wait/waittest"
)

const testBucket clustermap.BucketID = 1

// fixture is a cluster of three sets. Set 1 starts as the owner of every slot.
type fixture struct {
	*catalogtest.Cluster
	t        *testing.T
	client   *catalogclient.Client
	services map[clustermap.NodeID]*Service
	lastRun  clustermap.RunID
	// extentCount seeds the bytes of each extent of putExtent.
	extentCount byte
}

// storedVersion is an acknowledged write.
type storedVersion struct {
	target   catalog.Target
	selector catalog.Selector
	body     string
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) { runWithSets(t, 3, 1, test) }

func runWithSets(t *testing.T, setCount, parityShards int, test func(*testing.T, *fixture)) {
	runWithCluster(t, func(t *testing.T) *catalogtest.Cluster {
		return catalogtest.NewClusterWithParity(t, setCount, parityShards)
	}, test)
}

func runWithCluster(t *testing.T, startCluster func(*testing.T) *catalogtest.Cluster, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		f := &fixture{
			Cluster: cluster, t: t, client: cluster.Gateway.Client, services: map[clustermap.NodeID]*Service{},
		}
		for id, node := range cluster.Nodes {
			pacing := throttle.New(throttle.Config{Transport: node.Transport, View: cluster.View})
			t.Cleanup(pacing.Close)
			f.services[id] = New(
				Config{
					Transport: node.Transport, View: cluster.View, Catalog: node.Client.WalkClient,
					Extents: node.Extents, Throttle: pacing,
				},
			)
		}
		f.PutBucket(clustermap.Bucket{ID: testBucket, Name: "bucket", Versioning: clustermap.VersioningEnabled})
		test(t, f)
	})
}

func (f *fixture) putVersion(key, body string) storedVersion {
	return f.putVersionWithCRC(key, body, checksum.ComputeCRC64([]byte(body)))
}

func (f *fixture) putVersionWithCRC(key, body string, crc uint64) storedVersion {
	target := catalog.Target{Bucket: testBucket, Key: key}
	result, err := f.client.PutVersion(f.t.Context(), &catalog.PutRequest{
		Target: target, Immutable: record.Immutable{Size: int64(len(body)), BodyCRC: crc},
		Body: catalog.Body{Data: []byte(body)},
	})
	require.NoError(f.t, err)
	return storedVersion{target, catalog.Selector{Sequence: result.Sequence}, body}
}

func (f *fixture) putVersions(count int) (versions []storedVersion) {
	for i := range count {
		versions = append(versions, f.putVersion(fmt.Sprint("key-", i/3), strings.Repeat(fmt.Sprint(i, ","), i*20)))
	}
	return versions
}

func (f *fixture) deleteVersion(version storedVersion) {
	_, err := f.client.DeleteVersion(f.t.Context(),
		&catalog.DeleteRequest{Target: version.target, Version: version.selector})
	require.NoError(f.t, err)
}

func (f *fixture) getVersion(version storedVersion) (*catalog.Version, error) {
	return f.client.GetVersion(f.t.Context(),
		&catalog.GetRequest{Target: version.target, Version: version.selector, WithBody: true})
}

func (f *fixture) requireStoredIn(set clustermap.SetID, versions ...storedVersion) {
	f.t.Helper()
	for _, version := range versions {
		found, err := f.getVersion(version)
		require.NoError(f.t, err)
		if found.Body == nil && len(found.Location) > 0 {
			found.Body, err = f.Gateway.Extents.ReadBody(f.t.Context(), found.BodySet, found.Location)
			require.NoError(f.t, err)
		}
		require.True(f.t, version.body == string(found.Body), "body of %q differs", version.target.Key)
		if version.body != "" {
			require.Equal(f.t, set, found.BodySet)
		}
	}
}

func (f *fixture) requireDeleted(version storedVersion) {
	f.t.Helper()
	_, err := f.getVersion(version)
	require.ErrorIs(f.t, err, catalog.ErrNoSuchVersion)
}

func (f *fixture) startRun() {
	f.lastRun++
	f.SetRun(f.lastRun)
}

// startWalk runs the migration service on the set's leader until stop is called.
func (f *fixture) startWalk(set clustermap.SetID) (stop func()) {
	leader := f.WaitForLeader(set)
	return f.StartService(f.services[leader.ID], leader.Set)
}

func (f *fixture) getSummary(set clustermap.SetID) clustermap.SetSummary {
	summary, err := f.client.GetSummary(f.t.Context(), set)
	require.NoError(f.t, err)
	return summary
}

func (f *fixture) waitUntilWalkIsFinished(set clustermap.SetID, timeout, interval time.Duration) {
	f.t.Helper()
	waittest.WaitUntil(f.t, timeout, interval, "the walk is finished", func() error {
		summary := f.getSummary(set)
		return waittest.Check(summary.Walk.Finished, summary)
	})
}

// finishWalk walks a set to the end of the active run and checks that its account balances.
func (f *fixture) finishWalk(set clustermap.SetID) clustermap.WalkReport {
	f.t.Helper()
	defer f.startWalk(set)()
	f.waitUntilWalkIsFinished(set, 2*clustermap.ProgressDeadline, 100*time.Millisecond)
	report := f.getSummary(set).Walk
	accounted := report.Moved
	accounted.Add(report.Deleted)
	accounted.Add(report.Remaining)
	require.Equal(f.t, report.Sealed, accounted)
	require.Equal(f.t, report.SourceDigest, report.TargetDigest)
	return report
}

// readEntries returns the fence and the sealed entries of the slot of a version, as a worker gets them.
func (f *fixture) readEntries(source clustermap.SetID, version storedVersion) (catalog.Fence, []catalog.WalkEntry) {
	slot, owner := f.client.GetOwner(testBucket, version.target.Key)
	fence := catalog.Fence{
		Run: f.lastRun, Target: owner, Slots: clustermap.SlotRange{First: slot, Last: slot},
		Source: clustermap.Source{Set: source, SealEpoch: f.View.GetMap().GetAssignment(slot).Epoch},
	}
	b, err := readBatch(f.WaitForLeader(source).Set, fence, nil, nil, nil)
	require.NoError(f.t, err)
	entries, err := b.decodeEntries()
	require.NoError(f.t, err)
	return fence, entries
}

func (f *fixture) listFailures(set clustermap.SetID) (all []clustermap.WalkFailure) {
	for cursor := ""; ; {
		page, next, err := f.client.ListWalkFailures(f.t.Context(), set, cursor, 2)
		require.NoError(f.t, err)
		if all, cursor = append(all, page...), next; cursor == "" {
			return all
		}
	}
}

func (f *fixture) setThrottle(bytesPerSecond int64) {
	f.UpdateSettings(settingstest.ApplyCommand(settings.SetThrottle{Throttle: clustermap.Throttle{BytesPerSecond: bytesPerSecond}}))
}

func (f *fixture) getCopiedBytes(node clustermap.NodeID) float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(f.services[node].metrics.copiedBytes)
	families, err := registry.Gather()
	require.NoError(f.t, err)
	return families[0].GetMetric()[0].GetCounter().GetValue()
}

func (f *fixture) sumCopiedBytes() (sum float64) {
	for node := range f.services {
		sum += f.getCopiedBytes(node)
	}
	return sum
}
