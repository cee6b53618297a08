package replication_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/internal/settings"
)

func (s *site) requireReadOnly() {
	s.T.Helper()
	require.Equal(s.T, http.StatusConflict, s.sendRequest(http.MethodPut, bucketPath+"/refused", "").Code)
}

// openQuarantine returns the name of the first quarantine, whose policy it deletes.
func (s *site) openQuarantine() string {
	name := s.getStatus(bucketName).Quarantines[0]
	require.Equal(s.T, http.StatusForbidden, s.sendRequest(http.MethodGet, "/"+name+"?versions", "").Code)
	s.requireSuccess(http.MethodDelete, "/"+name+"?policy", "")
	return name
}

func setPartition(isCut bool, sites ...*site) {
	for _, s := range sites {
		s.isUnreachable.Store(isCut)
	}
}

func TestPlannedPromotionLosesNothing(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		west.isUnreachable.Store(true)
		east.writeEveryKind("key")
		eastVersion := east.putVersion("key", "east")
		east.requireSuccess(http.MethodPost, bucketPath+"/unfinished?uploads", "")
		time.AfterFunc(5*time.Second, func() { west.isUnreachable.Store(false) })
		result := west.requirePromotion(false)
		require.EqualValues(t, 2, result.Generation)
		require.Equal(t, "unfinished", result.EndedUploads.Uploads[0].Key)
		east.requireReadOnly()
		require.Equal(t, result.Generation, west.requirePromotion(false).Generation)

		west.writeEveryKind("key")
		west.requireSuccess(http.MethodDelete, eastVersion, "")
		westVersion := west.putVersion("key", "west")
		east.requirePromotion(false)
		west.requireReadOnly()
		east.requireSuccess(http.MethodPut, westVersion+"&tagging", fmt.Sprintf(tagging, 1))
		east.putVersion("key", "east again")
		east.requireMirrored(bucketName, 2*everyKindCount+2)
		status := east.getStatus(bucketName)
		require.Empty(t, append(status.Quarantines, status.SiteQuarantines...))
	})
}

func TestForcedPromotionQuarantinesWhatOnlyTheOldSiteHas(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		east.writeEveryKind("unchanged")
		deletedAtEast, _ := east.putVersion("key", "first"), east.putVersion("key", "second")
		taggedAtEast, deletedAtWest := east.putVersion("tagged", "body"), east.putVersion("deleted", "body")
		east.waitUntilSynchronized(bucketName)
		setPartition(true, east, west)
		onlyAtEast := map[string]string{deletedAtWest: "body"}
		onlyAtEast[east.putVersion("key", "locked", "X-Amz-Object-Lock-Mode", "COMPLIANCE", "X-Amz-Object-Lock-Retain-Until-Date", "2001-01-01T00:00:00Z")] = "locked"
		east.requireSuccess(http.MethodDelete, deletedAtEast, "")
		onlyAtEast[taggedAtEast] = "body"
		east.requireSuccess(http.MethodPut, taggedAtEast+"&tagging", fmt.Sprintf(tagging, 1))
		_, err := west.promote(false)
		require.ErrorContains(t, err, "--force")
		west.requirePromotion(true)
		large := strings.Repeat("after the promotion", 100_000)
		onlyAtEast[east.putVersion("new", large)] = large
		require.Equal(t, "PENDING", west.getReplicationHeader(west.putVersion("key", "west")))
		west.requireSuccess(http.MethodDelete, deletedAtWest, "")

		west.isUnreachable.Store(false)
		east.WaitUntil("the old site is fenced", func() bool { return east.getStatus(bucketName).Role == clustermap.RoleFenced })
		east.requireReadOnly()
		east.receivedBytes.Store(0)
		east.isUnreachable.Store(false)
		west.requireMirrored(bucketName, everyKindCount+4)
		require.Less(t, east.receivedBytes.Load(), int64(100_000), "only the difference is copied")
		require.Equal(t, "first", east.requireSuccess(http.MethodGet, deletedAtEast, "").Body.String())

		quarantine := east.openQuarantine()
		require.Len(t, east.listVersions(quarantine), len(onlyAtEast))
		for path, body := range onlyAtEast {
			path = strings.Replace(path, bucketName, quarantine, 1)
			require.True(t, body == east.requireSuccess(http.MethodGet, path, "").Body.String())
			require.Equal(t, http.StatusConflict, east.sendRequest(http.MethodDelete, path, "").Code)
		}
		east.requireSuccess(http.MethodDelete, "/"+quarantine+"?replication", "")
		for path, body := range onlyAtEast {
			response := east.sendRequest(http.MethodDelete, strings.Replace(path, bucketName, quarantine, 1), "")
			require.Equal(t, body == "locked", response.Code == http.StatusForbidden)
		}

		east.requirePromotion(false)
		east.requireSuccess(http.MethodPut, deletedAtEast+"&tagging", fmt.Sprintf(tagging, 2))
		east.putVersion("key", "east again")
		east.requireMirrored(bucketName, everyKindCount+5)
	})
}

