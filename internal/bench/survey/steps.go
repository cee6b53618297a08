package survey

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
)

const (
	smallBytes   = 1 << 10
	minPartBytes = 5 << 20

	taggingDocument = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
)

// setting is a subresource that is written with document and read back.
type setting struct {
	name, query, document string
	isDeletable           bool
}

// listSteps returns the setting's operations. prepareOwner creates its bucket or object, and returns the key.
func (s setting) listSteps(prepareOwner func(*client) string) []step {
	newStep := func(verb, document string) step {
		return step{verb + s.name, func(c *client) func() {
			key := prepareOwner(c)
			if document == "" && s.document != "" {
				c.exchangeDocument("PUT "+s.query, key, s.document)
			}
			return func() { c.exchangeDocument(strings.ToUpper(verb)+" "+s.query, key, document) }
		}}
	}
	steps := []step{newStep("Get", "")}
	if s.document != "" {
		steps = append(steps, newStep("Put", s.document))
	}
	if s.isDeletable {
		steps = append(steps, newStep("Delete", ""))
	}
	return steps
}

// newObjectStep times run on a key that holds one version of size bytes.
func newObjectStep(name string, size int64, run func(c *client, versionID string)) step {
	return step{name + ", " + humanize.IBytes(uint64(size)), func(c *client) func() {
		_, versionID := c.transferBody("PUT", c.key, size)
		return func() { run(c, versionID) }
	}}
}

func (s *Survey) listObjectSteps() (steps []step) {
	for _, size := range []int64{smallBytes, 1 << 20, s.LargeBytes} {
		steps = append(
			steps,
			step{
				"PutObject, " + humanize.IBytes(uint64(size)),
				func(c *client) func() { return func() { c.transferBody("PUT", c.key, size) } },
			},
			newObjectStep("GetObject", size, func(c *client, _ string) { c.transferBody("GET", c.key, 0) }),
			newObjectStep("CopyObject", size,
				func(c *client, _ string) { c.exchangeDocument("PUT", c.key+"-copy", "", c.getCopySourceHeader()) }),
			newObjectStep("DeleteObject by ID", size,
				func(c *client, id string) { c.exchangeDocument("DELETE versionId="+id, c.key, "") }),
		)
	}
	steps = append(
		steps,
		newObjectStep("GetObject of the last KiB", s.LargeBytes,
			func(c *client, _ string) { c.transferBody("GET", c.key, 0, "range=bytes=-1024") }),
		newObjectStep("HeadObject", smallBytes, func(c *client, _ string) { c.transferBody("HEAD", c.key, 0) }),
		newObjectStep("PutObject with If-Match", smallBytes,
			func(c *client, _ string) { c.transferBody("PUT", c.key, smallBytes, "if-match=*") }),
		newObjectStep("DeleteObject with a marker", smallBytes,
			func(c *client, _ string) { c.exchangeDocument("DELETE", c.key, "") }),
		newObjectStep("GetObjectAttributes", smallBytes, func(c *client, _ string) {
			c.exchangeDocument("GET attributes", c.key, "", "x-amz-object-attributes=ETag,ObjectSize")
		}),
	)
	for _, current := range []setting{
		{"ObjectTagging", "tagging", taggingDocument, true},
		{"ObjectRetention", "retention", "<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>2099-01-01T00:00:00Z</RetainUntilDate></Retention>", false},
		{"ObjectLegalHold", "legal-hold", "<LegalHold><Status>ON</Status></LegalHold>", false},
		{"ObjectAcl", "acl", "", false},
	} {
		steps = append(steps, current.listSteps(func(c *client) string { c.putVersions(1, c.getSameKey); return c.key })...)
	}
	newDeleteStep := func(objects string, prepareDocument func(*client) string) step {
		return step{fmt.Sprintf("DeleteObjects, %d %s", s.LargeCount, objects), func(c *client) func() {
			document := prepareDocument(c)
			return func() { c.exchangeDocument("POST delete", "", document) }
		}}
	}
	return append(steps,
		newDeleteStep("keys", func(c *client) string { return c.putVersions(s.LargeCount, c.getNumberedKey) }),
		newDeleteStep("versions of one key", func(c *client) string { return c.putVersions(s.LargeCount, c.getSameKey) }),
	)
}

