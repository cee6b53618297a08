package features_test

import (
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/checksum"
)

const enabledObjectLock = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>"

func listAttributeHeaders() []string {
	return []string{
		"Content-Type: video/quicktime", "Content-Encoding: gzip", "Content-Language: de", "Content-Disposition: attachment",
		"Cache-Control: no-store", "Expires: Thu, 01 Jan 2099 00:00:00 GMT", "X-Amz-Meta-Reel: 7", "X-Amz-Tagging: take=1&camera=b",
		"X-Amz-Object-Lock-Mode: COMPLIANCE", "X-Amz-Object-Lock-Retain-Until-Date: 2099-01-01T00:00:00Z", "X-Amz-Object-Lock-Legal-Hold: ON",
	}
}

func TestEveryAttributeSurvivesMoves(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.putVersion("clip/0", "null version")
	a.setVersioning("Enabled")
	a.requireSuccess("PUT", "?object-lock", enabledObjectLock)
	for algorithm := range checksum.All() {
		for index, size := range []int{0, 1000, 30 << 10, 100 << 10, 200 << 10, 300 << 10} {
			body := generateBody(index, size)
			header := checksum.GetHeader(algorithm) + ": " + base64.StdEncoding.EncodeToString(checksum.Compute(algorithm, []byte(body)))
			a.putVersion(fmt.Sprintf("clip/%d", 3*int(algorithm-1)+index%3), body, append(listAttributeHeaders(), header)...)
		}
	}
	for _, algorithm := range []string{"SHA256", "CRC64NVME"} {
		open := a.createUpload("master/"+algorithm, append(listAttributeHeaders(), "X-Amz-Checksum-Algorithm: "+algorithm)...)
		a.completeUpload(a.appendParts(open, generateBody(1, partBytes+1), generateBody(2, 77)))
	}
	a.putVersion("copy", "", "X-Amz-Copy-Source: /"+bucketName+"/clip/1")
	a.requireSuccess("DELETE", "clip/1", "")
	a.appendParts(a.createUpload("open"), "part")
	expected := a.captureReads()

	a.addPool()
	a.setRate(512 << 10)
	a.run = a.requireOperation(a.ConnectAdmin().StartRebalance(t.Context()))
	waitUntil(t, "the walk has moved a version", func() bool { return a.getRunStatus().MovedVersions > 0 })
	a.requireOperation(a.ConnectAdmin().StopRebalance(t.Context()))
	status := a.getRunStatus()
	require.Less(t, status.MovedVersions, status.TotalVersions)
	requireSameReads(t, expected, a.captureReads())

	a.beginDrain(1 << 20)
	requireSameReads(t, expected, a.captureReads())
	a.finishDrain()
	requireSameReads(t, expected, a.captureReads())
}

func TestTagsAndLocksChangedDuringMoveWin(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	a.requireSuccess("PUT", "?object-lock", enabledObjectLock)
	var targets []string
	for index := range 60 {
		targets = append(targets, a.putVersion(fmt.Sprint("clip", index), generateBody(index, 50<<10), "X-Amz-Tagging: take=old"))
	}
	a.beginDrain(stalledRate)
	for index, target := range targets {
		if index == len(targets)/3 {
			a.requireOperation(a.ConnectAdmin().StopDecommission(t.Context(), oldPool))
		} else if index == 2*len(targets)/3 {
			a.beginDrain(0)
		}
		a.requireSuccess("PUT", target+"&tagging", formatTagging("new"))
		if index%2 == 0 {
			a.requireSuccess("PUT", target+"&legal-hold", "<LegalHold><Status>ON</Status></LegalHold>")
		} else {
			a.requireSuccess("PUT", target+"&retention", "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>2099-01-01T00:00:00Z</RetainUntilDate></Retention>")
		}
		a.requireStatus(403, "DELETE", target, "")
	}
	a.finishDrain()
	for index, target := range targets {
		require.Contains(t, a.requireSuccess("GET", target+"&tagging", "").body, "<Value>new</Value>")
		a.requireStatus(403, "DELETE", target, "")
		a.requireBody(target, generateBody(index, 50<<10))
	}
}