// The old site cannot give up a compliance retention, so the sites would otherwise differ until it ends.
func TestForcedPromotionAdoptsTheOldSitesComplianceRetention(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		const retention = "<Retention><Mode>%s</Mode><RetainUntilDate>%d-01-01T00:00:00Z</RetainUntilDate></Retention>"
		cases := []struct{ path, atEast, atWest, expected string }{
			{atEast: fmt.Sprintf(retention, "COMPLIANCE", 2002), expected: "COMPLIANCE.*2002"},
			{atEast: fmt.Sprintf(retention, "COMPLIANCE", 2002), atWest: fmt.Sprintf(retention, "COMPLIANCE", 2001), expected: "COMPLIANCE.*2002"},
			{atEast: fmt.Sprintf(retention, "COMPLIANCE", 2002), atWest: fmt.Sprintf(retention, "COMPLIANCE", 2003), expected: "COMPLIANCE.*2003"},
			{atEast: fmt.Sprintf(retention, "COMPLIANCE", 2002), atWest: fmt.Sprintf(retention, "GOVERNANCE", 2003), expected: "COMPLIANCE.*2002"},
			{atEast: fmt.Sprintf(retention, "GOVERNANCE", 2002), atWest: fmt.Sprintf(retention, "GOVERNANCE", 2001), expected: "GOVERNANCE.*2001"},
		}
		for index := range cases {
			cases[index].path = east.putVersion(fmt.Sprint("key-", index%2), "body") + "&retention"
		}
		east.waitUntilSynchronized(bucketName)
		setPartition(true, east, west)
		west.requirePromotion(true)
		for _, c := range cases {
			if east.requireSuccess(http.MethodPut, c.path, c.atEast); c.atWest != "" {
				west.requireSuccess(http.MethodPut, c.path, c.atWest)
			}
		}
		setPartition(false, east, west)
		west.requireMirrored(bucketName, len(cases))
		for _, c := range cases {
			require.Regexp(t, c.expected, west.requireSuccess(http.MethodGet, c.path, "").Body.String())
		}
		east.requirePromotion(false)
	})
}

func TestForcedPromotionNeedsNoDefinitionOfTheOldSite(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		west.RequireApplied(west.newRequest(settings.RemoveSite{Name: "east"}))
		west.requirePromotion(true)
		west.putVersion("key", "west")
		require.Contains(t, west.getStatus(bucketName).Problem, "poolstore site add")
		east.WaitUntil("the old site is fenced", func() bool { return east.getStatus(bucketName).Role == clustermap.RoleFenced })
		west.addOtherSite(100)
		west.requireMirrored(bucketName, 1)
	})
}

