package replication_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

// everyKindCount is the number of versions that writeEveryKind leaves.
const everyKindCount = 10

// writeEveryKind gives one key versions of each size and kind, and changes them in each way.
func (s *site) writeEveryKind(key string) {
	small := s.putVersion(key, "small", "Content-Type", "video/mp4", "X-Amz-Meta-Reel", "7", "X-Amz-Tagging", "a=b")
	s.putVersion(key, "")
	deleted := s.putVersion(key, "deleted")
	held := s.putVersion(key, strings.Repeat("medium", 20_000), "X-Amz-Object-Lock-Legal-Hold", "ON")
	s.requireSuccess(http.MethodDelete, bucketPath+"/"+key, "")
	large := s.putVersion(key, strings.Repeat("large", 400_000))
	s.putMultipart(key, strings.Repeat("x", 5<<20), "end")
	s.requireSuccess(http.MethodPut, bucketPath+"/"+key, "", "X-Amz-Copy-Source", small)
	s.putVersion(key, "a", "X-Amz-Checksum-Crc32", "6Le+Qw==", "X-Amz-Object-Lock-Mode", "COMPLIANCE", "X-Amz-Object-Lock-Retain-Until-Date", "2001-01-01T00:00:00Z")
	s.putVersion(key+"/%C3%BC%20", "other key")
	s.putVersion(key, "latest")
	time.Sleep(time.Second)
	s.requireSuccess(http.MethodPut, small+"&tagging", fmt.Sprintf(tagging, 2))
	s.requireSuccess(http.MethodPut, held+"&legal-hold", "<LegalHold><Status>OFF</Status></LegalHold>")
	s.requireSuccess(http.MethodPut, large+"&retention", "<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>2001-01-01T00:00:00Z</RetainUntilDate></Retention>")
	s.requireSuccess(http.MethodDelete, deleted, "")
}

func TestEveryKindOfVersionIsMirrored(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		east.writeEveryKind("existing")
		east.startReplication(bucketName)
		east.requireMirrored(bucketName, everyKindCount)
		east.writeEveryKind("live")
		east.requireMirrored(bucketName, 2*everyKindCount)

		west.isUnreachable.Store(true)
		east.writeEveryKind("live")
		require.Equal(t, "PENDING", east.getReplicationHeader(bucketPath+"/live"))
		require.Equal(t, "COMPLETED", east.getReplicationHeader(bucketPath+"/existing"))
		east.CrashServers(east.Servers...)
		east.StartServers(east.Servers...)
		east.WaitForProblem(fault.ReplicationBacklog)
		east.WaitForProblem(fault.ReplicationInterrupted)
		require.Equal(t, replication.StateInterrupted, east.getStatus(bucketName).State)
		west.isUnreachable.Store(false)
		east.requireMirrored(bucketName, 3*everyKindCount)
		require.Equal(t, "COMPLETED", east.getReplicationHeader(bucketPath+"/live"))
		require.Equal(t, "REPLICA", west.getReplicationHeader(bucketPath+"/live"))
		east.WaitUntil("no problem remains", func() bool { return len(east.GetStatus().ProblemDetails) == 0 })
	})
}

func TestMirrorFollowsMovesAtBothSites(t *testing.T) {
	runWithReplica(t, []int{3, 3}, func(_ *testing.T, east, west *site) {
		east.writeEveryKind("key")
		earlier := []string{east.putVersion("key", "tagged"), east.putVersion("key", "deleted")}
		east.waitUntilSynchronized(bucketName)
		west.isUnreachable.Store(true)
		east.writeEveryKind("key")
		east.startStalledDecommission()
		west.startStalledDecommission()
		west.isUnreachable.Store(false)
		east.requireSuccess(http.MethodPut, earlier[0]+"&tagging", fmt.Sprintf(tagging, 1))
		east.requireSuccess(http.MethodDelete, earlier[1], "")
		east.writeEveryKind("key")
		east.requireMirrored(bucketName, 3*everyKindCount+1)

		west.isUnreachable.Store(true)
		east.writeEveryKind("moved")
		east.finishDecommission()
		west.finishDecommission()
		west.isUnreachable.Store(false)
		east.requireMirrored(bucketName, 4*everyKindCount+1)
	})
}

