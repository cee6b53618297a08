package replication_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/lifecycle"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

const (
	legalHold     = "<LegalHold><Status>ON</Status></LegalHold>"
	transitionAll = "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status><Transition><Days>0</Days><StorageClass>COLD</StorageClass></Transition></Rule></LifecycleConfiguration>"
)

func getVersionID(path string) string { return path[strings.Index(path, "=")+1:] }

func (s *site) transitionVersions(bucket string, count int) {
	s.RequireApplied(control.Request{Kind: control.KindTierAdd, Name: "COLD", Tier: *tiertest.NewConfig("COLD")})
	s.requireSuccess(http.MethodPut, "/"+bucket+"?lifecycle", transitionAll)
	time.Sleep(time.Minute)
	require.Len(s.T, s.Tier.ListKeys(), count)
	s.requireSuccess(http.MethodDelete, "/"+bucket+"?lifecycle", "")
}

func (s *site) repairReplica() {
	require.NoError(s.T, s.connectAdmin().RepairReplication(s.T.Context(), bucketName))
}

func TestLateQuarantineSparesTheNextNullVersion(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		const versioning = "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>"
		east.requireSuccess(http.MethodPut, "/plain", "")
		west.requireSuccess(http.MethodPut, "/plain", "")
		east.requireSuccess(http.MethodPut, "/plain/key", "old")
		for _, s := range []*site{east, west} {
			s.requireSuccess(http.MethodPut, "/plain?versioning", fmt.Sprintf(versioning, "Enabled"))
		}
		east.startReplication("plain")
		east.waitUntilSynchronized("plain")
		west.transitionVersions("plain", 1)
		east.requireSuccess(http.MethodDelete, "/plain?replication", "")
		east.requireSuccess(http.MethodPut, "/plain?versioning", fmt.Sprintf(versioning, "Suspended"))
		east.requireSuccess(http.MethodPut, "/plain/key", "new")
		east.requireSuccess(http.MethodPut, "/plain?versioning", fmt.Sprintf(versioning, "Enabled"))

		// The first node's copy has its reply from the tier only after a second node has finished its own.
		west.Tier.NextReadDelay.Store(int64(8 * time.Second))
		west.receiver.Store(west.Servers[0])
		west.setInterceptor(func(request siteRequest) error {
			if request.route == "quarantine" && west.receiver.Load() == west.Servers[0] {
				go west.deliverRequest(request)
				time.Sleep(time.Second)
				west.receiver.Store(west.Servers[1])
			}
			return nil
		})
		east.startReplication("plain")
		east.waitUntilSynchronized("plain")
		time.Sleep(time.Minute)
		require.Equal(t, "new", west.requireSuccess(http.MethodGet, "/plain/key", "").Body.String())
	})
}

func TestFormerPrimaryQuarantinesTheTagsAndLocksThatItLoses(t *testing.T) {
	const governance = "<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>2001-01-01T00:00:00Z</RetainUntilDate></Retention>"
	documents := map[string]string{"legal-hold": legalHold, "retention": governance, "tagging": fmt.Sprintf(tagging, "east")}
	// The new primary may change a version before its scan has reached it.
	for _, change := range []string{"none", "tag", "delete"} {
		t.Run(change, func(t *testing.T) {
			runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
				paths, expected := map[string]string{}, map[string]string{}
				for name := range documents {
					paths[name] = east.putVersion(name, name)
				}
				taggedAtWest := east.putVersion("tagged-at-west", "body", "X-Amz-Tagging", "a=b")
				east.waitUntilSynchronized(bucketName)
				setPartition(true, east, west)
				west.requirePromotion(true)
				for name, document := range documents {
					east.requireSuccess(http.MethodPut, paths[name]+"&"+name, document)
					expected[name] = east.requireSuccess(http.MethodGet, paths[name]+"&"+name, "").Body.String()
				}
				west.requireSuccess(http.MethodPut, taggedAtWest+"&tagging", fmt.Sprintf(tagging, "west"))
				stop := east.withholdRequests("keys", false)
				setPartition(false, east, west)
				time.Sleep(15 * time.Second)
				versionCount := len(paths) + 1
				for _, path := range paths {
					switch change {
					case "tag":
						west.requireSuccess(http.MethodPut, path+"&tagging", fmt.Sprintf(tagging, "west"))
					case "delete":
						west.requireSuccess(http.MethodDelete, path, "")
						versionCount--
						delete(expected, "tagging") // no tag protects a version
					}
				}
				time.Sleep(5 * time.Second)
				stop()
				west.requireMirrored(bucketName, versionCount)
				require.NotEmpty(t, east.getStatus(bucketName).Quarantines)
				quarantine := east.openQuarantine()
				require.Len(t, east.listVersions(quarantine), len(expected))
				for name, document := range expected {
					require.Equal(t, document, east.requireSuccess(http.MethodGet, strings.Replace(paths[name], bucketName, quarantine, 1)+"&"+name, "").Body.String())
				}
			})
		})
	}
}

