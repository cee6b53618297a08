package features_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/internal/wait"
	"github.com/poolstore/poolstore/test/harness"
)

// importTarget is a cluster that imports its bucket from one source.
type importTarget struct {
	*archive
	sourceFlags []string
}

func startImportTarget(t *testing.T, sourceURL string, credentials aws.Credentials) *importTarget {
	a := &archive{Cluster: harness.StartCluster(t, 1, harness.SmallShape), t: t}
	a.bucketClient = a.connectNode(0)
	secretPath := writeTemporaryFile(t, credentials.SecretAccessKey+"\r\n")
	return &importTarget{a, []string{"--url", sourceURL, "--access-key", credentials.AccessKeyID, "--secret-key-file",
		secretPath}}
}

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (a *importTarget) listStartArguments(flags ...string) []string {
	return append(append([]string{"import", "start", bucketName}, a.sourceFlags...), flags...)
}

func (a *importTarget) runPass(flags ...string) (status importer.Status) {
	a.t.Helper()
	a.DecodeCLI(&status, a.listStartArguments(append(flags, "--wait")...)...)
	return status
}

func (a *importTarget) getImport() importer.Status {
	status, _ := a.ConnectAdmin().GetImport(a.t.Context(), importer.StatusQuery{Bucket: bucketName, WithFailures: true})
	return status // zero while the cluster does not answer
}

func (a *importTarget) requireRefusal(message string, arguments ...string) {
	a.t.Helper()
	result := a.RunCLI(arguments...)
	require.Equal(a.t, 1, result.ExitCode, result.Stdout)
	require.Contains(a.t, result.Stderr, message)
}

func (a *importTarget) finishImport(flags ...string) {
	a.t.Helper()
	status := a.runPass()
	require.True(a.t, status.CanFinish, "%+v", status)
	a.MustRunCLI(append([]string{"import", "finish", bucketName}, flags...)...)
}

// sourceProxy counts and alters the requests to another cluster.
type sourceProxy struct {
	*archive
	proxyURL string
	// intercept, if set, returns true after it has answered a request itself.
	intercept                      atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	modify                         atomic.Pointer[func(*http.Response)]
	getCount, headCount, listCount atomic.Int64
}

func startSourceProxy(t *testing.T) *sourceProxy { return newSourceProxy(startArchive(t)) }

