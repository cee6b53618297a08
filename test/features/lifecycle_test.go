package features_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMarkerAboveUnmovedVersionDoesNotExpire(t *testing.T) {
	t.Parallel()
	const keyCount = 30
	a := startVersionedArchive(t)
	for index := range keyCount {
		a.putVersion(fmt.Sprint("deleted/", index), generateBody(index, 50<<10))
	}
	a.beginDrain(stalledRate)
	for index := range keyCount {
		a.requireSuccess("DELETE", fmt.Sprint("deleted/", index), "")
		a.requireSuccess("DELETE", fmt.Sprint("lone/", index), "")
	}
	a.setLifecycleRule("", "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>")
	waitUntil(t, "the lone markers have expired", func() bool { return len(a.listVersions("lone/", 1000)) == 0 })
	require.Less(t, a.getRunStatus().MovedVersions, int64(keyCount))
	a.finishDrain()
	require.Len(t, a.listVersions("deleted/", 1000), 2*keyCount)
}

func TestExpiryDuringDrain(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t, shortDays)
	kept := a.putVersion("kept", "body")
	for index := range 40 {
		a.putVersion(fmt.Sprint("expired/", index/4), generateBody(index, 50<<10))
	}
	a.appendParts(a.createUpload("expired/upload"), "part")
	keptUpload := a.createUpload("kept")
	a.beginDrain(stalledRate)
	a.setLifecycleRule("expired/", "<Expiration><Days>1</Days></Expiration>"+
		"<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>"+
		"<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>")
	waitUntil(t, "versions and then markers have expired", func() bool { return slices.Equal(a.listTargets("", 1000), []string{kept}) })
	a.finishDrain()
	require.Equal(t, []string{kept}, a.listTargets("", 1000))
	require.Equal(t, []string{keptUpload.target}, a.listUploads())
}

func TestUploadsOfDeletedBucketAreFreed(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.appendParts(a.createUpload("abandoned"), generateBody(1, 1<<20))
	getUsedBytes := func() int64 {
		var pools []struct {
			UsedBytes int64 `json:"used_bytes"`
		}
		a.DecodeCLI(&pools, "pool", "list")
		return pools[0].UsedBytes
	}
	waitUntil(t, "the part is counted", func() bool { return getUsedBytes() >= 1<<20 })
	a.requireSuccess("DELETE", "", "")
	waitUntil(t, "the part is freed", func() bool { return getUsedBytes() < 1<<20 })
}

func TestCompletedUploadReportsTheExpirationOfATagRule(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.requireSuccess("PUT", "?lifecycle", "<LifecycleConfiguration><Rule><ID>proxies</ID><Status>Enabled</Status>"+
		"<Filter><Tag><Key>class</Key><Value>proxy</Value></Tag></Filter><Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>")
	open := a.appendParts(a.createUpload("clip", "X-Amz-Tagging: class=proxy"), "body")
	require.Contains(t, a.requireSuccess("POST", open.target, open.formatCompletion()).header.Get("X-Amz-Expiration"), "proxies")
}
