package control_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

// putLargeBuckets adds buckets with the IDs from 2 to lastID.
func putLargeBuckets(c *nodetest.Cluster, lastID, bucketBytes int) {
	for id := 2; id <= lastID; {
		require.NoError(c.T, c.GetLeader().GetAgent().ChangeSettings(func(change *settings.Change) {
			for byteCount := 0; id <= lastID && byteCount < settings.MaxChangeBytes/2; id, byteCount = id+1, byteCount+bucketBytes+500 {
				change.PutBucket(settingstest.NewLargeBucket(clustermap.BucketID(id), bucketBytes))
			}
		}))
	}
}

// requireSameSettings waits until every running node and control replica has the leader's revision, and compares their content.
func requireSameSettings(c *nodetest.Cluster) {
	c.T.Helper()
	expected := c.GetLeader().GetAgent().GetVoterSettings()
	description := settingstest.Describe(expected)
	for _, s := range c.Servers {
		if s.Node == nil {
			continue
		}
		getters := []func() *settings.Settings{s.GetAgent().GetSettings}
		if slices.Contains(c.ListControlVoters(), s) {
			getters = append(getters, s.GetAgent().GetVoterSettings)
		}
		for _, getSettings := range getters {
			c.WaitUntil(s.Name+" has the settings", func() bool { return getSettings().GetPosition() == expected.GetPosition() })
			require.Equal(c.T, description, settingstest.Describe(getSettings()), s.Name)
		}
	}
}

func countClusterBytes(c *nodetest.Cluster) (sentBytes, writtenBytes int64) {
	synctest.Wait()
	for _, s := range c.Servers {
		sentBytes, writtenBytes = sentBytes+c.CountSentBytes(s.Address), writtenBytes+s.Drives[0].CountWrittenBytes()
	}
	return sentBytes, writtenBytes
}

// The bytes are those of all three nodes: the request, both logs, the publications, and each node's and voter's files.
// It compares medians, because a log begins a segment at any change. TestRewritesAtMostDoubleTheBytesOfChanges covers the rare rewrites.
func TestChangeSendsAndWritesTheSameBytesWithTenThousandBuckets(t *testing.T) {
	const changeCount, bucketBytes = 20, 2000
	measureChange := func(bucketCount int) (sentBytes, writtenBytes int64) {
		nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
			putLargeBuckets(c, bucketCount, bucketBytes)
			changeBucket := func(index int) {
				require.NoError(t, c.GetLeader().GetAgent().UpdateBucket(t.Context(), nodetest.BucketName, func(bucket *clustermap.Bucket) error {
					bucket.Tags = settingstest.NewLargeBucket(clustermap.BucketID(index), bucketBytes).Tags
					return nil
				}))
				synctest.Wait()
				for _, s := range c.Servers {
					require.NoError(t, s.GetAgent().FlushVoter())
				}
			}
			changeBucket(0)
			requireSameSettings(c)
			time.Sleep(time.Minute) // The staged objects reach their extents.
			var sentCounts, writtenCounts []int64
			for index := range changeCount {
				sentBefore, writtenBefore := countClusterBytes(c)
				changeBucket(1 + index)
				sent, written := countClusterBytes(c)
				sentCounts, writtenCounts = append(sentCounts, sent-sentBefore), append(writtenCounts, written-writtenBefore)
			}
			slices.Sort(sentCounts)
			slices.Sort(writtenCounts)
			sentBytes, writtenBytes = sentCounts[changeCount/2], writtenCounts[changeCount/2]
			t.Logf("%d buckets in %d bytes: a change sends %d bytes and writes %d", bucketCount, c.GetAgent().GetSettings().CountBytes(),
				sentBytes, writtenBytes)
		})
		return sentBytes, writtenBytes
	}
	sentBytes, writtenBytes := measureChange(1)
	largeSentBytes, largeWrittenBytes := measureChange(control.MaxBuckets)
	// Heartbeats and the merging of log writes vary.
	require.Less(t, largeSentBytes, sentBytes*5/4)
	require.Less(t, largeWrittenBytes, writtenBytes*5/4)
}