func TestPromotionSurvivesTheLossOfEachRequestOrReply(t *testing.T) {
	for _, route := range []string{"stop", "keys", "attach", "abort-uploads"} {
		for _, isDelivered := range []bool{false, true} {
			t.Run(fmt.Sprint(route, " delivered ", isDelivered), func(t *testing.T) {
				runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
					east.putVersion("key", "east")
					var lost []siteRequest
					east.setInterceptor(func(request siteRequest) error {
						if request.route != route {
							return nil
						}
						if lost = append(lost, request); isDelivered {
							east.deliverRequest(request)
						}
						return errors.New("lost")
					})
					result, err := west.promote(false)
					require.Equal(t, err == nil, result.IsPrimary)
					isWritable := func(s *site) bool {
						return s.sendRequest(http.MethodDelete, bucketPath+"/key?tagging", "").Code == http.StatusNoContent
					}
					require.Equal(t, []bool{!result.IsPrimary, result.IsPrimary}, []bool{isWritable(east), isWritable(west)}, "after %v", err)
					east.setInterceptor(nil)
					west.requirePromotion(false)
					for _, request := range lost {
						east.deliverRequest(request)
					}
					west.putVersion("key", "west")
					west.requireMirrored(bucketName, 2)
					east.requireReadOnly()
				})
			})
		}
	}
}

func TestCancelledPromotionCannotCommitLater(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		var late siteRequest
		east.setInterceptor(func(request siteRequest) error {
			if request.route != "attach" {
				return nil
			}
			late = request
			return errors.New("delayed")
		})
		_, err := west.promote(false)
		require.ErrorContains(t, err, "takes writes again")
		east.putVersion("key", "after the comparison")
		require.Equal(t, http.StatusConflict, east.deliverRequest(late).Code)
		east.requireMirrored(bucketName, 1)
	})
}

func TestLaterOfTwoPromotedSitesKeepsItsVersions(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		_, err := west.GetGateway().GetServices().Replication.Promote(t.Context(),
			replication.PromotionRequest{Bucket: bucketName, Step: replication.StepBegin, Token: 1})
		require.NoError(t, err)
		east.requireReadOnly()
		setPartition(true, east, west)
		for _, s := range []*site{west, east} {
			s.requirePromotion(true)
			s.putVersion("key", s.name)
		}
		setPartition(false, east, west)
		east.requireMirrored(bucketName, 1)
		require.Equal(t, "east", west.requireSuccess(http.MethodGet, bucketPath+"/key", "").Body.String())
		require.Equal(t, "west", west.requireSuccess(http.MethodGet, "/"+west.openQuarantine()+"/key", "").Body.String())
	})
}

// loseVersion removes a version at a replica, as the loss of a set would.
func (s *site) loseVersion(path string) {
	bucket := s.GetAgent().GetSettings().GetBucket(bucketName)
	key, id, _ := strings.Cut(strings.TrimPrefix(path, bucketPath+"/"), "?versionId=")
	require.NoError(s.T, s.GetGateway().GetServices().Catalog.GetReplicationClient().MirrorDeletes(s.T.Context(),
		catalog.Target{Bucket: bucket.ID, Key: key}, &catalog.MirrorDeletes{Link: bucket.Replication.Link, IDs: []string{id}}))
}

func TestDifferencesBlockAPromotionUntilTheyAreRepaired(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		var lost, updated string
		for index := range 4200 { // more than one step of a comparison
			if path := east.putVersion(fmt.Sprint("key-", index%4100), ""); index == 99 {
				lost = path
			} else if index == 50 {
				updated = path
			}
		}
		east.waitUntilSynchronized(bucketName)
		west.loseVersion(lost)
		west.loseVersion(updated)
		east.requireSuccess(http.MethodPut, updated+"&tagging", fmt.Sprintf(tagging, 1))
		east.waitUntilSynchronized(bucketName)
		result := east.compareSites(bucketName)
		require.EqualValues(t, 4100, result.KeyCount)
		require.Equal(t, []replication.Difference{{Key: "key-99", OnlyAtPrimary: []string{lost[strings.Index(lost, "=")+1:]}}}, result.Differences)
		_, err := west.promote(false)
		require.ErrorContains(t, err, "1 keys differ")
		require.NoError(t, east.connectAdmin().RepairReplication(t.Context(), bucketName))
		east.requireMirrored(bucketName, 4200)
		west.requirePromotion(false)
	})
}

