package control_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

const largePath = "/" + nodetest.BucketName + "/large"

func TestFullSetDivertsAWriteWhileTheControlLeaderIsReplaced(t *testing.T) {
	for range 6 { // The election takes a random time.
		nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
			for _, s := range c.Servers[:3] {
				s.Drives[0].SetCapacity(40 << 20)
			}
			time.Sleep(5 * time.Second) // the drives cache their usage
			leader := c.GetLeader()
			gateway := c.Servers[5]
			if gateway == leader {
				gateway = c.Servers[4]
			}
			c.SetConditions(rpctest.Conditions{Delay: time.Millisecond})
			time.AfterFunc(50*time.Millisecond, func() { c.Pause(leader.Address) }) // it collects requests for 100 ms
			defer c.Resume(leader.Address)
			response := gateway.SendS3Request(http.MethodPut, largePath, make([]byte, 70<<20))
			require.Equal(t, http.StatusOK, response.Code, response.Body.String())
		})
	}
}

func TestFullSetDivertsAWriteToASetThatIsBrieflyUnavailable(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.Servers[5:]...)
		for _, s := range c.Servers[:5] {
			s.Drives[0].SetCapacity(20 << 20)
		}
		time.Sleep(10 * time.Second) // the drives cache their usage
		var restart sync.WaitGroup
		defer restart.Wait()
		restart.Go(func() {
			time.Sleep(time.Second)
			c.StartServers(c.Servers[5:]...)
		})
		response := c.Servers[0].SendS3Request(http.MethodPut, largePath, make([]byte, 70<<20))
		require.Equal(t, http.StatusOK, response.Code, response.Body.String())
	})
}

// callbackReader is an empty reader that calls itself when it is read.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

// putWhileDrivesFill streams body, and leaves the first driveCount drives no space after its first third.
func putWhileDrivesFill(c *nodetest.Cluster, body []byte, driveCount int) *httptest.ResponseRecorder {
	fillDrives := callbackReader(func() {
		for _, s := range c.Servers[:driveCount] {
			s.Drives[0].SetCapacity(1)
		}
	})
	source := io.MultiReader(bytes.NewReader(body[:len(body)/3]), fillDrives, bytes.NewReader(body[len(body)/3:]))
	request, response := httptest.NewRequest(http.MethodPut, largePath, source), httptest.NewRecorder()
	request.ContentLength = int64(len(body))
	request.Header.Set("Content-Length", fmt.Sprint(len(body)))
	auth.NewSigner(nodetest.AccessKey, nodetest.SecretKey, "us-east-1").Sign(request, auth.HashPayload(body), time.Now())
	c.GetGateway().ServeHTTP(response, request)
	return response
}

func generateStreamedBody() []byte { return bytes.Repeat([]byte("0123456789"), 7<<20) }

func TestStreamedPutContinuesWhenAsManyDrivesFillAsTheParity(t *testing.T) {
	for nodeCount, parity := range map[int]int{3: 1, 6: 2} {
		nodetest.RunWithSSDs(t, []int{nodeCount}, func(t *testing.T, c *nodetest.Cluster) {
			c.Objects[largePath] = generateStreamedBody()
			response := putWhileDrivesFill(c, c.Objects[largePath], parity)
			require.Equal(t, http.StatusOK, response.Code, response.Body.String())
			c.RequireObjectsReadable()
		})
	}
}

func TestStreamedPutStoresNothingAndCanBeRepeatedWhenItsSetFills(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.Objects[largePath] = generateStreamedBody()
		require.Equal(t, http.StatusServiceUnavailable, putWhileDrivesFill(c, c.Objects[largePath], 3).Code)
		require.Equal(t, http.StatusNotFound, c.GetGateway().SendS3Request(http.MethodHead, largePath, nil).Code)
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, largePath, c.Objects[largePath]).Code)
		c.RequireObjectsReadable()
	})
}

func TestKnownIssueStreamedPutDoesNotContinueInAnotherSet(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		var violation error
		if response := putWhileDrivesFill(c, generateStreamedBody(), 3); response.Code != http.StatusOK {
			violation = fmt.Errorf("the PUT got status %d while another pool had room", response.Code)
		}
		knownissue.ExpectFailure(t, "bug-set-fills-during-upload.md", violation)
	})
}

func TestStatusShowsARefusalAfterTheCatalogHasRoomAgain(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		fillSSDs(t, c.Servers)
		c.WaitUntil("a write is refused", func() bool {
			return c.GetGateway().SendS3Request(http.MethodPut, largePath, nil).Code == http.StatusInsufficientStorage
		})
		for _, s := range c.Servers {
			require.NoError(t, s.SSD.Remove("filler"))
		}
		c.WaitUntil("a write succeeds", func() bool { return c.GetGateway().SendS3Request(http.MethodPut, largePath, nil).Code == http.StatusOK })
		time.Sleep(4 * time.Second) // Every replica measures and reports its space again.
		problems := c.GetStatus().ProblemDetails
		for _, kind := range []fault.Kind{fault.WritesRefused, fault.KindCatalogFull} {
			require.True(t, slices.ContainsFunc(problems, func(problem control.Problem) bool { return problem.Kind == kind }),
				"%s is not among %v", kind, problems)
		}
	})
}