func TestSettingsBeyondTheLimitOfAMessageReachEveryHolder(t *testing.T) {
	const bucketCount = 40
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		requireBucketsWork := func() {
			requireSameSettings(c)
			path := fmt.Sprintf("/bucket-%05d/key", bucketCount)
			for _, s := range c.Servers {
				require.Equal(t, http.StatusOK, s.SendS3Request(http.MethodPut, path, nil).Code, s.Name)
			}
		}
		absent := c.Servers[2]
		c.CrashServers(absent)
		putLargeBuckets(c, bucketCount, 1<<20)
		require.Greater(t, c.GetLeader().GetAgent().GetVoterSettings().CountBytes(), rpc.MaxPayloadBytes)
		time.Sleep(time.Minute) // The log is truncated, so the absent voter needs a snapshot.
		c.StartServers(absent)
		requireBucketsWork()

		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers...)
		requireBucketsWork()

		c.CrashServers(c.Servers[:2]...)
		c.RecoverWithoutMajority(absent, 0, "node-1", "node-2")
		c.StartServers(c.Servers[:2]...)
		c.WaitUntilHealthy()
		requireBucketsWork()

		c.AddServers(3)
		c.RequireApplied(control.Request{Kind: control.KindPoolAdd, Pool: control.PoolRequest{NodeCount: 3}})
		c.WaitUntilVotesAreSpread()
		c.WaitUntilHealthy()
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(startRebalance).State)
		requireBucketsWork()
	})
}

func TestNodeTakesPagesFromAPeerWhileTheControlGroupIsDown(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(newKeyRequest("second"))
		voters := c.ListControlVoters()
		absent := c.Servers[slices.IndexFunc(c.Servers, func(s *nodetest.Server) bool { return !slices.Contains(voters, s) })]
		c.CrashServers(absent)
		putLargeBuckets(c, 10, 1<<20)
		c.RequireApplied(control.Request{Kind: control.KindKeyRevoke, Name: "second"})
		requireSameSettings(c)
		expected := settingstest.Describe(voters[0].GetAgent().GetSettings())
		c.CrashServers(voters[:3]...)
		c.StartServers(absent)
		require.ErrorIs(t, absent.GetAgent().SyncWithLeaderOrPeers(t.Context()), control.ErrUnavailable)
		require.Equal(t, expected, settingstest.Describe(absent.GetAgent().GetSettings()))
	})
}

// rollBackBehindTheSet restores the hard disks from a copy after the set has applied a new key, and starts the nodes
// while the set has no quorum. So the control group can give the same revision other content. It returns the set's restart.
func rollBackBehindTheSet(c *nodetest.Cluster) (restartSet func()) {
	c.RequireApplied(newKeyRequest("revoked"))
	swapDrives := copyDrives(c)
	c.RequireApplied(newKeyRequest("lost"))
	c.CrashServers(c.Servers...)
	catalogs := map[*nodetest.Server]*drivetest.FS{}
	for _, s := range c.Servers[1:] {
		catalogs[s], s.SSD = s.SSD, drivetest.NewFS()
	}
	swapDrives()
	_, err := c.GetAgent().Execute(c.T.Context(), control.Request{ID: "revocation", Kind: control.KindKeyRevoke, Name: "revoked"})
	require.ErrorIs(c.T, err, control.ErrOutcomeUnknown)
	require.Nil(c.T, c.GetAgent().GetSettings().GetKey("revoked"))
	return func() {
		c.CrashServers(c.Servers...)
		for s, original := range catalogs {
			s.SSD = original
		}
		c.StartServers(c.Servers...)
	}
}

func requireSetHasOnlyTheRootKey(c *nodetest.Cluster) {
	catalogs := c.GetGateway().GetServices().Catalog
	for keyID, isValid := range map[string]bool{"revoked": false, "lost": false, "": true} {
		target := catalog.Target{Bucket: c.GetAgent().GetSettings().GetBucket(nodetest.BucketName).ID, Key: "absent", AccessKey: keyID}
		_, err := catalogs.GetVersion(c.T.Context(), &catalog.GetRequest{Target: target})
		require.Equal(c.T, !isValid, errors.Is(err, control.ErrKeyRevoked), "key %q: %v", keyID, err)
	}
}

func TestSetWithTheSameRevisionOfAnotherHistoryConfirmsNoRevocation(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		rollBackBehindTheSet(c)()
		time.Sleep(time.Minute)
		operations, err := c.GetAgent().ListOperations(t.Context(), "revocation")
		require.NoError(t, err)
		require.Equal(t, control.OperationPending, operations[0].State)
		require.Contains(t, fmt.Sprint(c.WaitForProblem(fault.ControlRolledBack)), "different settings")
		overrideControlGroup(c)
		c.ReleaseDeletionHolds() // The set has a change that the override has lost.
		c.WaitUntilHealthy()
		requireSetHasOnlyTheRootKey(c)
	})
}

