package usage_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/usage"
)

const (
	objectBytes = 10000
	// publicPolicy lets unsigned requests do anything with the objects of the bucket limited.
	publicPolicy = `{"Statement":{"Effect":"Allow","Principal":"*","Action":"s3:*Object","Resource":"arn:aws:s3:::limited/*"}}`
)

func applyCommand(c *nodetest.Cluster, command settings.Command) {
	request, err := control.NewSettingsRequest(command)
	require.NoError(c.T, err)
	c.RequireApplied(request)
}

// createLimitedBucket creates the public bucket limited, with room for objectCount objects.
func createLimitedBucket(c *nodetest.Cluster, objectCount int64) {
	require.NoError(c.T, c.GetAgent().CreateBucket(c.T.Context(), clustermap.Bucket{Name: "limited"}))
	applyCommand(c, settings.SetPublicAccess{Bucket: "limited", IsAllowed: true})
	require.Equal(c.T, http.StatusNoContent, c.GetGateway().SendS3Request(http.MethodPut, "/limited?policy", []byte(publicPolicy)).Code)
	applyCommand(c, settings.SetQuota{Bucket: "limited", Bytes: objectCount * objectBytes})
}

// isAdmitted fails the test unless response is a success or the refusal of a quota.
func isAdmitted(t *testing.T, response *httptest.ResponseRecorder) bool {
	t.Helper()
	if response.Code >= http.StatusMultipleChoices {
		assert.Equal(t, http.StatusForbidden, response.Code)
		assert.Contains(t, response.Body.String(), "<Code>QuotaExceeded</Code>")
	}
	return response.Code < http.StatusMultipleChoices
}

func putObject(t *testing.T, s *nodetest.Server, key any) bool {
	t.Helper()
	return isAdmitted(t, s.SendS3Request(http.MethodPut, fmt.Sprint("/limited/", key), make([]byte, objectBytes)))
}

func sendUnsigned(s *nodetest.Server, request *http.Request) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	s.ServeHTTP(recorder, request)
	return recorder
}

func TestConcurrentWritersOnEveryNodeFillAQuotaExactly(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		createLimitedBucket(c, 10)
		var admittedCount atomic.Int64
		var writers sync.WaitGroup
		for index := range 60 {
			writers.Go(func() {
				if putObject(t, c.Servers[index%len(c.Servers)], index) {
					admittedCount.Add(1)
				}
			})
		}
		writers.Wait()
		require.Equal(t, int64(10), admittedCount.Load())
	})
}

func TestSharesOfTheGatewaysBoundTheExcess(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		const objectCount = 400
		createLimitedBucket(c, objectCount)
		var admittedCount atomic.Int64
		var writers sync.WaitGroup
		for index := range 48 {
			writers.Go(func() {
				for number := 0; putObject(t, c.Servers[index%len(c.Servers)], fmt.Sprint(index, "-", number)); number++ {
					admittedCount.Add(1)
				}
			})
		}
		writers.Wait()
		t.Logf("%d objects were admitted", admittedCount.Load())
		require.GreaterOrEqual(t, admittedCount.Load(), int64(objectCount))
		require.LessOrEqual(t, admittedCount.Load(), int64(objectCount+objectCount/8))
	})
}

func newForm(t *testing.T) *http.Request {
	var body bytes.Buffer
	writer := multipart.NewWriter(&body)
	require.NoError(t, writer.WriteField("key", "form"))
	require.NoError(t, writer.WriteField("file", string(make([]byte, objectBytes))))
	require.NoError(t, writer.Close())
	request := httptest.NewRequest(http.MethodPost, "/limited", &body)
	request.Header.Set("Content-Type", writer.FormDataContentType())
	return request
}

