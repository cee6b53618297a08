//go:build clients

package features_test

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/record"
)

// startMinIO runs the minio on PATH, with compression of *.txt and a key for encryption. It returns a client of a
// new bucket. Several drives form erasure sets of 4.
func startMinIO(t *testing.T, driveCount int) (endpoint string, client bucketClient, drives []string) {
	directory, environment := t.TempDir(), os.Environ()
	for index := range driveCount {
		drives = append(drives, filepath.Join(directory, fmt.Sprint("drive", index+1)))
	}
	drivePattern := drives[0]
	if driveCount > 1 {
		drivePattern = filepath.Join(directory, fmt.Sprintf("drive{1...%d}", driveCount))
		environment = append(environment, "MINIO_ERASURE_SET_DRIVE_COUNT=4")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	credentials := aws.Credentials{AccessKeyID: "source-user", SecretAccessKey: "source-secret"}
	command := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--address", listener.Addr().String(), drivePattern)
	command.Env = append(environment, "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CI_CD=1",
		"MINIO_ROOT_USER="+credentials.AccessKeyID, "MINIO_ROOT_PASSWORD="+credentials.SecretAccessKey,
		"MINIO_COMPRESSION_ENABLE=on", "MINIO_COMPRESSION_EXTENSIONS=.txt", "MINIO_COMPRESSION_MIME_TYPES=text/plain",
		"MINIO_KMS_SECRET_KEY=key:"+base64.StdEncoding.EncodeToString([]byte(generateBody(1, 32))))
	require.NoError(t, command.Start())
	t.Cleanup(func() { require.ErrorContains(t, command.Wait(), "killed") })
	endpoint = "http://" + listener.Addr().String()
	client = bucketClient{t, endpoint + "/" + bucketName, credentials}
	waitUntil(t, "MinIO serves", func() bool {
		return client.sendRequest("PUT", "", "", "X-Amz-Bucket-Object-Lock-Enabled: true").status == 200
	})
	return endpoint, client, drives
}

func formatSHA256(body string) string {
	digest := sha256.Sum256([]byte(body))
	return base64.StdEncoding.EncodeToString(digest[:])
}

// uploadNumberedParts stores a multipart version with SHA256 checksums. The last part is short.
func (c bucketClient) uploadNumberedParts(key string, numbers []int, headers ...string) {
	open := c.createUpload(key, append(headers, "X-Amz-Checksum-Algorithm: SHA256")...)
	var document strings.Builder
	for index, number := range numbers {
		body := generateCompressibleBody(number, partBytes)
		if index == len(numbers)-1 {
			body = "last part"
		}
		reply := c.requireSuccess("PUT", fmt.Sprint(open.target, "&partNumber=", number), body,
			"X-Amz-Checksum-Sha256: "+formatSHA256(body))
		fmt.Fprintf(&document,
			"<Part><PartNumber>%d</PartNumber><ETag>%s</ETag><ChecksumSHA256>%s</ChecksumSHA256></Part>",
			number, reply.header.Get("ETag"), formatSHA256(body))
	}
	c.requireSuccess("POST", open.target, "<CompleteMultipartUpload>"+document.String()+"</CompleteMultipartUpload>")
}

func (c bucketClient) storeMinIOVersions() {
	const kms, sse = "X-Amz-Server-Side-Encryption: aws:kms", "X-Amz-Server-Side-Encryption: AES256"
	c.putVersion("directory/", "")
	for _, key := range []string{"a b+c", "ä/ö?&=#%", "tab\tand<xml>", "a.b", "a/b", "a-b"} {
		c.putVersion(string(auth.AppendEscapedPath(nil, key)), key, "X-Amz-Tagging: a=b%20c")
	}
	for index, size := range []int{0, 1000, 100 << 10, 9 << 20} {
		c.putVersion("clip", generateBody(index, size),
			"X-Amz-Checksum-Sha256: "+formatSHA256(generateBody(index, size)))
		c.requireSuccess("DELETE", "clip", "")
	}
	target := c.putVersion("lone-marker", "body")
	c.requireSuccess("DELETE", "lone-marker", "")
	c.requireSuccess("DELETE", target, "")
	c.putVersion("locked", "body", listAttributeHeaders()...)
	c.putVersion("compressed.txt", generateCompressibleBody(1, 1<<20))
	c.putVersion("encrypted", "body", sse)
	c.putVersion("encrypted", "body", kms)
	c.uploadNumberedParts("gaps", []int{2, 5, 9})
	c.uploadNumberedParts("gaps.txt", []int{3, 7, 8, 20})
	c.uploadNumberedParts("parts-encrypted", []int{1, 2}, sse)
	for _, key := range []string{"parts", "parts.txt"} {
		c.completeUpload(c.appendParts(c.createUpload(key), generateCompressibleBody(1, partBytes+5),
			generateBody(2, partBytes), "end"))
	}
	for index := range 1500 {
		c.putVersion(fmt.Sprintf("live/%d/%d", index%9, index%700), generateBody(index, 2000))
	}
}

// changeAtRandom writes, deletes, tags and locks versions until stop is set.
func (c bucketClient) changeAtRandom(seed uint64, stop *atomic.Bool) {
	random := rand.New(rand.NewPCG(seed, 0))
	var targets []string
	for !stop.Load() {
		key := fmt.Sprintf("live/%d/%d", random.IntN(9), random.IntN(60))
		reply := c.sendRequest([]string{"PUT", "PUT", "DELETE"}[random.IntN(3)], key, "")
		assert.Equal(c.t, 2, reply.status/100, reply.body)
		if id := reply.getVersionID(); id != "" {
			targets = append(targets, key+"?versionId="+id)
		}
		if len(targets) > 0 {
			// These fail for markers, and for versions that are deleted or held.
			target := targets[random.IntN(len(targets))]
			switch random.IntN(4) {
			case 0, 1:
				c.sendRequest("DELETE", target, "")
			case 2:
				c.sendRequest("PUT", target+"&tagging", formatTagging(fmt.Sprint(random.Int())))
			case 3:
				c.sendRequest("PUT", target+"&legal-hold",
					"<LegalHold><Status>"+[]string{"ON", "OFF"}[random.IntN(2)]+"</Status></LegalHold>")
			}
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// describeStore returns one line for each version, with all that both stores must answer alike.
func (c bucketClient) describeStore() (lines []string) {
	for markers := ""; ; {
		var page struct {
			IsTruncated   bool
			NextKeyMarker string
			NextVersionID string `xml:"NextVersionIdMarker"`
			Elements      []struct {
				XMLName      xml.Name
				Key          string
				ID           string `xml:"VersionId"`
				IsLatest     bool
				LastModified time.Time
				ETag         string
				Size         int64
			} `xml:",any"`
		}
		require.NoError(c.t, xml.Unmarshal([]byte(c.requireSuccess("GET", "?versions"+markers, "").body), &page))
		for _, version := range page.Elements {
			line := fmt.Sprintf("%s %q %s %v %d", version.XMLName.Local, version.Key, version.ID, version.IsLatest,
				version.LastModified.UnixMilli())
			if version.XMLName.Local == "Version" {
				line += fmt.Sprint(" ", version.ETag, version.Size,
					c.describeVersion(string(auth.AppendEscapedPath(nil, version.Key))+"?versionId="+version.ID))
			}
			if version.Key != "" {
				lines = append(lines, line)
			}
		}
		if !page.IsTruncated {
			return lines
		}
		markers = "&key-marker=" + url.QueryEscape(page.NextKeyMarker) + "&version-id-marker=" + page.NextVersionID
	}
}

func (c bucketClient) describeVersion(target string) string {
	reply, compared := c.requireSuccess("GET", target, "", "X-Amz-Checksum-Mode: ENABLED"), http.Header{}
	for name, values := range reply.header {
		switch {
		case name == "X-Amz-Object-Lock-Retain-Until-Date":
			retainUntil, err := time.Parse(time.RFC3339, values[0])
			require.NoError(c.t, err)
			compared.Set(name, fmt.Sprint(retainUntil.UnixMilli()))
		case record.IsStoredHeader(name), strings.HasPrefix(name, "X-Amz-Object-Lock"),
			name == "Etag", name == "Last-Modified", name == "X-Amz-Checksum-Sha256":
			compared[name] = values
		}
	}
	var details struct {
		Tags  []struct{ Key, Value string } `xml:"TagSet>Tag"`
		Parts []struct {
			ChecksumSHA256 string
		} `xml:"ObjectParts>Part"`
	}
	if reply.header.Get("X-Amz-Tagging-Count") != "" {
		c.decodeXML(c.requireSuccess("GET", target+"&tagging", ""), &details)
		slices.SortFunc(details.Tags,
			func(a, b struct{ Key, Value string }) int { return strings.Compare(a.Key, b.Key) })
	}
	if strings.Contains(reply.header.Get("ETag"), "-") {
		c.decodeXML(c.requireSuccess("GET", target+"&attributes", "", "X-Amz-Object-Attributes: ObjectParts"), &details)
		compared.Set("First-Part", c.requireSuccess("HEAD", target+"&partNumber=1", "").header.Get("Content-Range"))
	}
	return fmt.Sprintf(" %x %v %v", md5.Sum([]byte(reply.body)), compared, details)
}

func TestImportFromLiveMinIO(t *testing.T) {
	endpoint, source, drives := startMinIO(t, 1)
	source.storeMinIOVersions()
	a := startImportTarget(t, endpoint, source.credentials)
	var stop atomic.Bool
	var clients sync.WaitGroup
	stopClients := func() { stop.Store(true); clients.Wait() }
	defer stopClients()
	for seed := range uint64(4) {
		clients.Go(func() { source.changeAtRandom(seed, &stop) })
	}

	a.setRate(1 << 20)
	a.requireRefusal("--accept-plaintext", a.listStartArguments()...)
	a.MustRunCLI(a.listStartArguments("--accept-plaintext")...)
	for _, node := range a.Nodes {
		time.Sleep(time.Second)
		a.waitUntilStoppable(node)
		require.NoError(t, node.Kill())
		require.NoError(t, a.StartNodes(t.Context(), node))
	}
	require.True(t, new(a.getImport()).IsActive() || a.getImport().Pass == 0, "the kills came after the pass")
	a.setRate(0)
	a.MustRunCLI("import", "status", bucketName, "--wait")
	for range 3 {
		require.Positive(t, a.runPass().ChangedVersions)
	}

	// A version of "parent" hides "parent/child" from the listing.
	hidden := source.putVersion("parent/child", "hidden")
	source.putVersion("parent", "body")
	stopClients()
	a.runPass(a.scanDrives(drives)...)
	a.finishImport("--accept-unchecked") // the ETag of the SSE-KMS version is no MD5
	status := a.getImport()
	require.Equal(t, []int64{1, 0, 1},
		[]int64{status.UncheckedVersions, status.PartlessVersions, status.UnlistedVersions})

	a.beginDrain(0)
	a.finishDrain()
	require.Equal(t, source.describeVersion(hidden), a.describeVersion(hidden))
	a.requireSuccess("DELETE", hidden, "")
	expected := source.describeStore()
	require.Contains(t, strings.Join(expected, "\n"), "X-Amz-Object-Lock-Mode:[COMPLIANCE]")
	requireSameReads(t, expected, a.describeStore())
}

// A bucket with Object Lock has no null versions, other than its directories.
func TestImportOfNullVersionsFromMinIO(t *testing.T) {
	endpoint, source, _ := startMinIO(t, 1)
	source.url = endpoint + "/unlocked"
	source.requireSuccess("PUT", "", "")
	a := startImportTarget(t, endpoint, source.credentials)
	keys := []string{"replaced", "marked", "deleted", "kept", "directory/"}
	for _, change := range []func(){
		func() {
			for _, key := range keys {
				source.putVersion(key, "")
			}
		},
		func() {
			source.putVersion("replaced", "", "X-Amz-Meta-Take: 2")
			source.requireSuccess("DELETE", "directory/", "")
		},
		func() {
			source.setVersioning("Enabled")
			for _, key := range keys[:4] {
				source.putVersion(key, "above the null version")
				source.requireSuccess("DELETE", key, "")
			}
		},
		func() {
			source.setVersioning("Suspended")
			source.putVersion("replaced", "new null version")
			source.requireSuccess("DELETE", "marked", "")
			source.requireSuccess("DELETE", "deleted?versionId=null", "")
		},
		func() { source.requireSuccess("DELETE", "marked?versionId=null", "") },
	} {
		change()
		require.Positive(t, a.runPass("--source-bucket", "unlocked").ChangedVersions)
		requireSameReads(t, source.describeStore(), a.describeStore())
	}
	a.finishImport("--accept-unlisted-keys")
	require.Contains(t, a.requireSuccess("GET", "?versioning", "").body, "Suspended")
}