func TestSetWithAnEarlierRevisionOfAnotherHistoryGetsAllEntries(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		restartSet := rollBackBehindTheSet(c)
		c.SetThrottle(0) // Its delta follows the revision that the set has.
		restartSet()
		c.WaitUntil("the revocation is confirmed", func() bool {
			operations, err := c.GetAgent().ListOperations(t.Context(), "revocation")
			return err == nil && operations[0].State == control.OperationApplied
		})
		requireSetHasOnlyTheRootKey(c)
	})
}

func TestScrubRewritesDamagedSettingsFiles(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, s := range c.Servers {
			require.NoError(t, s.GetAgent().FlushVoter())
			names := slices.DeleteFunc(s.Drives[0].ListFiles("control"), func(name string) bool { return !strings.Contains(name, "settings-") })
			require.Len(t, names, 2)
			for _, name := range names {
				require.True(t, s.Drives[0].FlipBit(name, 20))
			}
		}
		time.Sleep(2 * control.ScrubInterval)
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers...)
		requireSameSettings(c)
		c.RequireObjectsReadable()
	})
}

func TestConcurrentDeltasOfOneBaseStopNoVoter(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.SetConditions(rpctest.Conditions{Delay: 10 * time.Millisecond})
		leader, errs := c.GetLeader().GetAgent(), make(chan error)
		base := leader.GetVoterSettings()
		for _, id := range []string{"first", "second"} {
			go func() {
				errs <- leader.CommitSettings(settingstest.Update(base, clustermap.FormatVersion5, settingstest.ApplyCommand(settings.EndSession{ID: id})))
			}()
		}
		require.NoError(t, <-errs)
		require.ErrorIs(t, <-errs, settings.ErrOtherBase)
		c.RequireApplied(pauseMigration)
		requireSameSettings(c)
	})
}

func TestNodeWhoseOnlySettingsFileIsDamagedRejoinsWithItsShards(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(5, 100_000)
		require.NoError(t, c.GetGateway().GetServices().Repair.CloseSharedExtents(t.Context(), 1))
		time.Sleep(time.Minute)
		damaged := c.Servers[1]
		id := damaged.GetAgent().GetNodeID()
		c.CrashServers(damaged)
		shards := damaged.Drives[0].ListFiles("extents/v1/shards")
		require.NotEmpty(t, shards)
		require.True(t, damaged.Drives[0].FlipBit("control/settings-1", 20))
		damaged.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
			assert.False(t, slices.Contains(shards, name) && operation == drivetest.OperationMetadata, "%s is replaced", name)
			return nil
		})
		c.StartServers(damaged)
		c.WaitUntilHealthy()
		require.Equal(t, id, damaged.GetAgent().GetNodeID())
		require.Subset(t, damaged.Drives[0].ListFiles("extents/v1/shards"), shards)
		c.CrashServers(c.Servers[2], damaged)
		require.Contains(t, damaged.Log.String(), "ignoring a damaged copy")
		c.StartServers(damaged)
		require.Equal(t, id, damaged.GetAgent().GetNodeID(), "the rewritten file is readable")
		c.StartServers(c.Servers[2])
		c.WaitUntilHealthy()
		c.CrashServers(c.Servers[2])
		c.RequireObjectsReadable()
	})
}

func TestNodeAppendsADeltaOfSeveralPagesToItsSettingsFile(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		putLargeBuckets(c, 13, 1<<20)
		requireSameSettings(c)
		for range 4 { // These finish the rewrites that are due.
			c.SetThrottle(0)
		}
		listSettingsFiles := func() (names []string) {
			synctest.Wait()
			for _, s := range c.Servers {
				names = append(names, slices.DeleteFunc(s.Drives[0].ListFiles("control"), func(name string) bool { return !strings.HasPrefix(name, "control/settings-") })...)
			}
			return names
		}
		expected := listSettingsFiles()
		putLargeBuckets(c, 6, 1<<20) // Its delta takes two pages.
		requireSameSettings(c)
		time.Sleep(time.Second)
		require.Equal(t, expected, listSettingsFiles())
	})
}
