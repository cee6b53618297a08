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
)

// slowClientBytesPerSecond makes a transfer of slowBodyBytes outlast waitUntil's timeout.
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
func (s *server) startSlowRequest(method, path string, body []byte) <-chan *httptest.ResponseRecorder {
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
	auth.NewSigner(accessKey, secretKey, "us-east-1").Sign(request, auth.HashPayload(body), time.Now())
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
	runWithCluster(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.getAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "unversioned"}))
		const path = "/unversioned/key"
		body := generateSlowBody()
		require.Equal(t, http.StatusOK, c.getGateway().sendS3Request(http.MethodPut, path, body).Code)
		read := c.getGateway().startSlowRequest(http.MethodGet, path, nil)
		time.Sleep(5 * time.Second)
		require.Equal(t, http.StatusOK, c.getGateway().sendS3Request(http.MethodPut, path, []byte("new")).Code)
		c.requireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		c.requireRunCompletes()
		require.True(t, bytes.Equal(body, (<-read).Body.Bytes()), "the response is incomplete")
	})
}

func TestSlowUploadDoesNotStallADecommission(t *testing.T) {
	runWithCluster(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		const path = "/" + bucketName + "/slow"
		body := generateSlowBody()
		upload := c.getGateway().startSlowRequest(http.MethodPut, path, body)
		time.Sleep(30 * time.Second)
		c.requireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		c.requireRunCompletes()
		c.crashServers(c.servers[:3]...)
		response := <-upload
		require.Equal(t, http.StatusOK, response.Code, response.Body.String())
		c.objects[path] = body
		c.requireObjectsReadable()
	})
}