func TestNullVersionsAndLongHistoriesAreCopiedOnce(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		const path, versionCount, bodyBytes = "/plain/key", catalog.MaxMirroredVersions * 5 / 2, 2000
		for _, s := range []*site{east, west} {
			s.requireSuccess(http.MethodPut, "/plain", "")
		}
		east.requireSuccess(http.MethodPut, path, "null")
		east.requireSuccess(http.MethodPut, "/plain/deleted", "null")
		for _, s := range []*site{east, west} {
			s.requireSuccess(http.MethodPut, "/plain?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		}
		putVersions := func() {
			for index := range versionCount {
				east.requireSuccess(http.MethodPut, path, fmt.Sprintf("%*d", bodyBytes, index))
			}
		}
		putVersions()
		east.startReplication("plain")
		east.waitUntilSynchronized("plain")
		west.isUnreachable.Store(true)
		putVersions()
		east.requireSuccess(http.MethodDelete, "/plain/deleted?versionId=null", "")
		west.isUnreachable.Store(false)
		east.requireMirrored("plain", 2*versionCount+1)
		require.Less(t, west.receivedBytes.Load(), int64(4*versionCount*bodyBytes))
	})
}

func TestConcurrentWritesOfOneKeyKeepTheirOrder(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, _ *site) {
		var writers sync.WaitGroup
		for writer := range 20 {
			writers.Go(func() {
				for index := range 30 {
					response := east.Servers[writer%3].SendS3Request(http.MethodPut, bucketPath+"/key", fmt.Append(nil, writer, index))
					if assert.Equal(t, http.StatusOK, response.Code); index%3 == 0 {
						path := bucketPath + "/key?versionId=" + response.Header().Get("X-Amz-Version-Id")
						assert.Equal(t, http.StatusNoContent, east.sendRequest(http.MethodDelete, path, "").Code)
					}
					time.Sleep(5 * time.Millisecond)
				}
			})
		}
		writers.Wait()
		east.requireMirrored(bucketName, 400)
	})
}

// recordMessages returns a function that delivers each request with messages since then again, the newest first.
func (s *site) recordMessages() (replay func()) {
	var mutex sync.Mutex
	var requests []siteRequest
	s.setInterceptor(func(request siteRequest) error {
		mutex.Lock()
		defer mutex.Unlock()
		if request.route == "messages" || request.route == "stream" {
			requests = append(requests, request)
		}
		return nil
	})
	return func() {
		s.setInterceptor(nil)
		for _, request := range slices.Backward(requests) {
			require.Equal(s.T, http.StatusOK, s.deliverRequest(request).Code)
		}
	}
}

func TestLateMessagesChangeNothing(t *testing.T) {
	runWithReplica(t, []int{3, 3}, func(_ *testing.T, east, west *site) {
		replay := west.recordMessages()
		east.writeEveryKind("key")
		east.putVersion("tagged", "")
		gone := east.putVersion("gone", "its key has no other version")
		time.Sleep(time.Second)
		east.requireSuccess(http.MethodDelete, gone, "")
		east.requireSuccess(http.MethodPut, bucketPath+"/tagged?tagging", fmt.Sprintf(tagging, 1))
		for _, change := range []func(){func() {}, west.startStalledDecommission, west.finishDecommission} {
			east.waitUntilSynchronized(bucketName)
			change()
			replay()
			east.requireMirrored(bucketName, everyKindCount+1)
		}
		west.requirePromotion(false)
		west.requireSuccess(http.MethodPut, bucketPath+"/tagged?tagging", fmt.Sprintf(tagging, 2))
		east.requirePromotion(false)
		replay()
		east.requireMirrored(bucketName, everyKindCount+1)
	})
}

