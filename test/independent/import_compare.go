package main

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	checksumTypeHeader = "X-Amz-Checksum-Type"
	bodyCRC64Field     = "body's CRC64NVME"
)

// comparison finds the differences between an imported store and its source, through S3 alone.
type comparison struct {
	source, target *client

	mutex  sync.Mutex
	found  violations
	counts map[string]int64
}

// runCompare compares every imported bucket with its source. With o.shouldChange it then sends the same
// changes, by the old version IDs, to both stores, and compares them again.
func runCompare(o options, target *client) error {
	source, err := connectToSource(o)
	if err != nil {
		return err
	}
	if o.tierEndpoint != "" {
		if err := (operator{o.executable, target}).tierImports(o.tierEndpoint); err != nil {
			return err
		}
	}
	c := &comparison{source: source, target: target, counts: map[string]int64{}}
	err = forEachImport(func(bucket string) error {
		c.checkCompareCommand(o, bucket, 0)
		versions, err := c.compareBucket(bucket)
		if err == nil && o.shouldChange {
			c.changeBoth(bucket, versions)
			_, err = c.compareBucket(bucket)
		}
		return err
	})
	if err := cmp.Or(err, c.compareHiddenKeys(filepath.Join(o.outputDirectory, keysFileName))); err != nil {
		return err
	}
	if o.shouldChange {
		const key = "only-at-the-source"
		if _, err := source.requireSuccess(request{method: http.MethodPut, path: hiddenImport + "/" + key}); err != nil {
			return err
		}
		if output := c.checkCompareCommand(o, hiddenImport, exitRefused); !strings.Contains(output, key) {
			c.found.addf("import: unreported key", key, "%s", output)
		}
	}
	printTable("Compared", c.counts)
	return reportViolations(c.found)
}

// checkCompareCommand runs the product's own comparison, and returns its output.
func (c *comparison) checkCompareCommand(o options, bucket string, expectedExitCode int) string {
	const field = "exit status of `import compare`"
	result := operator{o.executable, c.target}.runCommand(fmt.Sprintf("import compare %s --url %s", bucket, o.sourceEndpoint))
	c.compareFields(bucket, map[string]string{field: fmt.Sprint(expectedExitCode)}, map[string]string{field: fmt.Sprint(result.ExitCode)})
	return result.Output
}

// compareFields counts each field, and reports those that differ or that only one store has.
func (c *comparison) compareFields(name string, expected, actual map[string]string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	names := maps.Clone(expected)
	maps.Copy(names, actual)
	for field := range names {
		c.counts[field]++
		if expected[field] != actual[field] {
			c.found.addf("import: "+field, fmt.Sprintf("%.150q", name), "the source has %.250q, and the target %.250q", expected[field], actual[field])
		}
	}
}

func (c *comparison) compareBucket(bucket string) ([]listedVersion, error) {
	c.compareFields(bucket, describeBucket(c.source, bucket), describeBucket(c.target, bucket))
	expected, err := c.source.listVersions(bucket, "", 1000)
	if err != nil {
		return nil, err
	}
	actual, err := c.target.listVersions(bucket, "", 7) // so that many old IDs serve as version-id-marker
	if err != nil {
		return nil, err
	}
	expectedHistories, actualHistories := formatHistories(expected), formatHistories(actual)
	keys := maps.Clone(expectedHistories)
	maps.Copy(keys, actualHistories)
	var group errgroup.Group
	group.SetLimit(8)
	for key := range keys {
		if strings.HasPrefix(key, hiddenPrefix+"/") && expectedHistories[key] == "" {
			continue // compareHiddenKeys
		}
		c.compareFields(bucket+"/"+key, map[string]string{"version list": expectedHistories[key]}, map[string]string{"version list": actualHistories[key]})
		group.Go(func() error { c.compareVersion(bucket, listedVersion{Key: key}); return nil })
	}
	for _, v := range expected {
		group.Go(func() error { c.compareVersion(bucket, v); return nil })
	}
	return expected, group.Wait()
}

func formatHistories(versions []listedVersion) map[string]string {
	histories := map[string]string{}
	for _, v := range versions {
		histories[v.Key] += fmt.Sprintln(v.XMLName.Local, v.VersionID, v.LastModified.UnixMilli(), v.ETag, v.Size, v.IsLatest)
	}
	return histories
}

// compareVersion compares v, or the latest version of its key if it has no ID.
func (c *comparison) compareVersion(bucket string, v listedVersion) {
	expected, actual := describeVersion(c.source, bucket, v), describeVersion(c.target, bucket, v)
	if parts, exists := expected["parts"]; exists {
		expected["parts"] = renumberParts(parts)
	}
	if expected[checksumTypeHeader] == "" { // MinIO does not send it
		delete(actual, checksumTypeHeader)
	}
	if expected["body"] != "" && !hasChecksum(expected) { // like a PUT, the import then adds this one
		expected["X-Amz-Checksum-Crc64nvme"] = expected[bodyCRC64Field]
	}
	c.compareFields(bucket+"/"+v.Key+" "+v.VersionID, expected, actual)
}

func hasChecksum(fields map[string]string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(fields)), func(name string) bool { return strings.HasPrefix(name, "X-Amz-Checksum-") })
}

func (c *comparison) compareHiddenKeys(keysPath string) error {
	text, err := os.ReadFile(keysPath)
	if err != nil {
		return err
	}
	rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	if err != nil {
		return err
	}
	listed, err := c.target.listVersions(hiddenImport, hiddenPrefix+"/", 1000)
	expected, actual := map[string]string{}, map[string]string{}
	for _, row := range rows {
		expected["order of "+row[0]] += row[1] + " "
		c.compareVersion(hiddenImport, listedVersion{Key: row[0], VersionID: row[1]})
	}
	for _, v := range listed {
		actual["order of "+v.Key] += v.VersionID + " "
	}
	c.compareFields(hiddenPrefix, expected, actual)
	return err
}