func TestInterruptedCopyOfALostVersionEndsInOrder(t *testing.T) {
	runWithReplica(t, []int{3}, func(_ *testing.T, east, west *site) {
		var paths []string
		for range 20 {
			paths = append(paths, east.putVersion("key", "body"))
		}
		east.waitUntilSynchronized(bucketName)
		west.loseVersion(paths[1])
		var isInterrupted atomic.Bool
		west.setInterceptor(func(request siteRequest) error {
			if request.route == "messages" && bytes.Contains(request.body, []byte("body")) && !isInterrupted.Swap(true) {
				west.deliverRequest(request)
				return errors.New("the reply is lost")
			}
			return nil
		})
		east.requireSuccess(http.MethodPut, paths[1]+"&tagging", fmt.Sprintf(tagging, 1))
		east.requireMirrored(bucketName, len(paths))
	})
}

func TestRetainedVersionsMoveUpWithTheReplicasOwnBodies(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		lost := east.putVersion("key", "lost")
		for _, body := range []string{"small", "", "second small", strings.Repeat("large", 400_000)} {
			east.putVersion("key", body, "X-Amz-Object-Lock-Mode", "COMPLIANCE", "X-Amz-Object-Lock-Retain-Until-Date", "2001-01-01T00:00:00Z")
		}
		east.waitUntilSynchronized(bucketName)
		west.loseVersion(lost)
		require.NoError(t, east.connectAdmin().RepairReplication(t.Context(), bucketName))
		east.requireMirrored(bucketName, 5)
	})
}

// restoreFromArchive runs unarchived, loses every SSD, and restores the site's one set.
func (s *site) restoreFromArchive(unarchived func()) {
	s.restoreOnServers(s.Servers, unarchived)
}

// restoreOnServers is restoreFromArchive, but restarts only the servers in restarted.
func (s *site) restoreOnServers(restarted []*nodetest.Server, unarchived func()) {
	time.Sleep(20 * time.Second) // more than the time between two blocks of the archive
	for _, server := range s.Servers {
		server.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.HasPrefix(name, archive.Directory) {
				return syscall.ENOMEM
			}
			return nil
		})
	}
	unarchived()
	s.CrashServers(s.Servers...)
	for _, server := range s.Servers {
		server.SSD = drivetest.NewFS()
	}
	s.StartServers(restarted...)
	var status archive.RestoreStatus
	request := archive.RestoreRequest{Set: 1}
	s.WaitUntil("the restore starts", func() bool {
		var err error
		status, err = s.connectAdmin().RestoreSet(s.T.Context(), nodetest.ClusterSecret, request)
		return err == nil
	})
	status, err := s.connectAdmin().FollowRestore(s.T.Context(), nodetest.ClusterSecret, request, status, func(archive.RestoreStatus, error) {})
	require.NoError(s.T, err)
	require.Equal(s.T, archive.RestoreCompleted, status.State)
}

func TestEitherSiteGetsBackWhatARestoreHasLost(t *testing.T) {
	for _, name := range []string{"primary", "replica"} {
		t.Run(name, func(t *testing.T) {
			runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
				bodies := map[string]string{}
				putVersion := func(body string) { bodies[east.putVersion("key", body)] = body }
				putVersion("its record is archived, and its body is staged")
				if name == "primary" { // The archive has this change's outbox record, whose body is lost too.
					west.setInterceptor(func(request siteRequest) error { west.deliverRequest(request); return errors.New("the reply is lost") })
					putVersion("unacknowledged")
				}
				restored := map[string]*site{"primary": east, "replica": west}[name]
				restored.restoreFromArchive(func() {
					west.setInterceptor(nil)
					putVersion("unarchived")
					bodies[east.putVersion("other", "unarchived")] = "unarchived"
					east.waitUntilSynchronized(bucketName)
				})
				putVersion("after the restore")
				east.waitUntilSynchronized(bucketName)
				require.NotZero(t, east.compareSites(bucketName).DifferingKeyCount)
				if restored == west {
					require.NoError(t, east.connectAdmin().RepairReplication(t.Context(), bucketName))
				} else {
					_, err := west.connectAdmin().PromoteBucket(t.Context(), bucketName, admin.PromotionOptions{ComparesLater: true}, func(string) {})
					require.NoError(t, err)
					west.waitUntilSynchronized(bucketName)
					east.requirePromotion(false)
				}
				east.requireMirrored(bucketName, len(bodies))
				for path, body := range bodies {
					require.Equal(t, body, restored.requireSuccess(http.MethodGet, path, "").Body.String())
				}
				status := east.getStatus(bucketName)
				require.Empty(t, append(status.Quarantines, status.SiteQuarantines...))
			})
		})
	}
}