func TestDamagedBodyIsRefusedAndSentAgain(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		west.setInterceptor(func(request siteRequest) error {
			if request.route == "stream" { // whose bytes no signature covers
				request.body[len(request.body)-1]++
			}
			return nil
		})
		large := east.putVersion("large", strings.Repeat("x", 2<<20))
		small := east.putVersion("small", "small")
		time.Sleep(5 * time.Second)
		require.Equal(t, http.StatusNotFound, west.sendRequest(http.MethodHead, large, "").Code)
		require.Equal(t, []string{"PENDING", "COMPLETED"}, []string{east.getReplicationHeader(large), east.getReplicationHeader(small)})
		require.Regexp(t, `key "large".*(checksum|CRC)`, east.getStatus(bucketName).Backlog.LastError)
		west.setInterceptor(nil)
		east.requireMirrored(bucketName, 2)
	})
}

func TestLongTransfersDelayNoSmallVersion(t *testing.T) {
	runWithReplica(t, []int{3}, func(_ *testing.T, east, west *site) {
		west.setInterceptor(func(request siteRequest) error {
			if request.route == "stream" {
				time.Sleep(30 * time.Second)
			}
			return nil
		})
		for index := range 40 {
			east.putVersion(fmt.Sprint("large-", index), strings.Repeat("x", 1<<20+1))
			time.Sleep(50 * time.Millisecond)
		}
		small := east.putVersion("small", "small")
		time.Sleep(500 * time.Millisecond)
		west.requireSuccess(http.MethodHead, small, "")
		east.waitUntilSynchronized(bucketName)
	})
}

func TestReplicaTakesNoWritesAndExpiresNothing(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		version := east.putVersion("key", "body")
		east.requireSuccess(http.MethodDelete, bucketPath+"/lone-marker", "")
		east.waitUntilSynchronized(bucketName)
		for _, request := range [][3]string{
			{http.MethodPut, bucketPath + "/key"}, {http.MethodDelete, bucketPath + "/key"}, {http.MethodDelete, version},
			{http.MethodPut, version + "&tagging", fmt.Sprintf(tagging, 1)}, {http.MethodPost, bucketPath + "/key?uploads"},
		} {
			require.Contains(t, west.sendRequest(request[0], request[1], request[2]).Body.String(), "InvalidBucketState", request)
		}
		west.RequireApplied(control.Request{Kind: control.KindTierAdd, Name: "COLD", Tier: *tiertest.NewConfig("COLD")})
		west.requireSuccess(http.MethodPut, bucketPath+"?lifecycle", "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>"+
			"<Transition><Days>0</Days><StorageClass>COLD</StorageClass></Transition>"+
			"<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration></Rule></LifecycleConfiguration>")
		time.Sleep(2 * time.Minute)
		require.Len(t, west.Tier.ListKeys(), 1)
		east.requireSuccess(http.MethodPut, version+"&tagging", fmt.Sprintf(tagging, 1))
		east.requireMirrored(bucketName, 2)
		require.Empty(t, west.GetStatus().Problems)
		east.requireSuccess(http.MethodDelete, version, "")
		west.WaitUntil("the remote object is deleted", func() bool { return len(west.Tier.ListKeys()) == 0 })
	})
}

func TestLifecycleWaitsForTheReplicaAndTieredBodiesAreCopied(t *testing.T) {
	runWithReplica(t, []int{3, 3}, func(t *testing.T, east, west *site) {
		east.requireSuccess(http.MethodDelete, bucketPath+"/replicated", "")
		east.waitUntilSynchronized(bucketName)
		west.isUnreachable.Store(true)
		east.requireSuccess(http.MethodDelete, bucketPath+"/pending", "")
		east.putVersion("tiered", "body")
		east.startStalledDecommission()
		east.RequireApplied(control.Request{Kind: control.KindTierAdd, Name: "COLD", Tier: *tiertest.NewConfig("COLD")})
		east.requireSuccess(http.MethodPut, bucketPath+"?lifecycle", "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>"+
			"<Transition><Days>0</Days><StorageClass>COLD</StorageClass></Transition>"+
			"<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration></Rule></LifecycleConfiguration>")
		time.Sleep(time.Minute)
		require.Len(t, east.Tier.ListKeys(), 1)
		require.Equal(t, "pending", east.listVersions(bucketName)[0].Key)
		require.Len(t, east.listVersions(bucketName), 2)
		west.isUnreachable.Store(false)
		east.requireMirrored(bucketName, 2)
		east.RequireApplied(control.Request{Kind: control.KindLifecycleScan})
		time.Sleep(time.Minute)
		east.requireMirrored(bucketName, 1)
	})
}

