package features_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/tier"
	"github.com/poolstore/poolstore/test/harness"
)

const (
	tierName      = "COLD"
	transitionAll = "<Transition><Days>0</Days><StorageClass>COLD</StorageClass></Transition>" +
		"<NoncurrentVersionTransition><NoncurrentDays>0</NoncurrentDays><StorageClass>COLD</StorageClass></NoncurrentVersionTransition>"
	shortDays = "POOLSTORE_LIFECYCLE_DAY=2s"
)

// remoteTier is a second cluster behind a proxy that can fail requests, and counts those that are not health probes.
type remoteTier struct {
	*archive
	url          string
	requestCount atomic.Int64
	isDown       atomic.Bool
}

func (a *archive) addTier() *remoteTier { return a.addNamedTier(tierName) }

func (a *archive) addNamedTier(name string) *remoteTier {
	remote := a.startRemoteStore()
	result := a.runTierAdd(name, remote)
	require.Zero(a.t, result.ExitCode, result.Stderr)
	return remote
}

func (a *archive) runTierAdd(name string, remote *remoteTier) harness.Result {
	return harness.RunCLI(a.t, append(a.GetCLIEnvironment(), "POOLSTORE_TIER_SECRET_KEY="+remote.SecretKey),
		"tier", "add", name, "--url", remote.url, "--bucket", bucketName, "--access-key", remote.AccessKey)
}

func (a *archive) startRemoteStore() *remoteTier {
	remote := &remoteTier{archive: startArchive(a.t)}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: remote.Nodes[0].Endpoint})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/"+tier.ProbeObjectName) {
			remote.requestCount.Add(1)
		}
		if remote.isDown.Load() {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(writer, request)
	}))
	a.t.Cleanup(server.Close)
	remote.url = server.URL
	return remote
}

func (a *archive) waitForTransitions(prefix string) {
	a.t.Helper()
	waitUntil(a.t, "all versions are tiered", func() bool {
		return !slices.ContainsFunc(a.listVersions(prefix, 1000), func(version listedVersion) bool { return version.StorageClass == "STANDARD" })
	})
}

func (a *archive) restoreVersion(target string, days int) {
	a.t.Helper()
	a.requireStatus(202, "POST", target+"&restore", formatRestore(days))
	waitUntil(a.t, "the restore has finished", func() bool {
		return strings.HasPrefix(a.requireSuccess("HEAD", target, "").header.Get("X-Amz-Restore"), `ongoing-request="false"`)
	})
}

func formatRestore(days int) string {
	return fmt.Sprintf("<RestoreRequest><Days>%d</Days></RestoreRequest>", days)
}

func (r *remoteTier) waitForObjectCount(expected int) {
	r.t.Helper()
	waitUntil(r.t, fmt.Sprintf("the tier has %d objects", expected), func() bool { return len(r.listVersions("", 1000)) == expected })
}

func TestMoveSendsNoRequestToTier(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	remote := a.addTier()
	for index := range 20 {
		a.putVersion(fmt.Sprint("cold/", index/2), generateBody(index, index*5000), "X-Amz-Tagging: take=1", "Content-Encoding: gzip")
		a.putVersion(fmt.Sprint("hot/", index), generateBody(index, 1000))
	}
	master := generateBody(1, partBytes+1000)
	a.completeUpload(a.appendParts(a.createUpload("cold/master"), master[:partBytes], master[partBytes:]))
	a.setLifecycleRule("cold/", transitionAll)
	a.waitForTransitions("cold/")
	remote.waitForObjectCount(21)
	expected, requestCount := a.captureReads(), remote.requestCount.Load()

	remote.isDown.Store(true)
	a.beginDrain(0)
	a.finishDrain()
	require.Equal(t, requestCount, remote.requestCount.Load())
	require.EqualValues(t, 20*1000, a.getRunStatus().MovedBytes, "tiered bodies are freed locally")
	a.requireStatus(503, "GET", "cold/master", "")

	remote.isDown.Store(false)
	requireSameReads(t, expected, a.captureReads())
	a.requireBody("cold/master", master)
	a.requireBody("cold/master?partNumber=2", master[partBytes:])
}

func TestCopyMayNameTheTierOfItsSource(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.addTier()
	a.putVersion("cold/key", "body")
	a.putVersion("hot/key", "body")
	a.setLifecycleRule("cold/", transitionAll)
	a.waitForTransitions("cold/")
	const fromCold, fromHot = "X-Amz-Copy-Source: " + bucketName + "/cold/key", "X-Amz-Copy-Source: " + bucketName + "/hot/key"
	a.requireStatus(400, "PUT", "copy", "", fromHot, "X-Amz-Storage-Class: COLD")
	a.requireStatus(400, "PUT", "copy", "", fromCold, "X-Amz-Storage-Class: WARM")
	a.requireStatus(400, "PUT", "cold/key", "", fromCold, "X-Amz-Storage-Class: COLD") // asks for no change
	a.requireSuccess("PUT", "copy", "", fromCold, "X-Amz-Storage-Class: COLD")
	a.requireBody("copy", "body")
	require.Equal(t, "STANDARD", a.listVersions("copy", 1)[0].StorageClass)
}

