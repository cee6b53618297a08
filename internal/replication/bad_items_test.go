package replication_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/replication"
)

// stallTimeout is many times the delay between the attempts of a scan or a change.
const stallTimeout = 90 * time.Second

func requireReached(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.True(t, isReachedWithin(stallTimeout, condition), "not within %v: %s", stallTimeout, description)
}

func (s *site) isSynchronized(bucket string) bool {
	return s.getStatus(bucket).State == replication.StateSynchronized
}

func TestDamagedVersionHoldsUpNoNewerOneAndStaysPending(t *testing.T) {
	for _, size := range []int{100, 1<<20 + 1} {
		runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
			damaged := east.putVersion("key", strings.Repeat("x", size))
			east.transitionVersions(bucketName, 1)
			remoteObjects := east.Tier.GetObjects()
			east.Tier.SetObjects(map[string][]byte{})
			east.startReplication(bucketName)
			time.Sleep(30 * time.Second)
			require.Empty(t, west.listVersions(bucketName), "a latest version is not sent without its body")

			newer := east.putVersion("key", "newer")
			require.True(t, west.waitForVersion(newer, stallTimeout))
			time.Sleep(30 * time.Second)
			receivedBytes := west.receivedBytes.Load()
			require.True(t, west.waitForVersion(east.putVersion("key", strings.Repeat("y", 100_000)), stallTimeout))
			time.Sleep(time.Minute)
			require.Less(t, west.receivedBytes.Load()-receivedBytes, int64(200_000), "the retries send no newer body again")
			require.Equal(t, "PENDING", east.getReplicationHeader(damaged))
			require.Contains(t, east.getStatus(bucketName).Backlog.LastError, getVersionID(damaged))
			require.NotEqual(t, http.StatusOK, west.sendRequest(http.MethodGet, damaged, "").Code)

			east.Tier.SetObjects(remoteObjects)
			east.requireMirrored(bucketName, 3)
		})
	}
}

func TestSilentTierHoldsUpNoLocalBody(t *testing.T) {
	const tieredCount = 100 // They exceed the streams of a node.
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		body := strings.Repeat("x", 1<<20+1)
		for index := range tieredCount {
			east.putVersion(fmt.Sprint("tiered-", index), body)
		}
		east.transitionVersions(bucketName, tieredCount)
		east.Tier.ReadDelay.Store(int64(9 * time.Second))
		east.startReplication(bucketName)
		time.Sleep(2 * time.Second)
		require.True(t, west.waitForVersion(east.putVersion("local", body), 5*time.Second))
		east.Tier.ReadDelay.Store(0)
		east.waitUntilSynchronized(bucketName)
	})
}

func TestUnreadableVersionsHoldUpNoOtherKey(t *testing.T) {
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
		requireReached(t, "the replica has every readable key", func() bool {
			return strings.Count(west.requireSuccess(http.MethodGet, bucketPath+"?prefix=readable-", "").Body.String(), "<Key>") == readableCount
		})
	})
}

func TestScanEnablesObjectLockForTheReplicasRetention(t *testing.T) {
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
		requireReached(t, "the scan ends", func() bool { return west.isSynchronized(bucketName) })
		require.Equal(t, http.StatusForbidden, west.sendRequest(http.MethodDelete, version, "").Code)
		west.requireMirrored(bucketName, 1)
	})
}

func TestLargeBodyArrivesWhileSourceAndOwnerSendIt(t *testing.T) {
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
		requireReached(t, "the replica has both versions", func() bool {
			east.PutObjects(1, 0) // Each attempt then reads at a higher position than the one before.
			return west.waitForVersion(newer, 0)
		})
		west.setInterceptor(nil)
		time.Sleep(transferTime) // No transfer may outlive the replica.
		east.requireMirrored(bucketName, 2)
	})
}

func TestSlowCopyOfAReorderedVersionOutlastsItsRequest(t *testing.T) {
	for _, test := range []struct {
		isRetained bool
		size       int
	}{{true, 8}, {true, 1<<20 + 1}, {false, 1<<20 + 1}} {
		isRetained := test.isRetained
		runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
			lost := east.putVersion("key", "lost")
			var headers []string
			if isRetained {
				headers = []string{"X-Amz-Object-Lock-Mode", "COMPLIANCE", "X-Amz-Object-Lock-Retain-Until-Date", "2001-01-01T00:00:00Z"}
			}
			body := strings.Repeat("x", test.size)
			east.putVersion("key", body, headers...)
			east.waitUntilSynchronized(bucketName)
			west.loseVersion(lost)
			west.transitionVersions(bucketName, 1)
			if !isRetained { // Only the replica has the body.
				east.transitionVersions(bucketName, 1)
				east.Tier.SetObjects(map[string][]byte{})
				east.putVersion("key", "newest")
			}
			// The real transport waits 60 s for a response. Both times are scaled down, below the timeouts of the tier's client.
			west.responseTimeout.Store(int64(5 * time.Second))
			west.Tier.ReadDelay.Store(int64(8 * time.Second))
			east.repairReplica()
			require.True(t, west.waitForVersion(lost, stallTimeout))
			requireReached(t, "the sites have one order", func() bool { return slices.Equal(west.listVersions(bucketName), east.listVersions(bucketName)) })
			west.Tier.ReadDelay.Store(0)
			if isRetained {
				east.requireMirrored(bucketName, 2)
			} else {
				require.Equal(t, body, west.requireSuccess(http.MethodGet, bucketPath+"/key?versionId="+west.listVersions(bucketName)[1].VersionID, "").Body.String())
			}
		})
	}
}