func TestDeleteWaitsForTheVersionThatReplacesItsOwn(t *testing.T) {
	for _, isScanned := range []bool{false, true} {
		runWithReplica(t, []int{3}, func(_ *testing.T, east, west *site) {
			replaced := east.putVersion("key", "replaced")
			east.waitUntilSynchronized(bucketName)
			west.setInterceptor(func(request siteRequest) error {
				if request.route == "stream" {
					return errors.New("the replica is full")
				}
				return nil
			})
			if isScanned {
				east.requireSuccess(http.MethodDelete, replicationPath, "")
			}
			east.putVersion("key", strings.Repeat("x", 2<<20))
			east.startReplication(bucketName)
			time.Sleep(time.Second)
			east.requireSuccess(http.MethodDelete, replaced, "")
			time.Sleep(time.Minute)
			west.requireSuccess(http.MethodHead, bucketPath+"/key", "")
			west.setInterceptor(nil)
			east.requireMirrored(bucketName, 1)
		})
	}
}

// getVersion returns the record of a version of the key "key".
func (s *site) getVersion(path string) *catalog.Version {
	bucket := s.GetAgent().GetSettings().GetBucket(bucketName)
	selector, _ := catalog.ParseBucketSelector(bucket, getVersionID(path))
	version, err := s.GetGateway().GetServices().Catalog.GetVersion(s.T.Context(), &catalog.GetRequest{Target: catalog.Target{Bucket: bucket.ID, Key: "key"}, Version: selector})
	require.NoError(s.T, err)
	return version
}

// giveUpBody leaves a version of a replica as `migration accept-loss` would.
func (s *site) giveUpBody(path string) {
	bucket := s.GetAgent().GetSettings().GetBucket(bucketName)
	require.NoError(s.T, s.GetGateway().GetServices().Catalog.GetReplicationClient().DropMirroredBody(s.T.Context(),
		catalog.Target{Bucket: bucket.ID, Key: "key"}, bucket.Replication.Link, s.getVersion(path).Sequence))
}

func TestBodyThatThePrimaryHasLostIsNamedAndKeepsItsPosition(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		older, newer := east.putVersion("key", "older"), east.putVersion("key", "newer")
		east.waitUntilSynchronized(bucketName)
		west.giveUpBody(newer)
		require.NoError(t, west.takePromotionStep(replication.StepBegin, 1))
		require.NoError(t, west.takePromotionStep(replication.StepCommit, 1))
		require.Equal(t, []replication.Difference{{Key: "key", Changed: []string{getVersionID(newer)}}}, west.compareSites(bucketName).Differences)

		east.loseVersion(older)
		west.repairReplica()
		west.waitUntilSynchronized(bucketName)
		require.Equal(t, "newer", east.requireSuccess(http.MethodGet, bucketPath+"/key", "").Body.String())
		_, err := east.connectAdmin().PromoteBucket(t.Context(), bucketName, admin.PromotionOptions{ComparesLater: true}, func(string) {})
		require.NoError(t, err)
		east.requireMirrored(bucketName, 2)
	})
}

