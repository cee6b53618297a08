package replication_test

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

const replicationPath = bucketPath + "?replication"

// withholdRequests fails each request to route, after its delivery if isDelivered is set.
// The result ends that, and returns the requests.
func (s *site) withholdRequests(route string, isDelivered bool) (stop func() []siteRequest) {
	var mutex sync.Mutex
	var withheld []siteRequest
	s.setInterceptor(func(request siteRequest) error {
		if request.route != route {
			return nil
		}
		if isDelivered {
			s.deliverRequest(request)
		}
		mutex.Lock()
		defer mutex.Unlock()
		withheld = append(withheld, request)
		return errors.New("withheld")
	})
	return func() []siteRequest {
		s.setInterceptor(nil)
		mutex.Lock()
		defer mutex.Unlock()
		require.NotEmpty(s.T, withheld)
		return withheld
	}
}

func (s *site) putConfiguration() int {
	return s.sendRequest(http.MethodPut, replicationPath, s.formatConfiguration(bucketName, "")).Code
}

func (s *site) takePromotionStep(step replication.PromotionStep, token uint64) error {
	require.NoError(s.T, s.GetGateway().GetAgent().Sync(s.T.Context()))
	_, err := s.GetGateway().GetServices().Replication.Promote(s.T.Context(), replication.PromotionRequest{Bucket: bucketName, Step: step, Token: token})
	return err
}

func (s *site) isWritable() bool {
	return s.sendRequest(http.MethodDelete, bucketPath+"/absent?versionId=null", "").Code == http.StatusNoContent
}

func TestRevokedKeyAttachesNoReplica(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		east.createKey("former-admin", "one", clustermap.PermissionAdmin)
		east.RequireApplied(control.Request{Kind: control.KindKeyRevoke, Name: "former-admin"})
		err := east.GetGateway().GetServices().Replication.Configure(control.WithActor(t.Context(), "former-admin"),
			east.GetAgent().GetSettings().GetBucket(bucketName), "west", bucketName, clustermap.ReplicationRule{})
		require.ErrorIs(t, err, control.ErrKeyRevoked)
		time.Sleep(time.Minute)
		require.True(t, west.isWritable())
	})
}

func TestConfigurationThatBeganBeforeThePairingKeepsIt(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, _ *site) {
		unpaired := east.GetAgent().GetSettings().GetBucket(bucketName)
		east.startReplication(bucketName)
		require.NoError(t, east.GetGateway().GetServices().Replication.Configure(t.Context(), unpaired, "west", bucketName, clustermap.ReplicationRule{}))
		require.EqualValues(t, 1, east.getStatus(bucketName).SiteGeneration)
	})
}

func TestInterruptedPairingFinishesByItself(t *testing.T) {
	for _, isDelivered := range []bool{false, true} {
		runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
			stop := west.withholdRequests("attach", isDelivered)
			require.Equal(t, http.StatusServiceUnavailable, east.putConfiguration())
			east.putVersion("key", "body")
			stop()
			east.requireMirrored(bucketName, 1)
		})
	}
}

func TestPromotionOutranksThePairingWhoseReplyWasLost(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		stop := west.withholdRequests("attach", true)
		require.Equal(t, http.StatusServiceUnavailable, east.putConfiguration())
		west.requirePromotion(true)
		west.putVersion("key", "west")
		stop()
		west.requireMirrored(bucketName, 1)
	})
}

func TestLatePairingChangesNothing(t *testing.T) {
	for _, isDelivered := range []bool{false, true} {
		runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
			stop := west.withholdRequests("attach", isDelivered)
			require.Equal(t, http.StatusServiceUnavailable, east.putConfiguration())
			east.requireSuccess(http.MethodDelete, replicationPath, "")
			west.requireSuccess(http.MethodDelete, replicationPath, "")
			require.Equal(t, http.StatusConflict, west.deliverRequest(stop()[0]).Code)
			require.True(t, west.isWritable())
			east.startReplication(bucketName)
			east.requireMirrored(bucketName, 0)
		})
	}
}

func TestRefusedPairingStaysRefused(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		version := west.putVersion("key", "west")
		stop := west.withholdRequests("attach", true)
		require.Equal(t, http.StatusServiceUnavailable, east.putConfiguration())
		late := stop()[0]
		time.Sleep(time.Minute)
		require.Equal(t, http.StatusNotFound, east.sendRequest(http.MethodGet, replicationPath, "").Code)
		west.requireSuccess(http.MethodDelete, version, "")
		require.Equal(t, http.StatusConflict, west.deliverRequest(late).Code)
		require.True(t, west.isWritable())
	})
}

func TestWriteAndPairingExcludeEachOther(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		west.SetConditions(rpctest.Conditions{Delay: 5 * time.Millisecond})
		outcomes := map[[2]int]int{}
		for index := range 30 {
			name := fmt.Sprint("bucket-", index)
			for _, s := range []*site{east, west} {
				require.NoError(t, s.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: name, Versioning: clustermap.VersioningEnabled}))
			}
			pairing := make(chan int)
			go func() {
				pairing <- east.sendRequest(http.MethodPut, "/"+name+"?replication", east.formatConfiguration(name, "")).Code
			}()
			time.Sleep(time.Duration(index) * 10 * time.Millisecond)
			outcome := [2]int{west.sendRequest(http.MethodPut, "/"+name+"/key", "").Code, <-pairing}
			if outcomes[outcome]++; outcome[0] == http.StatusOK {
				west.requireSuccess(http.MethodPut, "/"+name+"/later", "")
			}
		}
		require.Len(t, outcomes, 2, outcomes)
		require.Equal(t, 30, outcomes[[2]int{http.StatusOK, http.StatusBadRequest}]+outcomes[[2]int{http.StatusConflict, http.StatusOK}], outcomes)
	})
}

