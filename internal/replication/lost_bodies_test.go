package replication_test

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/replication"
)

func TestLostBodyIsCopiedBackWhileANodeOfTheRestoredSetIsAbsent(t *testing.T) {
	for _, name := range []string{"primary", "replica"} {
		t.Run(name, func(t *testing.T) {
			runWithReplica(t, []int{4}, func(t *testing.T, east, west *site) {
				path := east.putVersion("key", "staged")
				east.waitUntilSynchronized(bucketName)
				restored := map[string]*site{"primary": east, "replica": west}[name]
				restored.restoreOnServers(restored.Servers[:3], func() {})
				require.Equal(t, []replication.Difference{{Key: "key", Changed: []string{getVersionID(path)}}}, east.compareSites(bucketName).Differences)
				if restored == west {
					east.repairReplica()
				} else {
					_, err := west.connectAdmin().PromoteBucket(t.Context(), bucketName, admin.PromotionOptions{ComparesLater: true}, func(string) {})
					require.NoError(t, err)
				}
				restored.other.requireMirrored(bucketName, 1)
				require.Equal(t, "staged", restored.requireSuccess(http.MethodGet, path, "").Body.String())
			})
		})
	}
}

func TestBodyThatAnAbsentNodeMayHaveIsKeptUnlessThePrimaryHasIt(t *testing.T) {
	runWithReplica(t, []int{4}, func(t *testing.T, east, west *site) {
		path := east.putVersion("key", "staged")
		east.waitUntilSynchronized(bucketName)
		west.restoreOnServers(west.Servers[:3], func() {})
		east.restoreFromArchive(func() {})
		east.repairReplica()
		time.Sleep(time.Minute)
		require.False(t, west.getVersion(path).IsBodyLost)
	})
}

func TestListedBodyThatWasSentAgainIsKeptWhileItsDrivesAreUnavailable(t *testing.T) {
	runWithReplica(t, []int{4}, func(t *testing.T, east, west *site) {
		path := east.putVersion("key", strings.Repeat("x", 100_000))
		east.waitUntilSynchronized(bucketName)
		west.restoreOnServers(west.Servers[:3], func() {})
		east.repairReplica()
		east.requireMirrored(bucketName, 1)
		sequence := west.getVersion(path).Sequence
		setReadError := func(err error) {
			for _, server := range west.Servers[:3] {
				for _, device := range []*drivetest.FS{server.SSD, server.Drives[0]} {
					device.SetFaultHook(func(operation drivetest.Operation, name string) error {
						if operation == drivetest.OperationRead && !strings.Contains(name, "/db/") {
							return err
						}
						return nil
					})
				}
			}
		}
		setReadError(syscall.ENOMEM)
		east.repairReplica()
		time.Sleep(10 * time.Second)
		require.Contains(t, east.getStatus(bucketName).Backlog.LastError, "may be intact")
		setReadError(nil)
		east.requireMirrored(bucketName, 1)
		require.Equal(t, sequence, west.getVersion(path).Sequence)
	})
}

func TestUnreplicatedBodyThatAnAbsentNodeMayHaveHoldsUpNoOtherKey(t *testing.T) {
	const stagedCount = 100
	runWithReplica(t, []int{4}, func(t *testing.T, east, west *site) {
		east.waitUntilSynchronized(bucketName)
		setPartition(true, east, west)
		for index := range stagedCount {
			east.putVersion(fmt.Sprint("key-", index), "staged")
		}
		east.restoreOnServers(east.Servers[:3], func() {})
		west.requirePromotion(true)
		later := west.putVersion("later", "body")
		setPartition(false, east, west)
		require.True(t, east.waitForVersion(later, 2*time.Minute))
		time.Sleep(30 * time.Second)
		status := west.getStatus(bucketName)
		require.NotEqual(t, replication.StateSynchronized, status.State)
		require.Contains(t, status.Backlog.LastError, "too few drives")
		require.Len(t, east.listVersions(bucketName), stagedCount+1, "no version leaves the replica without its copy")
		east.StartServers(east.Servers[3])
		west.requireMirrored(bucketName, 1)
		require.Len(t, east.listVersions(east.openQuarantine()), stagedCount)
	})
}