func newSourceProxy(source *archive) *sourceProxy {
	s, t := &sourceProxy{archive: source}, source.t
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.Nodes[0].Endpoint})
	proxy.Transport = &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: importer.DefaultConnectionCount}
	proxy.ErrorLog, proxy.FlushInterval = log.New(io.Discard, "", 0), -1
	proxy.ModifyResponse = func(response *http.Response) error {
		if modify := s.modify.Load(); modify != nil {
			(*modify)(response)
		}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch query := request.URL.Query(); {
		case query.Has("versions"):
			s.listCount.Add(1)
		case request.Method == http.MethodHead:
			s.headCount.Add(1)
		case request.Method != http.MethodGet:
			t.Errorf("the import sent %s %s", request.Method, request.URL)
		case query.Has("versionId") && len(query) == 1:
			s.getCount.Add(1)
		}
		if intercept := s.intercept.Load(); intercept == nil || !(*intercept)(writer, request) {
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	s.proxyURL = server.URL
	return s
}

func (s *sourceProxy) startTarget() *importTarget {
	return startImportTarget(s.t, s.proxyURL, s.credentials)
}

func (s *sourceProxy) setInterceptor(intercept func(http.ResponseWriter, *http.Request) bool) {
	s.intercept.Store(&intercept)
}

// editBodies changes the bodies of the responses to the requests that match.
func (s *sourceProxy) editBodies(matches func(*http.Request) bool, edit func([]byte) []byte) {
	s.modify.Store(new(func(response *http.Response) {
		if matches(response.Request) {
			body, _ := io.ReadAll(response.Body) // a short body fails the request
			body = edit(body)
			response.Body = io.NopCloser(bytes.NewReader(body))
			response.Header.Set("Content-Length", fmt.Sprint(len(body)))
		}
	}))
}

// hideListedVersions omits the versions whose XML contains text from the source's listings.
func (s *sourceProxy) hideListedVersions(text string) {
	elements := regexp.MustCompile(`<(Version|DeleteMarker)>.*?</(Version|DeleteMarker)>`)
	s.editBodies(func(request *http.Request) bool { return request.URL.Query().Has("versions") },
		func(body []byte) []byte {
			return elements.ReplaceAllFunc(body, func(element []byte) []byte {
				if bytes.Contains(element, []byte(text)) {
					return nil
				}
				return element
			})
		})
}

func writeS3Error(writer http.ResponseWriter, status int, code string) bool {
	writer.WriteHeader(status)
	_, _ = fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
	return true
}

// storeEveryKindOfVersion fills an unversioned bucket, and leaves it versioned and with Object Lock.
func (a *archive) storeEveryKindOfVersion() {
	a.putVersion("clip/0", "null version below others")
	a.setVersioning("Enabled")
	a.putVersion("suspended", "version below a null marker")
	a.setVersioning("Suspended")
	a.requireSuccess("DELETE", "suspended", "")
	a.setVersioning("Enabled")
	a.requireSuccess("PUT", "?object-lock", enabledObjectLock)
	a.requireSuccess("DELETE", "lone-marker", "")
	for index, size := range []int{0, 1000, 30 << 10, 100 << 10, 9 << 20, 1} {
		a.putVersion(fmt.Sprint("clip/", index/2), generateBody(index, size), "X-Amz-Tagging: take=1")
	}
	a.requireSuccess("DELETE", "clip/1", "")
	a.putVersion("locked", "body", append(listAttributeHeaders(), "X-Amz-Tagging: camera=b&take=1")...)
	a.putVersion("released", "body", "X-Amz-Object-Lock-Legal-Hold: OFF")
	for algorithm := range checksum.All() {
		value := base64.StdEncoding.EncodeToString(checksum.Compute(algorithm, []byte("body")))
		a.putVersion("checksum", "body", checksum.GetHeader(algorithm)+": "+value)
	}
	for _, headers := range [][]string{
		nil, {"X-Amz-Checksum-Algorithm: SHA256"},
		{"X-Amz-Checksum-Algorithm: CRC32", "X-Amz-Checksum-Type: FULL_OBJECT"},
	} {
		a.completeUpload(a.appendParts(a.createUpload("master", headers...), generateBody(7, partBytes+1), "last part"))
	}
	a.completeUpload(a.appendParts(a.createUpload("master"), "only part"))
}

func TestImportKeepsEveryVersionAsItWas(t *testing.T) {
	t.Parallel()
	source := startSourceProxy(t)
	source.storeEveryKindOfVersion()
	a := source.startTarget()
	versionCount := int64(len(source.listVersions("", 1000)))

	var survey importer.Survey
	a.DecodeCLI(&survey, a.listStartArguments("--dry-run")...)
	require.Equal(t, versionCount, survey.Versions)
	require.Zero(t, source.getCount.Load())
	a.requireStatus(404, "GET", "?versions", "")

	status := a.runPass()
	require.Equal(t, []int64{versionCount, survey.Bytes, 0},
		[]int64{status.CopiedVersions, status.CopiedBytes, status.UncheckedVersions})
	requireSameReads(t, source.captureReads(), a.captureReads())
	a.requireStatus(409, "PUT", "key", "body")
	a.requireStatus(409, "DELETE", a.listTargets("clip/2", 10)[0], "")
	a.requireRefusal("versions to change", "import", "finish", bucketName)

	// The next pass reads what has changed, and a HEAD of the rest for tags and locks.
	source.putVersion("clip/0", "new version")
	source.requireSuccess("DELETE", source.listTargets("clip/1", 10)[1], "")
	source.requireSuccess("DELETE", source.listTargets("lone-marker", 10)[0], "")
	source.requireSuccess("PUT", source.listTargets("clip/2", 10)[1]+"&tagging", formatTagging("2"))
	source.requireSuccess("PUT", "locked?legal-hold", "<LegalHold><Status>OFF</Status></LegalHold>")
	source.getCount.Store(0)
	source.headCount.Store(0)
	status = a.runPass("--listing-only")
	require.Equal(t, []int64{1, 2, 0}, []int64{status.CopiedVersions, status.DeletedVersions, status.UpdatedVersions})
	// One GET is for the new body. The start and the step each ask for the two deleted versions.
	// One HEAD is the start's check for encryption. Both confirm the absence of those versions, and of the emptied key, with one each.
	require.Equal(t, []int64{5, 7}, []int64{source.getCount.Load(), source.headCount.Load()})
	require.Zero(t, a.runPass("--listing-only").ChangedVersions)
	a.requireRefusal("did not compare tags and locks", "import", "finish", bucketName)
	require.EqualValues(t, 2, a.runPass().UpdatedVersions)
	a.finishImport()
	a.requireRefusal("is finished, which is final", a.listStartArguments()...)
	require.Contains(t, a.MustRunCLI("migration", "history"), "import finish")

	expected := source.captureReads()
	a.beginDrain(stalledRate)
	requireSameReads(t, expected, a.captureReads())
	a.requireOldIDsWork("clip/0")
	a.finishDrain()
	a.requireOldIDsWork("clip/2")
	a.requireStatus(403, "DELETE", a.listTargets("locked", 1)[0], "")
	a.requireTieringWorks("master")
}

// requireOldIDsWork applies each operation that names a version to the two newest versions of key.
func (a *importTarget) requireOldIDsWork(key string) {
	versions := a.listVersions(key, 1)
	first, second := versions[0], versions[1]
	body := a.requireSuccess("GET", first.getTarget(), "").body
	require.Equal(a.t, first.ID,
		a.requireSuccess("PUT", first.getTarget()+"&tagging", formatTagging("3")).getVersionID())
	copied := a.putVersion(key, "", "X-Amz-Copy-Source: "+bucketName+"/"+first.getTarget())
	a.requireBody(copied, body)
	resumed := a.requireSuccess("GET", "?versions&max-keys=1&key-marker="+key+"&version-id-marker="+first.ID, "").body
	require.Contains(a.t, resumed, "<VersionId>"+second.ID+"</VersionId>")

	a.requireSuccess("DELETE", first.getTarget(), "")
	batch := fmt.Sprintf("<Delete><Object><Key>%s</Key><VersionId>%s</VersionId></Object></Delete>", key, second.ID)
	require.NotContains(a.t, a.requireSuccess("POST", "?delete", batch).body, "<Error>")
	a.requireStatus(404, "GET", first.getTarget(), "")
	a.requireStatus(404, "GET", second.getTarget(), "")
	require.Len(a.t, a.listVersions(key, 1), len(versions)-1)
}

func (a *importTarget) requireTieringWorks(key string) {
	target := a.listTargets(key, 10)[1]
	body := a.requireSuccess("GET", target, "").body
	a.addTier()
	a.setLifecycleRule(key, transitionAll)
	a.waitForTransitions(key)
	a.requireBody(target, body)
	a.restoreVersion(target, 1)
}

func TestImportSplitsItsKeysAndSurvivesCrashes(t *testing.T) {
	t.Parallel()
	const keyCount, historyLength = 2400, 1100 // each is more than a page
	source := startSourceProxy(t)
	source.setVersioning("Enabled")
	var writers errgroup.Group
	writers.SetLimit(64)
	for index := range keyCount + historyLength {
		writers.Go(func() error {
			key := fmt.Sprintf("studio/%d/reel-%d", index%7, index)
			if index >= keyCount {
				key = "studio/3/log"
			}
			assert.Equal(t, 200, source.sendRequest("PUT", key, fmt.Sprint(index)).status)
			return nil
		})
	}
	require.NoError(t, writers.Wait())
	a := source.startTarget()
	a.requireSuccess("PUT", "", "")
	// The rate alone lets the import end in 13 s, before the faults of a slow machine. So each stage
	// also has a budget of bodies, and the three together leave a third of the versions to copy.
	const stageBodyCount = 750
	var servedCount, bodyLimit atomic.Int64
	source.setInterceptor(func(_ http.ResponseWriter, request *http.Request) bool {
		if query := request.URL.Query(); request.Method == http.MethodGet && query.Has("versionId") && len(query) == 1 {
			for servedCount.Add(1) > bodyLimit.Load() {
				if servedCount.Add(-1); wait.Sleep(request.Context(), 50*time.Millisecond) != nil {
					return true
				}
			}
		}
		return false
	})
	defer bodyLimit.Store(math.MaxInt64)
	bodyLimit.Add(stageBodyCount)
	a.setRate(1 << 10)
	a.MustRunCLI(a.listStartArguments()...)
	waitUntil(t, "the import has begun to copy", func() bool { return source.getCount.Load() > 100 })
	require.NoError(t, devcluster.KillNodes(a.Nodes...))
	require.NoError(t, a.StartNodes(t.Context(), a.Nodes...))
	a.beginDrain(1 << 10)
	count := source.getCount.Load()
	bodyLimit.Add(stageBodyCount)
	waitUntil(t, "the import has resumed", func() bool { return source.getCount.Load() > count+100 })

	// The paused leader's steps are given to other nodes, and it then continues its own.
	var cluster control.ClusterStatus
	a.DecodeCLI(&cluster, "status")
	leader, err := a.GetNode(cluster.ControlLeader)
	require.NoError(t, err)
	require.NoError(t, leader.Pause())
	waitUntil(t, "another node leads", func() bool {
		current, err := a.ConnectAdmin().GetStatus(t.Context())
		return err == nil && current.ControlLeader != leader.Name
	})
	count = source.getCount.Load()
	bodyLimit.Add(stageBodyCount)
	waitUntil(t, "the new leader has resumed the import", func() bool { return source.getCount.Load() > count+100 })
	require.NoError(t, leader.Resume())
	victim := a.Nodes[len(a.Nodes)-2]
	a.waitUntilStoppable(victim)
	require.NoError(t, victim.Kill())
	bodyLimit.Store(math.MaxInt64)
	a.setRate(0)
	require.NoError(t, a.StartNodes(t.Context(), victim))

	var status importer.Status
	a.DecodeCLI(&status, "import", "status", bucketName, "--wait")
	require.EqualValues(t, 1, status.Pass)
	require.Equal(t, []int64{keyCount + historyLength, keyCount + historyLength},
		[]int64{status.Versions, status.CopiedVersions})
	a.finishDrain()
	a.finishImport()
	versions := source.listVersions("", 1000)
	require.Equal(t, versions, a.listVersions("", 1000))
	for index := 0; index < len(versions); index += 17 {
		a.requireBody(versions[index].getTarget(), source.requireSuccess("GET", versions[index].getTarget(), "").body)
	}
}

func TestImportWaitsForAFailingSource(t *testing.T) {
	t.Parallel()
	source := startSourceProxy(t)
	source.setVersioning("Enabled")
	for index := range 10 {
		source.putVersion(fmt.Sprint("key", index), generateBody(index, 300<<10))
	}
	a := source.startTarget()
	source.setInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		return request.URL.Query().Has("versionId") && writeS3Error(writer, 503, "SlowDown")
	})
	a.MustRunCLI(a.listStartArguments()...)
	waitUntil(t, "the import is stalled", func() bool { return a.getImport().State == control.RunStalled })
	require.Contains(t, a.getImport().Message, "SlowDown")
	waitUntil(t, "the status names the import",
		func() bool { return strings.Contains(a.RunCLI("status").Stdout, "SlowDown") })
	a.requireRefusal("still stalled", "import", "finish", bucketName)

	// Every response breaks off after 100 KiB, so a body arrives only if each request continues the last.
	source.modify.Store(new(func(response *http.Response) {
		response.Body = struct {
			io.Reader
			io.Closer
		}{io.LimitReader(response.Body, 100<<10), response.Body}
	}))
	source.intercept.Store(nil)
	a.MustRunCLI("import", "status", bucketName, "--wait")
	requireSameReads(t, source.captureReads(), a.captureReads())

	// Neither a missing bucket nor a proxy's 404 says that a version is gone.
	source.hideListedVersions("key1")
	source.setInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		return strings.HasSuffix(request.URL.Path, "key1") && writeS3Error(writer, 404, "")
	})
	a.requireRefusal("could not import 1 versions", a.listStartArguments("--wait")...)
	source.setInterceptor(func(writer http.ResponseWriter, _ *http.Request) bool {
		return writeS3Error(writer, 404, "NoSuchBucket")
	})
	a.requireRefusal("NoSuchBucket", a.listStartArguments()...)
	require.Len(t, a.listVersions("", 1000), 10)

	a.MustRunCLI("import", "abort", bucketName, "--yes")
	a.requireRefusal("it was aborted", "import", "finish", bucketName)
	a.putVersion("key", "the bucket takes writes")
}