func TestEveryKindOfWriteCountsAndADeleteMakesRoomAtOnce(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		createLimitedBucket(c, 2)
		first, second := c.Servers[0], c.Servers[1]
		require.True(t, putObject(t, first, "source"))
		createUpload := func() string {
			return "/limited/upload?uploadId=" + regexp.MustCompile(`<UploadId>(.*)</UploadId>`).FindStringSubmatch(
				first.SendS3Request(http.MethodPost, "/limited/upload?uploads", nil).Body.String())[1]
		}
		partUpload, copyUpload := createUpload(), createUpload()
		for target, write := range map[string]func() *httptest.ResponseRecorder{
			"/limited/copy": func() *httptest.ResponseRecorder {
				return second.SendS3Request(http.MethodPut, "/limited/copy", nil, "X-Amz-Copy-Source", "limited/source")
			},
			"/limited/form": func() *httptest.ResponseRecorder { return sendUnsigned(second, newForm(t)) },
			"/limited/unknown-size": func() *httptest.ResponseRecorder {
				return sendUnsigned(second, httptest.NewRequest(http.MethodPut, "/limited/unknown-size", io.MultiReader(bytes.NewReader(make([]byte, objectBytes)))))
			},
			partUpload: func() *httptest.ResponseRecorder {
				return second.SendS3Request(http.MethodPut, partUpload+"&partNumber=1", make([]byte, objectBytes))
			},
			copyUpload: func() *httptest.ResponseRecorder {
				return second.SendS3Request(http.MethodPut, copyUpload+"&partNumber=1", nil, "X-Amz-Copy-Source", "limited/source")
			},
		} {
			require.True(t, putObject(t, first, "filler"), target)
			require.False(t, isAdmitted(t, write()), target)
			require.True(t, isAdmitted(t, first.SendS3Request(http.MethodDelete, "/limited/filler", nil)))
			require.True(t, isAdmitted(t, write()), target)
			require.False(t, putObject(t, first, "filler"), target)
			require.True(t, isAdmitted(t, first.SendS3Request(http.MethodDelete, target, nil)))
		}

		upload := createUpload()
		etag := first.SendS3Request(http.MethodPut, upload+"&partNumber=1", make([]byte, objectBytes)).Header()["ETag"] //nolint:staticcheck // S3's spelling
		applyCommand(c, settings.SetQuota{Bucket: "limited", Bytes: 1})
		require.True(t, isAdmitted(t, first.SendS3Request(http.MethodPost, upload,
			[]byte("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+etag[0]+"</ETag></Part></CompleteMultipartUpload>"))))
		require.True(t, isAdmitted(t, first.SendS3Request(http.MethodDelete, "/limited/source", nil)))
	})
}

// callbackReader calls callback at its first Read, and is empty.
type callbackReader func()

func (callback callbackReader) Read([]byte) (int, error) {
	callback()
	return 0, io.EOF
}

func TestQuotaIsCheckedBeforeTheBodyAndAgainAtTheCommit(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		createLimitedBucket(c, 0)
		upload := func(duringBody func()) bool {
			request := httptest.NewRequest(http.MethodPut, "/limited/key", io.MultiReader(callbackReader(duringBody), bytes.NewReader(make([]byte, objectBytes))))
			request.ContentLength = objectBytes
			request.Header.Set("Expect", "100-continue")
			auth.NewSigner(nodetest.AccessKey, nodetest.SecretKey, "us-east-1").Sign(request, auth.UnsignedPayload, time.Now())
			return isAdmitted(t, sendUnsigned(c.Servers[0], request))
		}
		require.False(t, upload(func() { applyCommand(c, settings.SetQuota{Bucket: "limited", Bytes: objectBytes - 1}) }))
		require.False(t, upload(func() { t.Error("the body was read") }))
		applyCommand(c, settings.SetQuota{Bucket: "limited", Bytes: objectBytes})
		require.False(t, upload(func() { require.True(t, putObject(t, c.Servers[1], "other")) }))
		applyCommand(c, settings.SetQuota{Bucket: "limited"})
		require.True(t, upload(func() {}))
	})
}

func TestQuotaHoldsWhicheverNodeIsDown(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		createLimitedBucket(c, 0)
		for index, victim := range c.Servers {
			applyCommand(c, settings.SetQuota{Bucket: "limited", Bytes: int64(2*(index+1)) * objectBytes})
			c.CrashServers(victim)
			survivors := slices.Delete(slices.Clone(c.Servers), index, index+1)
			for _, s := range survivors {
				require.True(t, putObject(t, s, fmt.Sprint(index, s.Name)))
			}
			for _, s := range survivors {
				require.False(t, putObject(t, s, "excess"))
			}
			c.StartServers(victim)
			c.WaitUntilHealthy()
			require.False(t, putObject(t, victim, "excess"))
		}
	})
}

func TestClaimOutlastsItsArbiter(t *testing.T) {
	for name, fail := range map[string]func(*nodetest.Cluster, *nodetest.Server) (undo func()){
		"crash": func(c *nodetest.Cluster, victim *nodetest.Server) func() {
			c.CrashServers(victim)
			return func() { c.StartServers(victim) }
		},
		"restart": func(c *nodetest.Cluster, victim *nodetest.Server) func() {
			c.CrashServers(victim)
			c.StartServers(victim)
			c.WaitUntil("it serves", func() bool { return victim.GetServices() != nil })
			return func() {}
		},
		"pause": func(c *nodetest.Cluster, victim *nodetest.Server) func() {
			c.Pause(victim.Address)
			return c.Heal
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
				createLimitedBucket(c, 1)
				bucket := c.GetAgent().GetSettings().GetBucket("limited")
				for index, victim := range c.Servers {
					first, second := c.Servers[(index+1)%3].GetServices().Quotas, c.Servers[(index+2)%3].GetServices().Quotas
					held, err := first.ClaimRoom(t.Context(), bucket, objectBytes)
					require.NoError(t, err)
					undo := fail(c, victim)
					_, err = second.ClaimRoom(t.Context(), bucket, objectBytes)
					require.True(t, errors.Is(err, usage.ErrQuotaExceeded) || errors.Is(err, usage.ErrRoomUnknown), "%s: %v", victim.Name, err)
					first.ReleaseRoom(held, false)
					held, err = second.ClaimRoom(t.Context(), bucket, objectBytes)
					require.NoError(t, err, victim.Name)
					second.ReleaseRoom(held, false)
					undo()
					time.Sleep(time.Minute)
				}
			})
		})
	}
}