func TestPendingRemoteDeletesOutlivePoolAndBucket(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	remote := a.addTier()
	remote.setVersioning("Enabled")
	for index := range 20 {
		a.putVersion(fmt.Sprint("cold/", index), "body")
	}
	a.setLifecycleRule("cold/", transitionAll)
	a.waitForTransitions("cold/")
	a.requireSuccess("DELETE", "?lifecycle", "")

	remote.isDown.Store(true)
	for index := range 20 {
		if index%2 == 0 {
			a.putVersion(fmt.Sprint("cold/", index), "overwritten")
		}
		a.requireSuccess("DELETE", fmt.Sprint("cold/", index), "")
	}
	a.requireSuccess("DELETE", "", "")
	a.beginDrain(0)
	a.finishDrain()
	require.Contains(t, a.RunCLI("tier", "remove", tierName).Stderr, "pending")

	remote.isDown.Store(false)
	remote.waitForObjectCount(0)
	require.NotContains(t, a.MustRunCLI("tier", "list", "--json"), remote.SecretKey)
	waitUntil(t, "the tier can be removed", func() bool { return a.RunCLI("tier", "remove", tierName).ExitCode == 0 })
	for _, node := range a.Nodes {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		require.NotContains(t, string(log), remote.SecretKey)
	}
}

func TestTransitionAndRestoreDuringDrain(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t, shortDays)
	remote := a.addTier()
	sizes, targets := []int{0, 1000, 1000, 200 << 10, 200 << 10, 9 << 20}, []string{}
	for index, size := range sizes {
		targets = append(targets, a.putVersion(fmt.Sprintf("cold/%d/clip%d", index%2, index), generateBody(index, size)))
	}
	for parity := range 2 { // before the drain, then during it
		prefix := fmt.Sprintf("cold/%d/", parity)
		a.setLifecycleRule(prefix, transitionAll)
		a.waitForTransitions(prefix)
		for _, target := range a.listTargets(prefix, 1000) {
			a.restoreVersion(target, 1000)
		}
		if parity == 0 {
			a.beginDrain(stalledRate)
		}
	}
	a.finishDrain()
	remote.waitForObjectCount(len(sizes))

	remote.isDown.Store(true)
	for index, target := range targets {
		a.requireBody(target, generateBody(index, sizes[index]))
	}
	remote.isDown.Store(false)
	a.requireStatus(200, "POST", targets[1]+"&restore", formatRestore(1))
	waitUntil(t, "the restored copy has expired", func() bool { return a.requireSuccess("HEAD", targets[1], "").header.Get("X-Amz-Restore") == "" })
	requestCount := remote.requestCount.Load()
	a.requireBody(targets[1], generateBody(1, sizes[1]))
	require.Greater(t, remote.requestCount.Load(), requestCount)
}

func TestFailedTransitionKeepsBodyAndIsRetried(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	remote := a.addTier()
	target, requestCount := a.putVersion("cold/clip", "body"), remote.requestCount.Load()
	remote.isDown.Store(true)
	a.setLifecycleRule("cold/", transitionAll)
	waitUntil(t, "an upload and its cleanup have failed", func() bool { return remote.requestCount.Load() > requestCount+1 })
	a.requireBody(target, "body")
	a.requireStatus(403, "POST", target+"&restore", formatRestore(1))

	remote.isDown.Store(false)
	a.waitForTransitions("cold/")
	a.putVersion("cold/later", "later")
	a.MustRunCLI("lifecycle", "scan")
	a.waitForTransitions("cold/")
	remote.waitForObjectCount(2)
	a.requireBody(target, "body")
}

func TestVersionsTransitionToASecondTierDuringDrain(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t, shortDays)
	warm, cold := a.addNamedTier("WARM"), a.addTier()
	var targets []string
	for index := range 10 {
		targets = append(targets, a.putVersion(fmt.Sprint("clip", index), generateBody(index, index*50000)))
	}
	const toWarm = "<Transition><Days>0</Days><StorageClass>WARM</StorageClass></Transition>"
	a.setLifecycleRule("clip", toWarm)
	a.waitForTransitions("clip")
	a.restoreVersion(targets[1], 1000)

	a.beginDrain(stalledRate)
	a.setLifecycleRule("clip", toWarm+"<Transition><Days>1</Days><StorageClass>COLD</StorageClass></Transition>")
	for _, target := range targets {
		waitUntil(t, "the version is in the second tier", func() bool {
			return a.requireSuccess("HEAD", target, "").header.Get("X-Amz-Storage-Class") == tierName
		})
	}
	a.finishDrain()
	warm.waitForObjectCount(0)
	cold.waitForObjectCount(len(targets))
	for index, target := range targets {
		a.requireBody(target, generateBody(index, index*50000))
		require.Equal(t, tierName, a.requireSuccess("HEAD", target, "").header.Get("X-Amz-Storage-Class"))
	}
	cold.isDown.Store(true)
	a.requireBody(targets[1], generateBody(1, 50000))
}

func TestTierAddRefusesABucketOfTheSameCluster(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: a.Nodes[0].Endpoint}))
	defer proxy.Close()
	result := harness.RunCLI(t, append(a.GetCLIEnvironment(), "POOLSTORE_TIER_SECRET_KEY="+a.SecretKey),
		"tier", "add", tierName, "--url", proxy.URL, "--bucket", bucketName, "--access-key", a.AccessKey)
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "of this cluster")
	result = harness.RunCLI(t, append(a.GetCLIEnvironment(), "POOLSTORE_TIER_SECRET_KEY="+a.SecretKey),
		"tier", "add", tierName, "--url", proxy.URL+"/"+bucketName, "--bucket", "cold", "--access-key", a.AccessKey)
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "must not hold the bucket's name")
	a.addTier() // another cluster's bucket with the same name
}