func TestImportNamesUnreadableVersionsAndRestoresTheirOrder(t *testing.T) {
	t.Parallel()
	source := startSourceProxy(t)
	source.setVersioning("Enabled")
	var targets []string
	for index := range 5 {
		size := []int{10, 10, 5 << 20, 5 << 20, 10}[index] // batches and streams, which overlap
		targets = append(targets, source.putVersion("key", strings.Repeat("x", size+index)))
	}
	isFor := func(request *http.Request, target string) bool {
		return strings.HasSuffix(request.URL.String(), target)
	}
	source.setInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		return isFor(request, targets[1]) && writeS3Error(writer, 403, "InvalidObjectState") ||
			isFor(request, targets[2]) && writeS3Error(writer, 404, "NoSuchVersion")
	})
	source.editBodies(func(request *http.Request) bool { return isFor(request, targets[3]) }, bytes.ToUpper)
	a := source.startTarget()
	a.requireRefusal("could not import 3 versions", a.listStartArguments("--wait")...)
	var report importer.Status
	require.NoError(t, json.Unmarshal([]byte(a.MustRunCLI("import", "report", bucketName, "--json")), &report))
	require.Equal(t, control.RunFailed, report.State)
	for index, cause := range []string{"InvalidObjectState", "NoSuchVersion", "does not match"} {
		require.Equal(t, targets[index+1], "key?versionId="+report.Failures[index].VersionID)
		require.Contains(t, report.Failures[index].Cause, cause)
	}
	require.Equal(t, []string{targets[4], targets[0]}, a.listTargets("", 10))
	a.requireRefusal("could not import 3 versions", "import", "finish", bucketName)

	source.intercept.Store(nil)
	source.modify.Store(nil)
	require.EqualValues(t, 4, a.runPass().CopiedVersions)
	a.finishImport()
	requireSameReads(t, source.captureReads(), a.captureReads())
}