func TestQuotaHoldsThroughADecommission(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		const objectCount = 200
		createLimitedBucket(c, objectCount)
		for index := range objectCount {
			require.True(t, putObject(t, c.Servers[index%len(c.Servers)], index))
		}
		c.SetThrottle(objectCount * objectBytes / 40)
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		attemptCount := 0
		for ; c.GetStatus().Run.State.IsActive(); attemptCount++ {
			require.False(t, putObject(t, c.Servers[attemptCount%len(c.Servers)], "excess"))
			time.Sleep(100 * time.Millisecond)
		}
		require.Greater(t, attemptCount, 10)
		c.RequireRunCompletes()
		c.CrashServers(c.Servers[:3]...)
		require.True(t, isAdmitted(t, c.Servers[3].SendS3Request(http.MethodDelete, "/limited/0", nil)))
		require.True(t, putObject(t, c.Servers[4], "last"))
		require.False(t, putObject(t, c.Servers[5], "excess"))
	})
}

func TestDeleteOfAnUnmovedVersionMakesRoomAtOnce(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		const objectCount = 40
		createLimitedBucket(c, objectCount)
		for index := range objectCount {
			require.True(t, putObject(t, c.GetGateway(), index))
		}
		c.RequireApplied(control.Request{Kind: control.KindPause})
		start := c.ExecuteCommand(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		require.Equal(t, control.OperationApplied, start.State)
		// The source's reclaimer runs between some of the rounds.
		for index := range objectCount / 2 {
			gateway := c.Servers[index%len(c.Servers)]
			require.True(t, isAdmitted(t, gateway.SendS3Request(http.MethodDelete, fmt.Sprint("/limited/", index), nil)))
			require.True(t, putObject(t, gateway, objectCount/2+index), "an overwrite")
			require.True(t, putObject(t, gateway, fmt.Sprint("new-", index)))
			require.False(t, putObject(t, gateway, "excess"))
			time.Sleep(time.Second)
		}
	})
}

func TestQuotaHoldsAfterAnEarlierOutageOfItsSet(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		gateway := c.Servers[0]
		createLimitedBucket(c, 0)
		require.True(t, putObject(t, gateway, "first"))
		applyCommand(c, settings.SetQuota{Bucket: "limited", Bytes: 100 * objectBytes})
		require.True(t, putObject(t, gateway, "second"))
		time.Sleep(10 * time.Second)
		for _, s := range c.Servers[1:] {
			c.Pause(s.Address)
		}
		time.AfterFunc(3*time.Second, c.Heal)
		gateway.SendS3Request(http.MethodPut, "/limited/in-the-outage", nil)
		time.Sleep(10 * time.Second)
		c.WaitUntilHealthy()
		require.Equal(t, http.StatusOK, c.Servers[1].SendS3Request(http.MethodPut, "/limited/rest", make([]byte, 98*objectBytes)).Code)
		require.False(t, putObject(t, gateway, "excess"))
	})
}

func TestSilentSetNeverCountsAsEmpty(t *testing.T) {
	nodetest.RunWithCluster(t, []int{7, 3}, func(t *testing.T, c *nodetest.Cluster) {
		const storedCount, idleTimeout = 5, time.Minute
		createLimitedBucket(c, 100)
		c.CrashServers(c.Servers[7:]...)
		require.True(t, putObject(t, c.Servers[0], "first"), "set 2 has never owned a slot")
		c.StartServers(c.Servers[7:]...)
		c.WaitUntilHealthy()
		c.RequireApplied(control.Request{Kind: control.KindRebalanceStart})
		c.RequireRunCompletes()
		bucketID, keysBySet := c.GetAgent().GetSettings().GetBucket("limited").ID, map[clustermap.SetID][]string{}
		for index := range 10000 {
			_, owner := c.GetGateway().GetServices().Objects.GetOwner(bucketID, fmt.Sprint(index))
			keysBySet[owner] = append(keysBySet[owner], fmt.Sprint(index))
		}
		for _, key := range keysBySet[2][:storedCount] {
			require.True(t, putObject(t, c.Servers[0], key))
		}
		applyCommand(c, settings.SetQuota{Bucket: "limited", Bytes: (storedCount + 2) * objectBytes})
		time.Sleep(2 * idleTimeout)

		c.CrashServers(c.Servers[8:]...)
		require.True(t, putObject(t, c.Servers[0], keysBySet[1][0]), "one replica of set 2 has its counters")
		require.False(t, putObject(t, c.Servers[1], keysBySet[1][1]))
		c.CrashServers(c.Servers[7])
		require.False(t, putObject(t, c.Servers[1], keysBySet[1][1]), "the last counters stand in")
		time.Sleep(2 * idleTimeout)
		require.Equal(t, http.StatusServiceUnavailable, c.Servers[1].SendS3Request(http.MethodPut, "/limited/"+keysBySet[1][1], make([]byte, objectBytes)).Code)
		time.Sleep(idleTimeout) // The call to set 2 ends.
	})
}