// changeBoth changes a quarter of the versions in both stores, which must accept or refuse each change alike.
func (c *comparison) changeBoth(bucket string, versions []listedVersion) {
	for _, v := range versions {
		// When MinIO is asked to delete a null marker, it writes a new one.
		if rand.IntN(4) > 0 || strings.HasPrefix(v.Key, hiddenPrefix) || v.isMarker() && v.VersionID == nullID {
			continue
		}
		r := buildRandomChange(bucket, v)
		field := r.method + " " + strings.Join(slices.Sorted(maps.Keys(r.query)), " ")
		describeOutcome := func(store *client) map[string]string {
			result, err := store.exchange(r)
			return map[string]string{fmt.Sprint(field, ": status class ", result.status/100): fmt.Sprint("error: ", err)}
		}
		c.compareFields(r.path+" "+v.VersionID, describeOutcome(c.source), describeOutcome(c.target))
	}
}

// fetchDocument returns the decoded reply to r as text, or the class of its error.
func fetchDocument[T any](store *client, r request) string {
	var document T
	r.result = &document
	result, err := store.exchange(r)
	if err != nil || result.status/100 != 2 {
		return fmt.Sprint("status class ", result.status/100, err)
	}
	return fmt.Sprintf("%+v", document)
}

func describeBucket(store *client, bucket string) map[string]string {
	return map[string]string{
		"versioning":  fetchDocument[struct{ Status string }](store, buildVersionRequest(http.MethodGet, bucket, "", "versioning", "")),
		"object lock": fetchDocument[struct{ ObjectLockEnabled string }](store, buildVersionRequest(http.MethodGet, bucket, "", "object-lock", "")),
	}
}

// isStoredHeader reports whether the header describes the version, and not the store or the reply.
func isStoredHeader(name string) bool {
	return slices.Contains([]string{"Etag", "Last-Modified", "Expires", "Cache-Control", "X-Amz-Tagging-Count"}, name) ||
		slices.ContainsFunc([]string{"Content-", "X-Amz-Meta-", "X-Amz-Object-Lock-", "X-Amz-Checksum-"}, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

type checksums struct{ ChecksumCRC32, ChecksumCRC32C, ChecksumSHA1, ChecksumSHA256 string }

var partNumberPattern = regexp.MustCompile(`PartNumber:\d+`)

// renumberParts applies docs/procedures/import.md to the source's description of its parts: they are numbered from 1, without gaps.
func renumberParts(description string) string {
	partCount := 0
	return partNumberPattern.ReplaceAllStringFunc(description, func(string) string {
		partCount++
		return fmt.Sprint("PartNumber:", partCount)
	})
}

// describeVersion returns everything that S3 reveals of v, by field name.
func describeVersion(store *client, bucket string, v listedVersion) map[string]string {
	buildRequest := func(subresource string) request {
		return buildVersionRequest(http.MethodGet, bucket+"/"+v.Key, v.VersionID, subresource, "")
	}
	r := buildRequest("")
	r.header.Set("X-Amz-Checksum-Mode", "ENABLED")
	result, err := store.exchange(r)
	fields := map[string]string{"GET status": fmt.Sprint(result.status, err)}
	if result.status != http.StatusOK {
		return fields
	}
	fields["body"], fields["version ID"] = computeChecksum("SHA256", result.body), cmp.Or(result.header.Get("X-Amz-Version-Id"), nullID)
	fields[bodyCRC64Field] = computeChecksum("CRC64NVME", result.body)
	for name, values := range result.header {
		if isStoredHeader(name) {
			fields[name] = strings.Join(values, "\n")
		}
	}
	if until, err := time.Parse(time.RFC3339, fields["X-Amz-Object-Lock-Retain-Until-Date"]); err == nil {
		fields["X-Amz-Object-Lock-Retain-Until-Date"] = until.UTC().String()
	}
	if v.VersionID == "" {
		return fields
	}
	fields["tags"] = fetchTags(store, buildRequest("tagging"))
	if bucket == lockedImport {
		fields["retention"] = fetchDocument[struct {
			Mode            string
			RetainUntilDate time.Time
		}](store, buildRequest("retention"))
	}
	if fields["X-Amz-Object-Lock-Legal-Hold"] != "" { // without one, MinIO answers with an error and poolstore with OFF
		fields["legal hold"] = fetchDocument[struct{ Status string }](store, buildRequest("legal-hold"))
	}
	if strings.Contains(v.ETag, "-") {
		r = buildRequest("attributes")
		r.header.Set("X-Amz-Object-Attributes", "ObjectParts,ObjectSize")
		fields["parts"] = fetchDocument[struct {
			ObjectSize int64
			Parts      []struct {
				PartNumber, Size int64
				checksums
			} `xml:"ObjectParts>Part"`
		}](store, r)
		r = buildRequest("")
		r.query.Set("partNumber", "1")
		result, err = store.exchange(r)
		fields["first part"] = fmt.Sprint(result.status/100, err, result.header.Get("X-Amz-Mp-Parts-Count"), " ", len(result.body), " ", computeETag(result.body))
	}
	return fields
}

func fetchTags(store *client, r request) string {
	var tagging struct {
		Tags []struct{ Key, Value string } `xml:"TagSet>Tag"`
	}
	r.result = &tagging
	if _, err := store.requireSuccess(r); err != nil {
		return err.Error()
	}
	tags := url.Values{}
	for _, tag := range tagging.Tags {
		tags.Add(tag.Key, tag.Value)
	}
	return tags.Encode()
}
