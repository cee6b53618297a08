package main

import (
	"context"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/csv"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	lockedImport  = "import-locked"
	hiddenImport  = "import-versioned" // the bucket with hidden keys
	hiddenPrefix  = "hidden/parent"    // MinIO lists no key under hiddenPrefix + "/" while this key exists
	sourceWorkers = 16
)

// importBuckets gives each source bucket's versioning state in the stages of fillSource. The last one lasts.
var importBuckets = map[string][]string{
	hiddenImport:         {versioningOff, versioningEnabled, versioningSuspended, versioningEnabled},
	"import-suspended":   {versioningOff, versioningEnabled, versioningEnabled, versioningSuspended},
	"import-unversioned": {versioningOff, versioningOff, versioningOff, versioningOff},
	lockedImport:         {versioningEnabled, versioningEnabled, versioningEnabled, versioningEnabled},
}

var unusualKeys = []string{
	"a b", "a+b", "a%20b", "100%", "q?x=1&y", "hash#", "<xml>&amp;", `quote"'`, "comma,;:=@$", "tab\tkey", "line\nfeed", "return\rkey", "control\x01key",
	" leading", "trailing ", "é", "e\u0301", "日本語/動画", "😀", "\uffee", "~", "!", "null", "UPPER", "upper", "directory/", "directory/file",
	"sort/a-b", "sort/a.b", "sort/a/b", "sort/a0", "star*", "[bracket]", strings.Repeat(strings.Repeat("k", 199)+"/", 4) + "long",
}

var crc64NVMETable = crc64.MakeTable(0x9a6c9329ac4bc9b5)

var checksumAlgorithms = map[string]func() hash.Hash{
	"CRC32":     func() hash.Hash { return crc32.NewIEEE() },
	"CRC32C":    func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	"CRC64NVME": func() hash.Hash { return crc64.New(crc64NVMETable) },
	"SHA1":      sha1.New,
	"SHA256":    sha256.New,
}

func computeChecksum(algorithm string, body []byte) string {
	digest := checksumAlgorithms[algorithm]()
	digest.Write(body)
	return base64.StdEncoding.EncodeToString(digest.Sum(nil))
}

func chooseOne[T any](values ...T) T { return values[rand.IntN(len(values))] }

// importSource writes every kind of version to the store that is imported. Nothing is recorded:
// the store itself is the reference of compareStores.
type importSource struct {
	*client
	keyCount int
}

func (s importSource) chooseKey() string {
	if rand.IntN(8) == 0 {
		return chooseOne(unusualKeys...)
	}
	index := int(rand.Float64() * rand.Float64() * float64(s.keyCount))
	return fmt.Sprintf("%02d/%d.mov", index%37, index)
}