func TestLostRemoteObjectIsNamedAndReplaced(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		version := east.putVersion("key", "body")
		east.waitUntilSynchronized(bucketName)
		west.transitionVersions(bucketName, 1)
		stored := west.Tier.GetObjects()
		west.Tier.SetObjects(map[string][]byte{})
		require.NoError(t, lifecycle.StartRemoteScrub(t.Context(), west.GetGateway().GetServices().Catalog.ReportClient, 1))
		time.Sleep(time.Minute)

		west.Tier.SetObjects(stored)
		west.Tier.DeniesAccess.Store(true)
		east.repairReplica()
		time.Sleep(10 * time.Second)
		require.True(t, west.getVersion(version).IsTiered(), "a denied object may be intact")
		west.Tier.DeniesAccess.Store(false)
		east.waitUntilSynchronized(bucketName)
		west.Tier.SetObjects(map[string][]byte{})
		time.Sleep(10 * time.Second)
		for _, s := range []*site{east, west} {
			require.Equal(t, []replication.Difference{{Key: "key", Changed: []string{getVersionID(version)}}}, s.compareSites(bucketName).Differences)
		}
		east.repairReplica()
		east.requireMirrored(bucketName, 1)
	})
}

func TestLostRemoteObjectOfAFormerPrimaryDoesNotStopTheScan(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		setPartition(true, east, west)
		path := east.putVersion("key", "body")
		east.transitionVersions(bucketName, 1)
		east.Tier.DeniesAccess.Store(true)
		west.requirePromotion(true)
		setPartition(false, east, west)
		time.Sleep(30 * time.Second)
		require.True(t, east.getVersion(path).IsTiered(), "a denied object may be intact")
		east.Tier.SetObjects(map[string][]byte{})
		east.Tier.DeniesAccess.Store(false)
		time.Sleep(30 * time.Second)
		require.True(t, east.getVersion(path).IsTiered(), "no scrub has confirmed the loss")
		require.NoError(t, lifecycle.StartRemoteScrub(t.Context(), east.GetGateway().GetServices().Catalog.ReportClient, 1))
		west.requireMirrored(bucketName, 0)
		versions := east.listVersions(east.openQuarantine())
		require.Len(t, versions, 1)
		require.Equal(t, getVersionID(path), versions[0].VersionID)
	})
}

func TestBodyThatARestoreHasLostIsNamedAndDroppedOnlyForAnIntactOne(t *testing.T) {
	for _, isIntactAtPrimary := range []bool{true, false} {
		runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
			path := east.putVersion("key", "its record is archived, and its body is staged")
			east.waitUntilSynchronized(bucketName)
			west.restoreFromArchive(func() {})
			if isIntactAtPrimary {
				require.Equal(t, []replication.Difference{{Key: "key", Changed: []string{getVersionID(path)}}}, east.compareSites(bucketName).Differences)
				east.repairReplica()
				east.requireMirrored(bucketName, 1)
				require.Empty(t, west.getStatus(bucketName).Quarantines)
				return
			}
			east.restoreFromArchive(func() {})
			east.repairReplica()
			time.Sleep(time.Minute)
			require.False(t, west.getVersion(path).IsBodyLost)
			require.Empty(t, east.compareSites(bucketName).Differences)
		})
	}
}

func TestQuarantineKeepsTheReadableRangesOfADamagedBody(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		body := strings.Repeat("0123456789", extent.MinOwnedBytes/10+1) // is not staged
		path := east.putVersion("key", body)
		east.waitUntilSynchronized(bucketName)
		for _, server := range west.Servers {
			for _, name := range server.Drives[0].ListFiles("") {
				server.Drives[0].FlipBit(name, 16<<20) // only the body's shards are that long
			}
		}
		east.requireSuccess(http.MethodDelete, replicationPath, "")
		east.requireSuccess(http.MethodDelete, path, "")
		east.startReplication(bucketName)
		east.requireMirrored(bucketName, 0)

		quarantine := west.openQuarantine()
		versions := west.listVersions(quarantine)
		require.Len(t, versions, 3)
		require.Equal(t, getVersionID(path), versions[0].VersionID)
		require.Greater(t, versions[1].Size+versions[2].Size, int64(len(body)*3/4))
		for _, version := range versions[1:] {
			var first, last int
			_, err := fmt.Sscanf(version.VersionID, "bytes-%d-%d-of-"+getVersionID(path), &first, &last)
			require.NoError(t, err)
			require.True(t, body[first:last+1] == west.requireSuccess(http.MethodGet, "/"+quarantine+"/key?versionId="+version.VersionID, "").Body.String())
		}
	})
}
