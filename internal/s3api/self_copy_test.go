package s3api

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	selfCopyPath = "/videos/key"
	newTagging   = "<Tagging><TagSet><Tag><Key>state</Key><Value>new</Value></Tag></TagSet></Tagging>"
)

// oldBody exceeds unreservedBytes, so that a copy of it waits for a buffer after it has read the source version.
var oldBody = strings.Repeat("o", 2*unreservedBytes)

var oldETag = fmt.Sprintf(`"%x"`, md5.Sum([]byte(oldBody)))

// selfCopyFixture has two gateways of one cluster, so that one serves requests while the other has no free buffer.
type selfCopyFixture struct {
	*testGateway
	t      *testing.T
	copier *testGateway
	// isMoving hands the key off before the copy, so that the source version is on a source set.
	isMoving bool
	cluster  *catalogtest.Cluster
}

func runSelfCopyTest(t *testing.T, name string, test func(*testing.T, *selfCopyFixture)) {
	for _, format := range []clustermap.FormatVersion{clustermap.OldestActiveFormatVersion, clustermap.NewestFormatVersion} {
		for _, isMoving := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/format=%d/moving=%t", name, format, isMoving), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					cluster := catalogtest.NewClusterAtFormat(t, 2, format)
					fixture := &selfCopyFixture{
						testGateway: newClusterGateway(cluster, Config{}), t: t, isMoving: isMoving, cluster: cluster,
						copier: newClusterGateway(cluster, Config{Limits: Limits{MaxBufferBytes: 1 << 20}}),
					}
					fixture.commitChange(func(*settings.Change) {}) // The second gateway has stored the keys again.
					test(t, fixture)
				})
			})
		}
	}
}

func (f *selfCopyFixture) setVersioning(status string) {
	f.requireSuccess(f.t, http.MethodPut, "/videos?versioning",
		"<VersioningConfiguration><Status>"+status+"</Status></VersioningConfiguration>")
}

func (f *selfCopyFixture) putObject(body string, headers ...string) (versionID string) {
	return f.requireSuccess(f.t, http.MethodPut, selfCopyPath, body, headers...).Header().Get("X-Amz-Version-Id")
}

func (f *selfCopyFixture) getObject() *httptest.ResponseRecorder {
	return f.sendAsAdmin(http.MethodGet, selfCopyPath, "")
}

// copyDuring calls write after a copy of the key onto itself has read its source, and before it commits.
func (f *selfCopyFixture) copyDuring(sourceQuery string, write func(), headers ...string) *httptest.ResponseRecorder {
	f.copier.committed.Store(f.committed.Load()) // for when the set tells it of a change of the versioning
	if f.isMoving {
		f.cluster.HandOff(catalogtest.GetAllSlots(), 2)
	}
	buffers, responses := f.copier.handler.admission.buffers, make(chan *httptest.ResponseRecorder)
	held := exhaustBudget(f.t, buffers, shareKey{class: classMetadata, name: "admin", host: "192.0.2.1"}, 1<<20)
	headers = append(headers, "X-Amz-Copy-Source", selfCopyPath+sourceQuery, "X-Amz-Storage-Class", "STANDARD")
	headers = append(headers, "X-Forwarded-For", "192.0.2.2") // A copy that its own client has overtaken is refused.
	go func() { responses <- f.copier.sendAsAdmin(http.MethodPut, selfCopyPath, "", headers...) }()
	time.Sleep(bufferWaitTimeout / 10)
	write()
	buffers.releaseGrant(&held[0])
	return <-responses
}