func TestWritesDuringTheReorderingOfAKeyKeepTheirOrder(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		lost := east.putVersion("key", "lost")
		for range 3 {
			east.putVersion("key", "body")
		}
		east.waitUntilSynchronized(bucketName)
		west.loseVersion(lost)
		var messageCount atomic.Int64
		west.setInterceptor(func(request siteRequest) error {
			if request.route == "messages" && messageCount.Add(1) == 1 {
				east.sendRequest(http.MethodPut, bucketPath+"/key", "during the scan")
			}
			return nil
		})
		require.NoError(t, east.connectAdmin().RepairReplication(t.Context(), bucketName))
		east.requireMirrored(bucketName, 5)
	})
}

func TestVersionIDMarkerFindsAVersionThatAScanHasStoredAgain(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		var paths []string
		for range 4 {
			paths = append(paths, east.putVersion("key", "body"))
		}
		east.waitUntilSynchronized(bucketName)
		setPartition(true, east, west)
		east.requireSuccess(http.MethodDelete, paths[0], "")
		west.requirePromotion(true)
		setPartition(false, east, west)
		west.requireMirrored(bucketName, len(paths))
		for olderCount, path := range paths {
			page := east.requireSuccess(http.MethodGet, bucketPath+"?versions&key-marker=key&version-id-marker="+getVersionID(path), "").Body.String()
			require.Equal(t, olderCount, strings.Count(page, "<Version>"))
		}
	})
}

func TestSequencerRisesAcrossPromotionsAndBuckets(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		const rule = "<NotificationConfiguration><QueueConfiguration><Queue>arn:aws:sqs:us-east-1:000000000000:hook</Queue>" +
			"<Event>s3:ObjectCreated:*</Event></QueueConfiguration></NotificationConfiguration>"
		for _, s := range []*site{east, west} {
			s.RequireApplied(s.newRequest(settings.AddTarget{Target: settings.NewTarget("hook", "http://receiver.invalid/hook")}))
			s.requireSuccess(http.MethodPut, bucketPath+"?notification", rule)
		}
		var sequencers []string
		writeKey := func(s *site) {
			s.requireSuccess(http.MethodDelete, s.putVersion("key", ""), "")
			time.Sleep(10 * time.Second)
			messages := s.Webhooks.ListMessages("/hook")
			sequencers = append(sequencers, messages[len(messages)-1].S3.Object.Sequencer)
		}
		writeKey(east)
		for _, isForced := range []bool{false, true} {
			for _, s := range []*site{west, east} {
				setPartition(isForced, east, west)
				s.requirePromotion(isForced)
				writeKey(s)
			}
		}
		setPartition(false, east, west)
		east.waitUntilSynchronized(bucketName)
		west.requirePromotion(false)
		writeKey(west)
		west.requireSuccess(http.MethodDelete, bucketPath, "")
		west.requireSuccess(http.MethodPut, bucketPath, "", "X-Amz-Bucket-Object-Lock-Enabled", "true")
		west.requireSuccess(http.MethodPut, bucketPath+"?notification", rule)
		writeKey(west)
		require.IsIncreasing(t, sequencers)
	})
}