func TestFullBacklogRefusesWritesUntilTheConfigurationIsDeleted(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		east.addOtherSite(3)
		missedDelete := east.putVersion("deleted", "body")
		east.waitUntilSynchronized(bucketName)
		west.isUnreachable.Store(true)
		for range 3 {
			east.putVersion("key", "")
		}
		require.Contains(t, east.sendRequest(http.MethodPut, bucketPath+"/key", "").Body.String(), "SlowDown")
		require.Contains(t, east.sendRequest(http.MethodPut, missedDelete+"&legal-hold", legalHold).Body.String(), "SlowDown")
		east.requireSuccess(http.MethodDelete, missedDelete, "")
		east.RequireRefused(east.newRequest(settings.RemoveSite{Name: "west"}), "is replicated to site west")
		east.requireSuccess(http.MethodDelete, bucketPath+"?replication", "")
		require.Empty(t, east.getReplicationHeader(east.putVersion("key", "")))
		east.WaitUntil("the backlog is dropped", func() bool {
			return len(east.GetGateway().GetServices().CatalogServer.GetSet(1).CountOutboxRecords()) == 0
		})

		west.isUnreachable.Store(false)
		east.startReplication(bucketName)
		east.requireMirrored(bucketName, 4)
		quarantined := strings.Replace(missedDelete, bucketName, west.openQuarantine(), 1)
		require.Equal(t, "body", west.requireSuccess(http.MethodGet, quarantined, "").Body.String())
	})
}

func TestInvalidConfigurationsAreRefused(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		west.requireSuccess(http.MethodPut, "/unversioned", "")
		require.NoError(t, west.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "unlocked", Versioning: clustermap.VersioningEnabled}))
		valid := east.formatConfiguration(bucketName, "")
		for _, refused := range [][2]string{
			{east.formatConfiguration("absent", ""), "does not exist at site west"},
			{east.formatConfiguration(nodetest.BucketName, ""), "is not empty"},
			{east.formatConfiguration("unversioned", ""), "does not have versioning"},
			{east.formatConfiguration("unlocked", ""), "does not have Object Lock"},
			{east.formatConfiguration(bucketName, "<Prefix>a</Prefix>"), "must be empty"},
			{east.formatConfiguration(bucketName, "<Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>"), "must be empty"},
			{east.formatConfiguration(bucketName, "<DeleteMarkerReplication><Status>Disabled</Status></DeleteMarkerReplication>"), "must be Enabled"},
			{strings.Replace(valid, "Enabled", "Disabled", 1), "must be Enabled"},
			{strings.Replace(valid, "</Destination>", "<Metrics><Status>Enabled</Status></Metrics></Destination>", 1), "not implemented"},
			{strings.Replace(valid, "west", "north", 1), "poolstore site add"},
			{strings.Replace(valid, "role/", "user/", 1), "The Role must be"},
		} {
			response := east.sendRequest(http.MethodPut, bucketPath+"?replication", refused[0])
			require.Contains(t, response.Body.String(), refused[1])
			require.Contains(t, []int{http.StatusBadRequest, http.StatusNotImplemented}, response.Code)
		}
		require.Contains(t, east.sendRequest(http.MethodGet, bucketPath+"?replication", "").Body.String(), "ReplicationConfigurationNotFoundError")
		west.isUnreachable.Store(true)
		require.Equal(t, http.StatusServiceUnavailable, east.sendRequest(http.MethodPut, bucketPath+"?replication", valid).Code)
		west.isUnreachable.Store(false)

		east.requireSuccess(http.MethodPut, "/"+nodetest.BucketName+"?replication", east.formatConfiguration("unlocked", ""))
		require.Contains(t, east.sendRequest(http.MethodPut, bucketPath+"?replication", east.formatConfiguration("unlocked", "")).Body.String(), "Object Lock")
		require.Contains(t, east.sendRequest(http.MethodPut, "/"+nodetest.BucketName+"?replication", valid).Body.String(), "another destination")
		const suspension = "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>"
		require.Contains(t, east.sendRequest(http.MethodPut, "/"+nodetest.BucketName+"?versioning", suspension).Body.String(), "must stay enabled")
		require.Contains(t, west.sendRequest(http.MethodPut, "/unlocked?versioning", suspension).Body.String(), "must stay enabled")
		require.Contains(t, west.sendRequest(http.MethodPut, "/unlocked?replication", west.formatConfiguration(bucketName, "")).Body.String(), "has the role replica")
	})
}