func TestImportKeepsAndTakesKeysThatTheListingOmits(t *testing.T) {
	t.Parallel()
	source := startSourceProxy(t)
	source.putVersion("hidden-null", "first")
	source.putVersion("hidden-later", "body")
	a := source.startTarget()
	a.runPass()

	source.putVersion("hidden-null", "second")
	source.setVersioning("Enabled")
	older := source.putVersion("hidden%2Calways", "older")
	source.putVersion("hidden%2Calways", "newer")
	source.hideListedVersions("hidden")
	_, olderID, _ := strings.Cut(older, "=")
	keysPath := writeTemporaryFile(t, "\"hidden,always\"\r\n\r\n\"hidden,always\","+olderID+"\r\n")
	status := a.runPass("--keys-file", keysPath)
	require.Equal(t, []int64{3, 0, 4}, []int64{status.CopiedVersions, status.DeletedVersions, status.UnlistedVersions})
	a.finishImport()
	require.Equal(t, source.listTargets("", 10), a.listTargets("", 10))
	a.requireBody("hidden-null", "second")
	a.requireBody(older, "older")
}

func TestImportRefusesBadStarts(t *testing.T) {
	t.Parallel()
	source := startSourceProxy(t)
	source.putVersion("key", "body")
	a := source.startTarget()
	a.requireRefusal("no import of bucket archive", "import", "status", bucketName)
	a.requireRefusal("needs a URL", "import", "start", bucketName)
	a.requireRefusal("NoSuchBucket", a.listStartArguments("--source-bucket", "absent")...)
	a.requireRefusal("SignatureDoesNotMatch",
		a.listStartArguments("--secret-key-file", writeTemporaryFile(t, "wrong secret"))...)
	a.requireRefusal("without a path", a.listStartArguments("--url", source.proxyURL+"/archive")...)
	source.setInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		return request.URL.Query().Has("tagging") && writeS3Error(writer, 403, "AccessDenied")
	})
	a.requireRefusal("which the import would lose", a.listStartArguments()...)
	source.intercept.Store(nil)

	a.requireSuccess("PUT", "", "")
	a.putVersion("own", "body")
	a.requireRefusal("is not empty", a.listStartArguments()...)
	a.requireSuccess("DELETE", "own", "")
	a.setLifecycleRule("", "<Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration>")
	a.runPass()
	a.requireRefusal("from source bucket archive, not other", a.listStartArguments("--source-bucket", "other")...)
	a.MustRunCLI("lifecycle", "scan")
	a.MustRunCLI("import", "start", bucketName, "--wait")
	a.requireBody("key", "body")
	a.MustRunCLI("import", "finish", bucketName)
	waitUntil(t, "the lifecycle rule applies", func() bool { return len(a.listVersions("", 10)) == 0 })
}

func TestNullVersionReplacedDuringItsReadIsNoFailure(t *testing.T) {
	t.Parallel()
	source := startSourceProxy(t)
	source.putVersion("listed", "first")
	source.putVersion("hidden", "first")
	source.hideListedVersions("hidden")
	// A replacement within the listing's second differs only in its ETag.
	source.setInterceptor(func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Header.Get("X-Amz-Checksum-Mode") != "" {
			assert.Equal(t, 200, source.sendRequest("PUT", path.Base(request.URL.Path), "other").status)
		}
		return false
	})
	a := source.startTarget()
	status := a.runPass("--keys-file", writeTemporaryFile(t, "hidden"))
	require.Equal(t, []int64{2, 0}, []int64{status.SkippedVersions, status.CopiedVersions})
	a.requireRefusal("found 2 versions to change", "import", "finish", bucketName)
}
