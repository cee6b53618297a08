// Package features_test checks on real processes that each S3 feature works before,
// during and after a move, and while a run is stopped half way.
package features_test

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/wait/waittest"
	"github.com/poolstore/poolstore/test/harness"
)

const (
	bucketName = "archive"
	oldPool    = "pool-1"
	partBytes  = 5 << 20
	// ssdDirectory is relative to the cluster's directory.
	ssdDirectory = "ssd"
	// With stalledRate, in bytes a second, a walk moves at most its first batch during a test.
	stalledRate = 1
)

func TestMain(m *testing.M) { harness.RunMain(m) }

// archive is a cluster with one bucket. Its embedded client talks to the newest node.
type archive struct {
	*harness.Cluster
	bucketClient
	t   *testing.T
	run clustermap.RunID
}

// startArchive starts one pool and creates an unversioned bucket.
func startArchive(t *testing.T, environment ...string) *archive {
	return newArchive(t, harness.StartCluster(t, 1, harness.SmallShape, environment...))
}

// startArchiveWithSSDs is startArchive with a catalog-dir for each node, below ssdDirectory.
func startArchiveWithSSDs(t *testing.T) *archive {
	directory := t.TempDir()
	config := devcluster.Config{Directory: directory, CatalogDirectory: filepath.Join(directory, ssdDirectory)}
	return newArchive(t, harness.StartConfiguredCluster(t, config, 1, harness.SmallShape))
}

func newArchive(t *testing.T, cluster *harness.Cluster) *archive {
	a := &archive{Cluster: cluster, t: t}
	a.bucketClient = a.connectNode(0)
	a.requireSuccess("PUT", "", "")
	return a
}

func startVersionedArchive(t *testing.T, environment ...string) *archive {
	a := startArchive(t, environment...)
	a.setVersioning("Enabled")
	return a
}

func (a *archive) connectNode(index int) bucketClient {
	return bucketClient{a.t, a.Nodes[index%len(a.Nodes)].GetURL() + "/" + bucketName, aws.Credentials{AccessKeyID: a.AccessKey, SecretAccessKey: a.SecretKey}}
}

func (a *archive) addPool() {
	_, err := a.AddPool(a.t.Context(), harness.SmallShape)
	require.NoError(a.t, err)
	a.bucketClient = a.connectNode(len(a.Nodes) - 1)
}

// setRate throttles the walk. Zero removes the limit.
func (a *archive) setRate(bytesPerSecond int64) {
	a.requireOperation(a.ConnectAdmin().SetThrottle(a.t.Context(), clustermap.Throttle{Unlimited: bytesPerSecond == 0, BytesPerSecond: bytesPerSecond}))
}

func (a *archive) requireOperation(operation control.Operation, err error) clustermap.RunID {
	a.t.Helper()
	require.NoError(a.t, err)
	return operation.RunID
}

// beginDrain starts to decommission the old pool, after adding another one if there is none.
func (a *archive) beginDrain(bytesPerSecond int64) {
	if len(a.Nodes) == harness.SmallShape.NodeCount {
		a.addPool()
	}
	a.setRate(bytesPerSecond)
	a.run = a.requireOperation(a.ConnectAdmin().StartDecommission(a.t.Context(), oldPool))
}

// finishRun removes the throttle and requires the run to complete.
func (a *archive) finishRun() admin.RunStatus {
	a.t.Helper()
	a.setRate(0)
	status, err := a.ConnectAdmin().WaitForRun(a.t.Context(), a.run, func(admin.RunStatus, error) {})
	require.NoError(a.t, err)
	require.Equal(a.t, control.RunCompleted, status.State, status.Message)
	return status
}

// finishDrain completes the decommission and kills the old pool's nodes.
func (a *archive) finishDrain() {
	a.t.Helper()
	require.True(a.t, a.finishRun().SafeToPowerOff)
	require.NoError(a.t, devcluster.KillNodes(a.GetPoolNodes(oldPool)...))
}

func (a *archive) getRunStatus() admin.RunStatus {
	status, err := a.ConnectAdmin().GetRun(a.t.Context(), control.RunQuery{ID: a.run})
	require.NoError(a.t, err)
	return status
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	waittest.WaitUntil(t, time.Minute, 50*time.Millisecond, description, func() error { return waittest.Check(condition()) })
}

// capturedRead is a request and the part of its answer that does not vary between requests.
type capturedRead struct {
	Method, Target string
	Headers        []string
	Status         int
	ReplyHeader    http.Header
	Body           string // an XML document, an error code or the MD5 of an object
}

func (c bucketClient) captureRead(method, target string, headers ...string) capturedRead {
	reply := c.sendRequest(method, target, "", append(headers, "X-Amz-Checksum-Mode: ENABLED")...)
	require.Contains(c.t, []int{2, 4}, reply.status/100, "%s %s: %d %s", method, target, reply.status, reply.body)
	for _, name := range []string{"Date", "X-Amz-Request-Id", "X-Amz-Id-2"} {
		reply.header.Del(name)
	}
	if reply.status >= 400 && reply.body != "" {
		var failure struct{ Code string }
		c.decodeXML(reply, &failure)
		reply.body = failure.Code
		reply.header.Del("Content-Length")
	} else if reply.header.Get("Content-Type") != "application/xml" {
		reply.body = fmt.Sprintf("MD5 %X", md5.Sum([]byte(reply.body)))
	}
	return capturedRead{method, target, headers, reply.status, reply.header, reply.body}
}

// captureReads returns the answer of every read API about every version and upload.
func (c bucketClient) captureReads() (transcript []capturedRead) {
	capture := func(method, target string, headers ...string) {
		transcript = append(transcript, c.captureRead(method, target, headers...))
	}
	for _, query := range []string{"", "?list-type=2", "?list-type=2&delimiter=%2F", "?versions", "?versions&delimiter=%2F", "?uploads"} {
		capture("GET", query)
	}
	for _, version := range c.listVersions("", 7) {
		for _, query := range []string{"", "&tagging", "&retention", "&legal-hold", "&partNumber=1", "&partNumber=2"} {
			capture("GET", version.getTarget()+query)
		}
		capture("GET", version.getTarget()+"&attributes", "X-Amz-Object-Attributes: ETag,Checksum,ObjectParts,StorageClass,ObjectSize")
		capture("GET", version.getTarget(), "Range: bytes=-100")
		capture("HEAD", version.getTarget())
		capture("HEAD", version.Key)
	}
	for _, target := range c.listUploads() {
		capture("GET", target)
	}
	return transcript
}

func (c bucketClient) listUploads() (targets []string) {
	var page struct {
		Uploads []struct {
			Key string
			ID  string `xml:"UploadId"`
		} `xml:"Upload"`
	}
	c.decodeXML(c.requireSuccess("GET", "?uploads", ""), &page)
	for _, open := range page.Uploads {
		targets = append(targets, open.Key+"?uploadId="+open.ID)
	}
	return targets
}

func requireSameReads[Read any](t *testing.T, expected, actual []Read) {
	t.Helper()
	for index := range min(len(expected), len(actual)) {
		require.Equal(t, expected[index], actual[index])
	}
	require.Equal(t, len(expected), len(actual), "number of answers")
}