func TestSelfCopyKeepsConcurrentWrites(t *testing.T) {
	for _, versioning := range []string{"Off", "Enabled", "Suspended"} {
		run := func(name string, test func(*testing.T, *selfCopyFixture)) {
			runSelfCopyTest(t, versioning+"/"+name, func(t *testing.T, f *selfCopyFixture) {
				if versioning != "Off" {
					f.setVersioning(versioning)
				}
				f.putObject(oldBody, "X-Amz-Meta-State", "old")
				test(t, f)
			})
		}
		run("put", func(t *testing.T, f *selfCopyFixture) {
			require.Empty(t, getErrorCode(t, f.copyDuring("", func() { f.putObject("new") })))
			require.True(t, f.getObject().Body.String() == "new", "the copy has restored the previous body")
		})
		run("put of the same bytes", func(t *testing.T, f *selfCopyFixture) {
			require.Empty(t, getErrorCode(t, f.copyDuring("", func() { f.putObject(oldBody, "X-Amz-Meta-State", "new") })))
			require.Equal(t, []string{"new"}, f.getObject().Header()["x-amz-meta-state"]) //nolint:staticcheck // the name is sent in lowercase
		})
		run("delete", func(t *testing.T, f *selfCopyFixture) {
			response := f.copyDuring("", func() { f.requireSuccess(t, http.MethodDelete, selfCopyPath, "") })
			require.Equal(t, "NoSuchKey", getErrorCode(t, response))
			require.Equal(t, http.StatusNotFound, f.getObject().Code)
		})
		run("tags", func(t *testing.T, f *selfCopyFixture) {
			response := f.copyDuring("", func() { f.requireSuccess(t, http.MethodPut, selfCopyPath+"?tagging", newTagging) })
			require.Empty(t, getErrorCode(t, response))
			require.Equal(t, "1", f.getObject().Header().Get("X-Amz-Tagging-Count"))
		})
		run("source condition", func(t *testing.T, f *selfCopyFixture) {
			response := f.copyDuring("", func() { f.putObject("new") }, "X-Amz-Copy-Source-If-Match", oldETag)
			require.Equal(t, "PreconditionFailed", getErrorCode(t, response))
		})
		run("destination condition that holds", func(t *testing.T, f *selfCopyFixture) {
			response := f.copyDuring("", func() { f.putObject(oldBody, "X-Amz-Meta-State", "new") },
				"If-Match", oldETag)
			require.Empty(t, getErrorCode(t, response))
			require.Equal(t, []string{"new"}, f.getObject().Header()["x-amz-meta-state"]) //nolint:staticcheck // the name is sent in lowercase
		})
		run("destination condition that fails", func(t *testing.T, f *selfCopyFixture) {
			require.Equal(t, "PreconditionFailed", getErrorCode(t, f.copyDuring("", func() {}, "If-None-Match", "*")))
		})
	}
}

func TestSelfCopyOfANamedVersionKeepsConcurrentWrites(t *testing.T) {
	runSelfCopyTest(t, "replaced null version", func(t *testing.T, f *selfCopyFixture) {
		f.putObject(oldBody)
		f.setVersioning("Enabled")
		f.putObject("current")
		f.setVersioning("Suspended")
		require.Empty(t, getErrorCode(t, f.copyDuring("?versionId=null", func() { f.putObject("new") })))
		require.True(t, f.getObject().Body.String() == "new", "the copy has restored the previous null version")
	})
	run := func(name string, test func(t *testing.T, f *selfCopyFixture, query string)) {
		runSelfCopyTest(t, name, func(t *testing.T, f *selfCopyFixture) {
			f.setVersioning("Enabled")
			query := "?versionId=" + f.putObject(oldBody)
			f.putObject("current")
			test(t, f, query)
		})
	}
	run("deleted", func(t *testing.T, f *selfCopyFixture, query string) {
		response := f.copyDuring(query, func() { f.requireSuccess(t, http.MethodDelete, selfCopyPath+query, "") })
		require.Equal(t, "NoSuchVersion", getErrorCode(t, response))
		require.Equal(t, "current", f.getObject().Body.String())
	})
	run("tagged", func(t *testing.T, f *selfCopyFixture, query string) {
		response := f.copyDuring(query, func() { f.requireSuccess(t, http.MethodPut, selfCopyPath+query+"&tagging", newTagging) })
		require.Empty(t, getErrorCode(t, response))
		require.Equal(t, "1", f.getObject().Header().Get("X-Amz-Tagging-Count"))
	})
	run("unchanged", func(t *testing.T, f *selfCopyFixture, query string) {
		require.Empty(t, getErrorCode(t, f.copyDuring(query, func() { f.putObject("new") })))
		require.Equal(t, len(oldBody), f.getObject().Body.Len())
	})
}

func TestConcurrentSelfCopiesSucceed(t *testing.T) {
	runSelfCopyTest(t, "16 clients", func(t *testing.T, f *selfCopyFixture) {
		f.putObject("body")
		var clients sync.WaitGroup
		for range 16 {
			clients.Go(func() {
				response := f.sendAsAdmin(http.MethodPut, selfCopyPath, "",
					"X-Amz-Copy-Source", selfCopyPath, "X-Amz-Metadata-Directive", "REPLACE")
				assert.Equal(t, http.StatusOK, response.Code, response.Body)
			})
		}
		clients.Wait()
	})
}

func TestCopyRefusesAnEmptySourceVersionID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/key", "body")
		response := gateway.sendAsAdmin(http.MethodPut, "/videos/copy", "", "X-Amz-Copy-Source", "videos/key?versionId=")
		require.Equal(t, "InvalidArgument", getErrorCode(t, response))
	})
}
