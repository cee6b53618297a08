package features_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/test/harness"
)

// readStoredUsage leaves out the traffic, which the nodes report periodically.
func readStoredUsage(t *testing.T, c *harness.Cluster, bucket ...string) (usage admin.Usage) {
	require.NoError(t, json.Unmarshal([]byte(c.MustRunCLI(append([]string{"bucket", "usage", "--json"}, bucket...)...)), &usage))
	usage.Traffic = nil
	return usage
}

func (a *archive) readUsage() admin.Usage { return readStoredUsage(a.t, a.Cluster, bucketName) }

func TestUsageIsTheSameAfterAQuietMove(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	a.addTier()
	for index := range 20 {
		a.putVersion(fmt.Sprint("cold/", index/2), generateBody(index, 300))
		a.putVersion(fmt.Sprint("hot/", index), generateBody(index, 100_000))
	}
	a.requireSuccess("DELETE", "hot/1", "")
	a.appendParts(a.createUpload("open"), generateBody(1, 777))
	a.setLifecycleRule("cold/", transitionAll)
	a.waitForTransitions("cold/")
	tiers := []admin.TierUsage{
		{Tier: "STANDARD", UsageCounts: admin.UsageCounts{Versions: 21, Markers: 1, Bytes: 2_000_000}},
		{Tier: tierName, UsageCounts: admin.UsageCounts{Versions: 20, Bytes: 6000}},
	}
	expected := admin.Usage{IsExact: true, Tiers: tiers, Buckets: []admin.BucketUsage{{
		Bucket: bucketName, UsageCounts: admin.UsageCounts{Versions: 41, Markers: 1, Bytes: 2_006_000}, UploadBytes: 777, Tiers: tiers,
	}}}
	require.Equal(t, expected, a.readUsage())

	a.beginDrain(1)
	a.finishDrain()
	require.Equal(t, expected, a.readUsage())
	require.Regexp(t, tierName+`\s+20\s+0\s+5.9 KiB`, a.MustRunCLI("bucket", "usage"))
	require.Contains(t, a.RunCLI("bucket", "usage", "absent").Stderr, "does not exist")
}

func TestOperatorFindsALostRemoteObjectAndATierOutage(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	remote := a.addTier()
	a.putVersion("cold/master", "body")
	a.setLifecycleRule("cold/", transitionAll)
	a.waitForTransitions("cold/")

	other := startArchive(t)
	moved := harness.RunCLI(t, append(a.GetCLIEnvironment(), "POOLSTORE_TIER_SECRET_KEY="+other.SecretKey),
		"tier", "add", tierName, "--url", other.Nodes[0].GetURL(), "--bucket", bucketName, "--access-key", other.AccessKey)
	require.Contains(t, moved.Stderr, "copy the objects there first")
	moved = harness.RunCLI(t, append(a.GetCLIEnvironment(), "POOLSTORE_TIER_SECRET_KEY="+remote.SecretKey),
		"tier", "add", tierName, "--url", strings.Replace(remote.url, "127.0.0.1", "localhost", 1),
		"--bucket", bucketName, "--access-key", remote.AccessKey)
	require.Zero(t, moved.ExitCode, moved.Stderr)

	remote.isDown.Store(true)
	a.requireStatus(503, "GET", "cold/master", "")
	waitUntil(t, "status names the tier", func() bool { return strings.Contains(a.RunCLI("status").Stdout, "tier "+tierName) })
	remote.isDown.Store(false)
	waitUntil(t, "status omits the tier", func() bool { return !strings.Contains(a.RunCLI("status").Stdout, "tier "+tierName) })

	remote.requireSuccess("DELETE", remote.listVersions("", 1)[0].Key, "")
	a.requireStatus(403, "GET", "cold/master", "")
	a.MustRunCLI("scrub", "start")
	waitUntil(t, "the version is named", func() bool { return strings.Contains(a.MustRunCLI("tier", "lost"), "cold/master") })
	waitUntil(t, "status reports the loss", func() bool { return strings.Contains(a.RunCLI("status").Stdout, "tier lost") })
}

func TestLostNullVersionIsNamedByItsListedID(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	remote := a.addTier()
	a.requireSuccess("PUT", "cold/master", "body")
	a.setLifecycleRule("cold/", transitionAll)
	a.waitForTransitions("cold/")
	remote.requireSuccess("DELETE", remote.listVersions("", 1)[0].Key, "")
	a.MustRunCLI("scrub", "start")
	var lost []admin.LostVersion
	waitUntil(t, "the version is named", func() bool { a.DecodeCLI(&lost, "tier", "lost"); return len(lost) > 0 })
	require.Equal(t, "null", lost[0].VersionID)
}

// requireUsageOfListing compares the counters with a listing of the bucket.
func (a *archive) requireUsageOfListing() {
	var versionCount, byteCount int64
	for _, version := range a.listVersions("", 1000) {
		versionCount, byteCount = versionCount+1, byteCount+version.Size
	}
	usage := a.readUsage()
	require.True(a.t, usage.IsExact)
	require.Equal(a.t, []int64{versionCount, byteCount}, []int64{usage.Buckets[0].Versions, usage.Buckets[0].Bytes})
}
