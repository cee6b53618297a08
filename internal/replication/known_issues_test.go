package replication_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/replication"
)

// stallTimeout is many times the delay between the attempts of a scan or a change.
const stallTimeout = 90 * time.Second

// expectStall expects that condition stays false, which is the bug. The test may then apply the workaround.
func expectStall(t *testing.T, description string, condition func() bool) {
	t.Helper()
	var violation error
	if !isReachedWithin(stallTimeout, condition) {
		violation = fmt.Errorf("not within %v: %s", stallTimeout, description)
	}
	knownissue.ExpectFailure(t, "bug-bad-items-hold-up-other-work.md", violation)
}

func (s *site) isSynchronized(bucket string) bool {
	return s.getStatus(bucket).State == replication.StateSynchronized
}

func TestKnownIssueUnreadableVersionHoldsUpTheNewerOnesOfItsKey(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		east.putVersion("key", "older")
		east.transitionVersions(bucketName, 1)
		east.Tier.SetObjects(map[string][]byte{})
		east.startReplication(bucketName)
		newer := east.putVersion("key", "newer")
		require.True(t, west.waitForVersion(east.putVersion("other", "body"), stallTimeout))
		expectStall(t, "the replica has the readable newer version", func() bool { return west.waitForVersion(newer, 0) })
	})
}

func TestKnownIssueUnreadableVersionsHoldUpOtherKeys(t *testing.T) {
	const unreadableCount, readableCount = 200, 20
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		for index := range unreadableCount {
			east.putVersion(fmt.Sprint("tiered-", index), "body")
		}
		east.transitionVersions(bucketName, unreadableCount)
		east.Tier.SetObjects(map[string][]byte{})
		east.startReplication(bucketName)
		time.Sleep(10 * time.Second)
		west.isUnreachable.Store(true)
		for index := range unreadableCount {
			east.putVersion(fmt.Sprint("tiered-", index), "newer")
		}
		for index := range readableCount {
			east.putVersion(fmt.Sprint("readable-", index), "body")
		}
		time.Sleep(10 * time.Second)
		west.isUnreachable.Store(false)
		expectStall(t, "the replica has every readable key", func() bool {
			return strings.Count(west.requireSuccess(http.MethodGet, bucketPath+"?prefix=readable-", "").Body.String(), "<Key>") == readableCount
		})
	})
}

func TestKnownIssueRetentionStopsTheScanOfAPrimaryWithoutObjectLock(t *testing.T) {
	const objectLock = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>"
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		for _, s := range []*site{east, west} {
			s.requireSuccess(http.MethodDelete, bucketPath, "")
			s.requireSuccess(http.MethodPut, bucketPath, "")
			s.requireSuccess(http.MethodPut, bucketPath+"?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		}
		east.startReplication(bucketName)
		east.requireSuccess(http.MethodPut, bucketPath+"?object-lock", objectLock)
		version := east.putVersion("key", "body")
		east.waitUntilSynchronized(bucketName)
		setPartition(true, east, west)
		east.requireSuccess(http.MethodPut, version+"&retention", "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>2002-01-01T00:00:00Z</RetainUntilDate></Retention>")
		west.requirePromotion(true)
		setPartition(false, east, west)
		expectStall(t, "the scan ends", func() bool { return west.isSynchronized(bucketName) })
		west.requireSuccess(http.MethodPut, bucketPath+"?object-lock", objectLock)
		west.waitUntilSynchronized(bucketName)
	})
}

func TestKnownIssueSourceAndOwnerSendALargeBodyWithoutEnd(t *testing.T) {
	const transferTime = 25 * time.Second
	runWithReplica(t, []int{3, 3}, func(t *testing.T, east, west *site) {
		west.setInterceptor(func(request siteRequest) error {
			if request.route == "stream" {
				time.Sleep(transferTime)
			}
			return nil
		})
		east.putVersion("key", strings.Repeat("x", 1<<20+1))
		east.startStalledDecommission()
		time.Sleep(transferTime / 2) // Each sender then starts again in the middle of the other's transfer.
		newer := east.putVersion("key", "newer")
		expectStall(t, "the replica has both versions", func() bool {
			east.PutObjects(1, 0) // Each attempt then reads at a higher position than the one before.
			return west.waitForVersion(newer, 0)
		})
		west.setInterceptor(nil)
		time.Sleep(transferTime) // No transfer may outlive the replica.
		east.requireMirrored(bucketName, 2)
	})
}

func TestKnownIssueSlowCopyOfARetainedVersionIsCancelledWithItsRequest(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		lost := east.putVersion("key", "lost")
		east.putVersion("key", "retained", "X-Amz-Object-Lock-Mode", "COMPLIANCE", "X-Amz-Object-Lock-Retain-Until-Date", "2001-01-01T00:00:00Z")
		east.waitUntilSynchronized(bucketName)
		west.loseVersion(lost)
		west.transitionVersions(bucketName, 1)
		// The real transport waits 60 s for a response. Both times are scaled down, below the timeouts of the tier's client.
		west.responseTimeout.Store(int64(5 * time.Second))
		west.Tier.ReadDelay.Store(int64(8 * time.Second))
		east.repairReplica()
		require.True(t, west.waitForVersion(lost, stallTimeout))
		expectStall(t, "the retained version is current again", func() bool { return west.listVersions(bucketName)[0].VersionID != getVersionID(lost) })
		west.responseTimeout.Store(0)
		east.requireMirrored(bucketName, 2)
	})
}