func TestPromotedSitePairsAgainAfterADeletedConfiguration(t *testing.T) {
	for _, names := range [][]string{{"west"}, {"east"}, {"east", "west"}} {
		t.Run(fmt.Sprint(names), func(t *testing.T) {
			runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
				east.putVersion("key", "shared")
				east.waitUntilSynchronized(bucketName)
				setPartition(true, east, west)
				west.requirePromotion(true)
				west.putVersion("key", "west")
				for _, name := range names {
					map[string]*site{"east": east, "west": west}[name].requireSuccess(http.MethodDelete, replicationPath, "")
				}
				east.putVersion("key", "east")
				setPartition(false, east, west)
				require.Equal(t, http.StatusBadRequest, east.putConfiguration(), "east was not promoted")
				west.startReplication(bucketName)
				west.requireMirrored(bucketName, 2)
				require.Equal(t, "east", east.requireSuccess(http.MethodGet, "/"+east.openQuarantine()+"/key", "").Body.String())
			})
		})
	}
}

func TestFormerReplicaIsAnOrdinaryBucket(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		east.putVersion("key", "shared")
		east.waitUntilSynchronized(bucketName)
		west.requireSuccess(http.MethodDelete, replicationPath, "")
		east.requirePromotion(true)
		require.Equal(t, http.StatusBadRequest, east.putConfiguration())
		require.Equal(t, http.StatusBadRequest, west.putConfiguration())
		require.True(t, west.isWritable() && east.isWritable())
		east.requireSuccess(http.MethodGet, replicationPath, "")
	})
}

func TestLastForcedPromotionWins(t *testing.T) {
	for _, order := range []string{"we", "ew", "wwe", "wewe", "eeew"} {
		t.Run(order, func(t *testing.T) {
			runWithReplica(t, []int{3}, func(_ *testing.T, east, west *site) {
				setPartition(true, east, west)
				var last *site
				for _, letter := range order {
					last = map[rune]*site{'e': east, 'w': west}[letter]
					last.requirePromotion(true)
				}
				last.putVersion("key", "body")
				setPartition(false, east, west)
				last.requireMirrored(bucketName, 1)
				last.other.requireReadOnly()
			})
		})
	}
}

func TestSimultaneousForcedPromotionsLeaveOnePrimary(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		setPartition(true, east, west)
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		var promotions sync.WaitGroup
		for _, s := range []*site{east, west} {
			promotions.Go(func() { _, _ = s.promote(true) })
		}
		promotions.Wait()
		require.Equal(t, east.getStatus(bucketName).Generation, west.getStatus(bucketName).Generation)
		setPartition(false, east, west)
		time.Sleep(15 * time.Second)
		require.NotEqual(t, east.isWritable(), west.isWritable())
		east.requireMirrored(bucketName, 0)
	})
}

func TestLateStopLeavesThePrimaryWritable(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		stop := east.withholdRequests("stop", false)
		_, err := west.promote(false)
		require.Error(t, err)
		require.Equal(t, http.StatusConflict, east.deliverRequest(stop()[0]).Code)
		require.True(t, east.isWritable())

		stop = east.withholdRequests("stop", true)
		_, err = west.promote(false)
		require.Error(t, err)
		require.Equal(t, http.StatusConflict, east.deliverRequest(stop()[0]).Code)
		require.True(t, east.isWritable())
	})
}

func TestLateStepsOfEndedPromotionsChangeNothing(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		require.NoError(t, west.takePromotionStep(replication.StepBegin, 1))
		require.NoError(t, west.takePromotionStep(replication.StepCancel, 1))
		require.NoError(t, west.takePromotionStep(replication.StepBegin, 2))
		require.NoError(t, west.takePromotionStep(replication.StepCommit, 2))
		east.requirePromotion(false)
		require.NoError(t, west.takePromotionStep(replication.StepForce, 3))
		west.waitUntilSynchronized(bucketName)
		east.requirePromotion(false)
		for token, step := range map[uint64]replication.PromotionStep{1: replication.StepBegin, 2: replication.StepBegin, 3: replication.StepForce} {
			require.ErrorContains(t, west.takePromotionStep(step, token), "has ended")
		}
		require.Equal(t, []bool{true, false}, []bool{east.isWritable(), west.isWritable()})
	})
}

func TestFailedPromotionLeavesAPrimaryOnceTheLinkWorks(t *testing.T) {
	for _, outcome := range []string{"cancelled", "committed", "deleted"} {
		t.Run(outcome, func(t *testing.T) {
			runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
				require.NoError(t, west.takePromotionStep(replication.StepBegin, 1))
				time.Sleep(time.Minute)
				require.False(t, east.isWritable(), "the promotion is running")
				if outcome == "committed" {
					stop := east.withholdRequests("attach", true)
					require.Error(t, west.takePromotionStep(replication.StepCommit, 1))
					stop()
				}
				setPartition(true, east, west)
				if require.Error(t, west.takePromotionStep(replication.StepCancel, 1)); outcome == "deleted" {
					west.requireSuccess(http.MethodDelete, replicationPath, "")
				}
				setPartition(false, east, west)
				time.Sleep(20 * time.Second)
				require.Equal(t, []bool{outcome != "committed", outcome != "cancelled"}, []bool{east.isWritable(), west.isWritable()})
			})
		})
	}
}