func TestSiteNeedsAValidAdminKey(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		described := east.describeOtherSite(100)
		for id, permission := range map[string]clustermap.Permission{"writer": clustermap.PermissionWrite, "mirror": clustermap.PermissionAdmin} {
			west.RequireApplied(control.Request{Kind: control.KindKeyCreate, Key: clustermap.AccessKey{ID: id, Secret: "secret-of-the-key", Permission: permission}})
		}
		for _, refused := range [][3]string{{"writer", "secret-of-the-key", "needs an admin key"}, {"mirror", "wrong", "signature"}, {"absent", "secret", "does not exist"}} {
			described.AccessKey, described.SecretKey = refused[0], refused[1]
			_, err := east.connectAdmin().CheckSite(t.Context(), described)
			require.ErrorContains(t, err, refused[2])
		}
		described.AccessKey, described.SecretKey, described.ClusterID = "mirror", "secret-of-the-key", west.GetAgent().GetMap().ClusterID
		east.RequireApplied(east.newRequest(settings.AddSite{Site: described}))
		requests := make(chan siteRequest, 100)
		west.setInterceptor(func(request siteRequest) error {
			if request.route != "messages" {
				return nil
			}
			requests <- request
			return errors.New("withheld")
		})
		version := east.putVersion("key", "body")
		withheld := <-requests
		altered := withheld
		altered.body = bytes.Replace(withheld.body, []byte("key"), []byte("kez"), 1)
		require.Equal(t, http.StatusConflict, west.deliverRequest(altered).Code)
		west.RequireApplied(control.Request{Kind: control.KindKeyRevoke, Name: "mirror"})
		west.deliverRequest(withheld)
		require.Equal(t, http.StatusNotFound, west.sendRequest(http.MethodHead, version, "").Code)
		require.Empty(t, west.listVersions(bucketName))
	})
}

// A log entry carries its sources' records without their locations, which must not look like lost bodies.
func TestMoveAtTheReplicaCausesNoSecondCopy(t *testing.T) {
	runWithReplica(t, []int{3, 3}, func(t *testing.T, east, west *site) {
		var oldest []string
		for index := range 8 {
			oldest = append(oldest, east.putVersion(fmt.Sprint("key-", index), strings.Repeat("x", 100_000)))
			east.putVersion(fmt.Sprint("key-", index), "newer")
		}
		east.waitUntilSynchronized(bucketName)
		west.startStalledDecommission()
		west.isUnreachable.Store(true)
		for _, version := range oldest {
			east.requireSuccess(http.MethodPut, version+"&tagging", fmt.Sprintf(tagging, 1))
			for range 300 / len(oldest) {
				east.putVersion("long", "")
			}
		}
		west.receivedBytes.Store(0)
		west.isUnreachable.Store(false)
		east.waitUntilSynchronized(bucketName)
		require.Less(t, west.receivedBytes.Load(), int64(150_000))
		east.requireMirrored(bucketName, 16+296)
	})
}