func (s *Survey) listUploadSteps() []step {
	steps := []step{{"CreateMultipartUpload", func(c *client) func() { return func() { c.createUpload() } }}}
	for _, size := range []int64{smallBytes, s.LargeBytes} {
		steps = append(steps, step{"UploadPart, " + humanize.IBytes(uint64(size)), func(c *client) func() {
			upload := c.createUpload()
			return func() { c.transferBody("PUT partNumber=1&"+upload, c.key, size) }
		}})
	}
	steps = append(steps, step{"UploadPartCopy, 5 MiB", func(c *client) func() {
		c.transferBody("PUT", c.key, minPartBytes)
		upload := c.createUpload()
		return func() { c.exchangeDocument("PUT partNumber=1&"+upload, c.key, "", c.getCopySourceHeader()) }
	}})
	for _, operation := range []struct {
		name, method string
		partCount    int
		partBytes    int64
	}{
		{"ListParts", "GET", 1, smallBytes}, {"ListParts", "GET", s.LargeCount, smallBytes},
		{"AbortMultipartUpload", "DELETE", 1, smallBytes}, {"AbortMultipartUpload", "DELETE", s.LargeCount, smallBytes},
		{"CompleteMultipartUpload", "POST", 1, smallBytes}, {"CompleteMultipartUpload", "POST", int(s.LargeBytes/minPartBytes) + 1, minPartBytes},
	} {
		name := fmt.Sprintf("%s, %d x %s", operation.name, operation.partCount, humanize.IBytes(uint64(operation.partBytes)))
		steps = append(steps, step{name, func(c *client) func() {
			upload, document := c.uploadParts(operation.partCount, operation.partBytes)
			if operation.method != "POST" {
				document = ""
			}
			return func() { c.exchangeDocument(operation.method+" "+upload, c.key, document) }
		}})
	}
	return steps
}

// listListingSteps lists the bucket of the versions that were stored first, whose keys are "000/PARTITION/REST".
func (s *Survey) listListingSteps() (steps []step) {
	for _, listing := range [][2]string{
		{"ListObjects, 1,000 keys", ""},
		{"ListObjectsV2, 1 key", "list-type=2&max-keys=1"},
		{"ListObjectsV2, 1,000 keys", "list-type=2"},
		{"ListObjectsV2, 256 prefixes", "delimiter=/&list-type=2&prefix=000/"},
		{"ListObjectVersions, 1,000 versions", "versions"},
		{"ListObjectVersions, 256 prefixes", "delimiter=/&prefix=000/&versions"},
	} {
		steps = append(steps, step{listing[0], func(c *client) func() {
			c.bucket = s.Session.Bucket
			return func() { c.exchangeDocument("GET "+listing[1], "", "") }
		}})
	}
	return append(steps,
		step{"ListMultipartUploads", func(c *client) func() { return func() { c.exchangeDocument("GET uploads", "", "") } }},
		step{"ListBuckets", func(c *client) func() { c.bucket = ""; return func() { c.exchangeDocument("GET", "", "") } }},
	)
}

func listBucketSteps() []step {
	steps := []step{
		{"CreateBucket", func(c *client) func() { return func() { c.createBucket(c.key) } }},
		{"HeadBucket", func(c *client) func() { return func() { c.transferBody("HEAD", "", 0) } }},
		{
			"DeleteBucket",
			func(c *client) func() { c.createBucket(c.key); return func() { c.exchangeDocument("DELETE", "", "") } },
		},
	}
	for _, current := range []setting{
		{"BucketLocation", "location", "", false},
		{"BucketAcl", "acl", "", false},
		{"BucketVersioning", "versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>", false},
		{"BucketTagging", "tagging", taggingDocument, true},
		{"BucketCors", "cors", "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>", true},
		{"BucketLifecycle", "lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/>" +
			"<Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>", true},
		{"ObjectLockConfiguration", "object-lock", "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>" +
			"<Rule><DefaultRetention><Mode>GOVERNANCE</Mode><Days>1</Days></DefaultRetention></Rule></ObjectLockConfiguration>", false},
	} {
		steps = append(steps, current.listSteps(func(c *client) string { c.createBucket(c.key); return "" })...)
	}
	return steps
}

func (s *Survey) listCommandSteps() (steps []step) {
	for _, command := range []string{
		"--version", "status", "pool list", "node list", "node check " + s.Cluster.GetNodes()[0].Name, "drive list",
		"key list", "key create", "tier list", "migration history", "scrub status",
	} {
		steps = append(steps,
			step{"poolstore " + command, func(c *client) func() { return func() { c.runCommand(command) } }})
	}
	for _, count := range []int{1, s.LargeCount} {
		steps = append(steps, step{fmt.Sprintf("poolstore object inspect, %d x 1 KiB", count), func(c *client) func() {
			c.putVersions(count, c.getSameKey)
			return func() { c.runCommand("object inspect " + c.bucket + "/" + c.key) }
		}})
	}
	return append(steps, step{"poolstore key revoke", func(c *client) func() {
		c.runCommand("key create " + c.key)
		return func() { c.runCommand("key revoke " + c.key) }
	}})
}