// fill creates the buckets, makes changeCount changes in each, and writes the names of the hidden versions to keysPath.
func (s importSource) fill(changeCount int, keysPath string) error {
	if err := s.createLockedBucket(lockedImport); err != nil {
		return err
	}
	var group errgroup.Group
	for bucket, stages := range importBuckets {
		group.Go(func() error {
			for _, versioning := range stages {
				if err := s.configureBucket(bucket, versioning); err != nil {
					return err
				}
				var stage errgroup.Group
				stage.SetLimit(sourceWorkers / len(importBuckets))
				for range changeCount / len(stages) {
					stage.Go(func() error { return s.changeKey(bucket, s.chooseKey()) })
				}
				if err := stage.Wait(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for range 1100 { // a history longer than a page
		if _, err := s.putVersion(hiddenImport, "long-history", rand.Int64N(100)); err != nil {
			return err
		}
	}
	return s.writeHiddenKeys(keysPath)
}

func (s importSource) writeHiddenKeys(keysPath string) error {
	var rows [][]string
	for _, key := range []string{"/child", "/child", "/child", "/deep/a,b"} {
		id, err := s.putVersion(hiddenImport, hiddenPrefix+key, 1000)
		if err != nil {
			return err
		}
		rows = slices.Insert(rows, 0, []string{hiddenPrefix + key, id})
	}
	if _, err := s.putVersion(hiddenImport, hiddenPrefix, 10); err != nil {
		return err
	}
	file, err := os.Create(keysPath)
	if err != nil {
		return err
	}
	return errors.Join(csv.NewWriter(file).WriteAll(rows), file.Close())
}

// changeContinuously makes about 25 changes a second in each bucket until ctx ends.
func (s importSource) changeContinuously(ctx context.Context) error {
	var group errgroup.Group
	for bucket := range importBuckets {
		group.Go(func() error {
			for ; ctx.Err() == nil; time.Sleep(30 * time.Millisecond) {
				// A retention of 5 s can end while the source is paused. The source then refuses that write.
				err := s.changeKey(bucket, s.chooseKey())
				if err != nil && !strings.Contains(err.Error(), "the retain until date must be in the future") {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// changeKey adds a version or a marker, or changes or deletes a random version. The store may refuse the latter, as for a lock.
func (s importSource) changeKey(bucket, key string) (err error) {
	switch draw := rand.IntN(1000); {
	case strings.HasSuffix(key, "/") && draw < 600:
		_, err = s.requireSuccess(request{method: http.MethodPut, path: bucket + "/" + key})
	case draw < 4 && !strings.HasSuffix(key, "/"):
		err = s.putMultipart(bucket, key)
	case draw < 600:
		_, err = s.putVersion(bucket, key, chooseOne(0, 1, chooseSize(1), chooseSize(1), chooseSize(1), chooseSize(1)))
	case draw < 700:
		_, err = s.exchange(request{method: http.MethodDelete, path: bucket + "/" + key})
	default:
		var versions []listedVersion
		versions, err = s.listVersions(bucket, key, 1000)
		if len(versions) > 0 {
			v := chooseOne(versions...)
			_, err = s.exchange(buildRandomChange(bucket, v))
		}
	}
	return err
}

// buildRandomChange returns a request that deletes v, or changes its tags or locks.
func buildRandomChange(bucket string, v listedVersion) request {
	path, draw := bucket+"/"+v.Key, rand.IntN(10)
	switch {
	case v.isMarker() || draw < 3:
		return buildVersionRequest(http.MethodDelete, path, v.VersionID, "", "")
	case draw == 3:
		return buildVersionRequest(http.MethodDelete, path, v.VersionID, "tagging", "")
	case draw < 6 || bucket != lockedImport:
		return buildVersionRequest(http.MethodPut, path, v.VersionID, "tagging", formatTagging(fmt.Sprint("a b+c=", rand.Int())))
	case draw < 8:
		return buildVersionRequest(http.MethodPut, path, v.VersionID, "legal-hold", formatLegalHold(rand.IntN(2) == 0))
	}
	// Later than any earlier retention, so it is an extension.
	return buildVersionRequest(http.MethodPut, path, v.VersionID, "retention", formatRetention("COMPLIANCE", time.Now().Add(72*time.Hour)))
}

// chooseHeaders returns a random subset of the headers that a version can store.
func chooseHeaders(bucket string) http.Header {
	header := http.Header{}
	candidates := map[string]string{
		"Content-Type": chooseOne("video/mp4", "text/plain; charset=utf-8"), "Cache-Control": "max-age=5, private",
		"Content-Disposition": `attachment; filename="a b.mov"`, "Content-Encoding": chooseOne("gzip", "br"), "Content-Language": "de-CH",
		"Expires": "Wed, 21 Oct 2037 07:28:00 GMT", "X-Amz-Meta-Camera": fmt.Sprint("unit ", rand.Int()), "X-Amz-Meta-Under_score": `<a&b>"=?`,
		"X-Amz-Meta-Large": strings.Repeat("m", 900), "X-Amz-Tagging": chooseOne("a=1&b=", "project=a%20b%2Bc&x%2Fy=z%3A1", "k=v"),
	}
	for name, value := range candidates {
		if rand.IntN(3) == 0 {
			header.Set(name, value)
		}
	}
	if bucket == lockedImport && rand.IntN(2) == 0 {
		header.Set("X-Amz-Object-Lock-Mode", chooseOne("GOVERNANCE", "COMPLIANCE"))
		header.Set("X-Amz-Object-Lock-Retain-Until-Date", time.Now().Add(chooseOne(5*time.Second, 48*time.Hour)).UTC().Format(time.RFC3339))
	}
	if bucket == lockedImport && rand.IntN(3) == 0 {
		header.Set("X-Amz-Object-Lock-Legal-Hold", chooseOne("ON", "OFF"))
	}
	return header
}

func chooseAlgorithm() string { return chooseOne("", "", "CRC32", "CRC32C", "SHA1", "SHA256") }

func (s importSource) putVersion(bucket, key string, size int64) (versionID string, err error) {
	r := request{method: http.MethodPut, path: bucket + "/" + key, header: chooseHeaders(bucket), body: generateBody(rand.Uint64(), size)}
	r.header["Content-Md5"] = buildMD5Header(r.body)["Content-Md5"]
	if algorithm := chooseAlgorithm(); algorithm != "" {
		r.header.Set("X-Amz-Checksum-"+algorithm, computeChecksum(algorithm, r.body))
	}
	result, err := s.requireSuccess(r)
	return result.header.Get("X-Amz-Version-Id"), err
}

// putMultipart uploads one to three parts of unequal sizes. Without a checksum, their numbers may have gaps.
func (s importSource) putMultipart(bucket, key string) error {
	var upload struct {
		ID string `xml:"UploadId"`
	}
	algorithm, numberStep := chooseAlgorithm(), 1
	r := request{method: http.MethodPost, path: bucket + "/" + key, query: url.Values{"uploads": {""}}, header: chooseHeaders(bucket), result: &upload}
	if algorithm != "" {
		r.header.Set("X-Amz-Checksum-Algorithm", algorithm)
	} else {
		numberStep = chooseOne(1, 1, 3)
	}
	if _, err := s.requireSuccess(r); err != nil {
		return err
	}
	document := "<CompleteMultipartUpload>"
	for index, size := range []int64{5 << 20, 5<<20 + rand.Int64N(9999), 1 + rand.Int64N(99999)}[rand.IntN(3):] {
		number, body := fmt.Sprint((index+1)*numberStep), generateBody(rand.Uint64(), size)
		part := request{method: http.MethodPut, path: r.path, query: url.Values{"uploadId": {upload.ID}, "partNumber": {number}}, header: buildMD5Header(body), body: body}
		document += fmt.Sprintf(`<Part><PartNumber>%s</PartNumber><ETag>"%s"</ETag>`, number, computeETag(body))
		if algorithm != "" {
			part.header.Set("X-Amz-Checksum-"+algorithm, computeChecksum(algorithm, body))
			document += fmt.Sprintf("<Checksum%s>%s</Checksum%[1]s>", algorithm, computeChecksum(algorithm, body))
		}
		document += "</Part>"
		if _, err := s.requireSuccess(part); err != nil {
			return err
		}
	}
	_, err := s.requireSuccess(request{method: http.MethodPost, path: r.path, query: url.Values{"uploadId": {upload.ID}}, body: []byte(document + "</CompleteMultipartUpload>")})
	return err
}
