package s3api

import (
	"context"
	"encoding/xml"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

// testGateway is a Handler with in-memory settings and no object service, so a request
// that must be refused before it reaches storage panics if it does not.
type testGateway struct {
	handler           *Handler
	cached, committed atomic.Pointer[settings.Settings]
	syncErr           error
	staysStale        bool                                            // ConfirmKey fetches nothing
	publish           func(func(*settings.Change)) *settings.Settings // commits a change, in the set too if there is one
}

const testSecret = "test-secret"

func putTestSettings(change *settings.Change) {
	change.PutBucket(clustermap.Bucket{ID: 1, Name: "videos"})
	change.PutBucket(clustermap.Bucket{ID: 2, Name: "other"})
	change.PutTier(clustermap.Tier{Name: "COLD"})
	for _, key := range []clustermap.AccessKey{
		{ID: "admin", Permission: clustermap.PermissionAdmin},
		{ID: "writer", Permission: clustermap.PermissionWrite},
		{ID: "reader", Permission: clustermap.PermissionRead},
		{ID: "other-admin", Permission: clustermap.PermissionAdmin, Buckets: []string{"other"}},
	} {
		key.Secret = testSecret
		change.PutKey(key)
	}
}

func newTestGateway(config Config) *testGateway {
	gateway := &testGateway{}
	gateway.publish = func(update func(*settings.Change)) *settings.Settings {
		return settingstest.Update(gateway.committed.Load(), clustermap.NewestFormatVersion, update)
	}
	gateway.commitChange(putTestSettings)
	gateway.cached.Store(gateway.committed.Load())
	config.Cluster, config.Replicator = gateway, unpairedReplicator{}
	gateway.handler = NewHandler(config)
	return gateway
}

// unpairedReplicator has no site.
type unpairedReplicator struct{ Replicator }

func (unpairedReplicator) RemoveConfiguration(*clustermap.Bucket) {}

// newStorageGateway returns a testGateway that stores objects in a simulated set. It needs a synctest bubble.
func newStorageGateway(t *testing.T, config Config) (*testGateway, *catalogtest.Cluster) {
	cluster := catalogtest.NewCluster(t, 1)
	return newClusterGateway(cluster, config), cluster
}

func newClusterGateway(cluster *catalogtest.Cluster, config Config) *testGateway {
	node := cluster.Gateway
	config.Objects = objects.New(objects.Config{
		View: cluster.View, Catalog: node.Client.ObjectClient,
		Extents: node.Extents, Packer: node.Packer,
	})
	gateway := newTestGateway(config)
	gateway.publish = func(update func(*settings.Change)) *settings.Settings {
		cluster.UpdateSettings(update)
		return cluster.View.GetSettings()
	}
	gateway.commitChange(putTestSettings)
	gateway.cached.Store(gateway.committed.Load())
	return gateway
}

func (g *testGateway) GetSettings() *settings.Settings { return g.cached.Load() }

func (g *testGateway) Sync(context.Context) error {
	if g.syncErr == nil {
		g.cached.Store(g.committed.Load())
	}
	return g.syncErr
}

// ConfirmKey stands for a set that has a quorum, whatever syncErr is.
func (g *testGateway) ConfirmKey(_ context.Context, keyID string, _ time.Duration) error {
	if !g.staysStale {
		g.cached.Store(g.committed.Load())
	}
	if keyID != "" && keyID != settings.AnonymousPrincipal && !g.committed.Load().HasKey(keyID) {
		return auth.ErrUnknownAccessKey
	}
	return nil
}

func (g *testGateway) ConfirmBucketChanges(context.Context, string) error { return g.syncErr }

// commitChange changes the settings as another node would: the gateway sees it after Sync.
func (g *testGateway) commitChange(update func(*settings.Change)) {
	g.committed.Store(g.publish(update))
}

func (g *testGateway) CreateBucket(ctx context.Context, bucket clustermap.Bucket) error {
	g.commitChange(func(change *settings.Change) { change.PutBucket(bucket) })
	return g.Sync(ctx)
}

func (g *testGateway) UpdateBucket(ctx context.Context, name string, update func(*clustermap.Bucket) error) error {
	bucket := *g.committed.Load().GetBucket(name)
	if err := update(&bucket); err != nil {
		return err
	}
	return g.CreateBucket(ctx, bucket)
}

func (g *testGateway) DeleteBucket(_ context.Context, name string, _ clustermap.BucketID) error {
	g.commitChange(func(change *settings.Change) { settings.Buckets.Delete(change, name) })
	return nil
}

// newTestRequest returns an unsigned request. headers alternates names and values.
func newTestRequest(method, target, body string, headers ...string) *http.Request {
	httpRequest := httptest.NewRequest(method, target, strings.NewReader(body))
	httpRequest.Header.Set("Content-Length", strconv.Itoa(len(body)))
	for index := 0; index < len(headers); index += 2 {
		httpRequest.Header.Set(headers[index], headers[index+1])
	}
	return httpRequest
}

func (g *testGateway) sendRequest(httpRequest *http.Request) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	g.handler.ServeHTTP(response, httpRequest)
	return response
}

func (g *testGateway) sendAs(keyID string, httpRequest *http.Request) *httptest.ResponseRecorder {
	auth.NewSigner(keyID, testSecret, defaultRegion).Sign(httpRequest, auth.UnsignedPayload, time.Now())
	return g.sendRequest(httpRequest)
}

func (g *testGateway) sendAsAdmin(method, target, body string, headers ...string) *httptest.ResponseRecorder {
	return g.sendAs("admin", newTestRequest(method, target, body, headers...))
}

func (g *testGateway) requireSuccess(
	t *testing.T, method, target, body string, headers ...string,
) *httptest.ResponseRecorder {
	t.Helper()
	response := g.sendAsAdmin(method, target, body, headers...)
	require.Less(t, response.Code, http.StatusMultipleChoices, "%s %s: %s", method, target, response.Body)
	return response
}

// getErrorCode returns "" for a response that is not an error.
func getErrorCode(t *testing.T, response *httptest.ResponseRecorder) string {
	t.Helper()
	if response.Code < http.StatusBadRequest {
		return ""
	}
	var document struct {
		Code, Message string
		RequestID     string `xml:"RequestId"`
	}
	require.NoError(t, xml.Unmarshal(response.Body.Bytes(), &document))
	require.NotEmpty(t, document.Message, document.Code)
	require.Equal(t, response.Header().Get("X-Amz-Request-Id"), document.RequestID)
	return document.Code
}

// startStalledRequest starts a request whose body of size bytes does not arrive until the returned Closer is closed.
func (g *testGateway) startStalledRequest(size int64, responses chan<- *httptest.ResponseRecorder) io.Closer {
	reader, writer := io.Pipe()
	httpRequest := httptest.NewRequest(http.MethodPost, "/videos?delete", reader)
	httpRequest.ContentLength = size
	go func() { responses <- g.sendAs("admin", httpRequest) }()
	return writer
}
