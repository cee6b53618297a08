package control_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// slowClientBytesPerSecond makes a transfer of slowBodyBytes outlast WaitUntil's timeout.
const (
	slowClientBytesPerSecond = 100_000
	slowBodyBytes            = 40 << 20
)

func getSlowTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / slowClientBytesPerSecond
}

type slowRecorder struct{ *httptest.ResponseRecorder }

func (r slowRecorder) Write(data []byte) (int, error) {
	time.Sleep(getSlowTransferTime(len(data)))
	return r.ResponseRecorder.Write(data)
}

type slowReader struct{ io.Reader }

func (r slowReader) Read(destination []byte) (int, error) {
	count, err := r.Reader.Read(destination[:min(len(destination), 50_000)])
	time.Sleep(getSlowTransferTime(count))
	return count, err
}

// startSlowRequest sends and receives at slowClientBytesPerSecond.
func startSlowRequest(s *nodetest.Server, method, path string, body []byte) <-chan *httptest.ResponseRecorder {
	request, done := httptest.NewRequest(
		method,
		path,
		slowReader{bytes.NewReader(body)},
	), make(
		chan *httptest.ResponseRecorder,
		1,
	)
	request.ContentLength = int64(len(body))
	request.Header.Set("Content-Length", strconv.Itoa(len(body)))
	auth.NewSigner(nodetest.AccessKey, nodetest.SecretKey, "us-east-1").Sign(request, auth.HashPayload(body), time.Now())
	go func() {
		recorder := httptest.NewRecorder()
		defer func() {
			_ = recover() // An aborted response is shorter than its body.
			done <- recorder
		}()
		s.ServeHTTP(slowRecorder{recorder}, request)
	}()
	return done
}

func generateSlowBody() []byte {
	body := make([]byte, slowBodyBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body) // It never fails.
	return body
}

func TestDecommissionDoesNotCutShortTheReadOfAnOverwrittenObject(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		require.NoError(t, c.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "unversioned"}))
		const path = "/unversioned/key"
		body := generateSlowBody()
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, path, body).Code)
		read := startSlowRequest(c.GetGateway(), http.MethodGet, path, nil)
		time.Sleep(5 * time.Second)
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, path, []byte("new")).Code)
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		c.RequireRunCompletes()
		require.True(t, bytes.Equal(body, (<-read).Body.Bytes()), "the response is incomplete")
	})
}

func TestSlowUploadDoesNotStallADecommission(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		const path = "/" + nodetest.BucketName + "/slow"
		body := generateSlowBody()
		upload := startSlowRequest(c.GetGateway(), http.MethodPut, path, body)
		time.Sleep(30 * time.Second)
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		c.RequireRunCompletes()
		c.CrashServers(c.Servers[:3]...)
		response := <-upload
		require.Equal(t, http.StatusOK, response.Code, response.Body.String())
		c.Objects[path] = body
		c.RequireObjectsReadable()
	})
}