// streamAgedMessage delivers a recorded stream whose read is a minute short of catalog.MaxMessageAge, and whose body takes two.
// It returns the status of the result.
func (s *site) streamAgedMessage(recorded siteRequest) byte {
	length := binary.BigEndian.Uint32(recorded.body)
	fields, body := codec.NewReader(recorded.body[4:4+length]), recorded.body[4+length:]
	encoded := codec.AppendBool(codec.AppendString(codec.AppendUvarint(nil, fields.Uvarint()), fields.String()), fields.Bool())
	versions, err := catalog.DecodeMirrorVersions(fields.Bytes())
	require.NoError(s.T, err)
	versions.ReadTime = time.Now().Add(time.Minute - catalog.MaxMessageAge).UnixNano()
	encoded = codec.AppendBytes(codec.AppendBytes(encoded, versions.Encode()), nil)

	reader, writer := io.Pipe()
	var sender sync.WaitGroup
	defer sender.Wait()
	defer func() { _ = reader.Close() }() // It ends the sender.
	sender.Go(func() {
		_, _ = writer.Write(append(codec.AppendUint32(nil, uint32(len(encoded))), encoded...)) // The result has any error.
		for chunk := range slices.Chunk(body, len(body)/12) {
			time.Sleep(10 * time.Second)
			if _, err := writer.Write(chunk); err != nil {
				return
			}
		}
		_ = writer.Close()
	})
	request := httptest.NewRequest(http.MethodPost, "http://"+recorded.host+replication.PathPrefix+recorded.route, reader)
	request.ContentLength = int64(4 + len(encoded) + len(body))
	request.Header.Set("X-Amz-Meta-Poolstore-Message-Sha256", auth.HashPayload(encoded))
	auth.NewSigner(nodetest.AccessKey, nodetest.SecretKey, "us-east-1").Sign(request, auth.UnsignedPayload, time.Now())
	response := s.serveRequest(request)
	require.Equal(s.T, http.StatusOK, response.Code, response.Body.String())
	return response.Body.Bytes()[0]
}

func TestBodyThatOutlastsTheAgeOfItsMessageArrivesUnlessItIsDeleted(t *testing.T) {
	const statusApplied, statusStale = 0, 2
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		var recorded atomic.Pointer[siteRequest]
		west.setInterceptor(func(request siteRequest) error {
			if request.route == "stream" {
				recorded.Store(&request)
				return errors.New("the test delivers the stream")
			}
			return nil
		})
		version := east.putVersion("key", strings.Repeat("x", 1<<20+1))
		time.Sleep(time.Second)
		west.isUnreachable.Store(true)
		require.EqualValues(t, statusApplied, west.streamAgedMessage(*recorded.Load()))
		west.isUnreachable.Store(false)
		east.requireMirrored(bucketName, 1)

		east.requireSuccess(http.MethodDelete, version, "")
		east.waitUntilSynchronized(bucketName)
		require.EqualValues(t, statusStale, west.streamAgedMessage(*recorded.Load()))
		east.requireMirrored(bucketName, 0)
	})
}

func TestForcedPromotionQuarantinesACopyOfABodyThatWasNotSent(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		damaged := east.putVersion("key", "older")
		east.transitionVersions(bucketName, 1)
		remoteObjects := east.Tier.GetObjects()
		east.Tier.SetObjects(map[string][]byte{})
		east.startReplication(bucketName)
		require.True(t, west.waitForVersion(east.putVersion("key", "newer"), stallTimeout))
		setPartition(true, east, west)
		east.Tier.SetObjects(remoteObjects)
		west.requirePromotion(true)
		setPartition(false, east, west)
		west.waitUntilSynchronized(bucketName)
		require.Len(t, east.getStatus(bucketName).Quarantines, 1)
		require.Equal(t, "older", east.requireSuccess(http.MethodGet, "/"+east.openQuarantine()+"/key", "").Body.String())
		require.Equal(t, "older", east.requireSuccess(http.MethodGet, damaged, "").Body.String())
	})
}
