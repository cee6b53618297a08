package access_test

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// The placeholders of a principal's own buckets. LOCKED has Object Lock, PLAIN no versioning, and EMPTY no object.
var (
	existingBuckets = []string{"LOCKED", "PLAIN", "EMPTY"}
	ownBuckets      = append([]string{"NEW", "NEW-with-lock"}, existingBuckets...)
)

const destroyVersion = "DestroyVersion"

// requirement is one thing that a request must be allowed.
type requirement struct {
	action     string                // of AWS's reference, without s3:
	permission clustermap.Permission // the lowest that docs/procedures/security.md gives it
	// key is an object's, or the prefix of a listing.
	bucket, key string
	isObject    bool
	// isOpenToPrefixes is set for what a key with --prefix may read of its bucket.
	isOpenToPrefixes bool
}

// onObject takes BUCKET/KEY, and actions with the same permission.
func onObject(path string, permission clustermap.Permission, actions ...string) (requirements []requirement) {
	bucket, key, _ := strings.Cut(path, "/")
	for _, action := range actions {
		requirements = append(requirements, requirement{action: action, permission: permission, bucket: bucket, key: key, isObject: true})
	}
	return requirements
}

// s3Row is one request of an operation. The placeholders in it are those of bucketSet.
type s3Row struct {
	operation    string
	request      request
	requirements []requirement
	// needsAdministrator means that no policy allows it.
	needsAdministrator bool
	// allowedError, unless empty, is the answer to a principal that is allowed.
	allowedError string
	// consoleQuery, unless empty, makes the object browser presign the same request.
	consoleQuery string
}

func (r s3Row) String() string {
	return fmt.Sprintf("%s (%s %s %v)", r.operation, r.request.method, r.request.target, r.request.header)
}

func newRow(operation string, sent request, requirements ...[]requirement) s3Row {
	return s3Row{operation: operation, request: sent, requirements: slices.Concat(requirements...)}
}

func (r s3Row) failsWith(code string) s3Row {
	r.allowedError = code
	return r
}

func (r s3Row) inConsole(query string) s3Row {
	r.consoleQuery = query
	return r
}

func (r s3Row) isAllowed(p *principal) bool {
	return p.allows != nil && (p.canAdminister || !r.needsAdministrator) &&
		!slices.ContainsFunc(r.requirements, func(required requirement) bool { return !p.allows(required) })
}

// listS3Rows returns the rows in an order in which each succeeds after any selection of the earlier ones.
func listS3Rows() []s3Row {
	return slices.Concat(listListingRows(), listObjectReadRows(), listUploadRows(), listCopyRows(), listUpdateRows(), listDeleteRows(), listBucketRows())
}

const (
	cut, outsideCut = "LOCKED/studio/cut", "LOCKED/outside/cut"
	tagging         = "<Tagging><TagSet><Tag><Key>state</Key><Value>changed</Value></Tag></TagSet></Tagging>"
)

var withBypass = withHeader("X-Amz-Bypass-Governance-Retention", "true")

func listListingRows() []s3Row {
	rows := []s3Row{newRow("ListBuckets", newRequest("GET /"), []requirement{{action: "ListAllMyBuckets", permission: reader}}).inConsole("operation=ListBuckets")}
	for _, prefix := range []string{"studio/", "studio", ""} {
		onPrefix := func(action string) []requirement {
			return []requirement{{action: action, permission: reader, bucket: "LOCKED", key: prefix}}
		}
		// Each marker precedes a hidden key, which precedes the prefix.
		line, query := "GET /LOCKED?prefix="+prefix, "&bucket=LOCKED&prefix="+prefix
		rows = append(rows,
			newRow("ListObjects", newRequest(line+"&marker=a"), onPrefix("ListBucket")),
			newRow("ListObjectsV2", newRequest(line+"&list-type=2&start-after=a"), onPrefix("ListBucket")).inConsole("operation=ListObjectsV2"+query),
			newRow("ListObjectVersions", newRequest(line+"&versions&key-marker=a"), onPrefix("ListBucketVersions")).inConsole("operation=ListObjectVersions"+query),
			newRow("ListMultipartUploads", newRequest(line+"&uploads&key-marker=a"), onPrefix("ListBucketMultipartUploads")))
	}
	return append(rows, newRow("GetObject", newRequest("GET /LOCKED/studio/absent"),
		[]requirement{{action: "ListBucket", permission: reader, bucket: "LOCKED", key: "studio/absent"}}).failsWith("NoSuchKey"))
}

func listObjectReadRows() []s3Row {
	rows := []s3Row{
		newRow("GetObject", newRequest("GET /"+outsideCut), onObject(outsideCut, reader, "GetObject")).inConsole("operation=GetObject&bucket=LOCKED&key=outside/cut"),
		newRow("GetObject", newRequest("GET /other/studio/source"), onObject("other/studio/source", reader, "GetObject")),
		newRow("GetObject", newRequest("GET /"+outsideCut, withHeader("If-Match", `"other"`)), onObject(outsideCut, reader, "GetObject")).failsWith("PreconditionFailed"),
		newRow("GetObject", newRequest("GET /PLAIN/studio/cut?versionId=null"), onObject("PLAIN/studio/cut", reader, "GetObjectVersion")),
		newRow("ListParts", newRequest("GET /LOCKED/studio/open?uploadId=UPLOAD(studio/open)"), onObject("LOCKED/studio/open", reader, "ListMultipartUploadParts")),
		newRow("ListParts", newRequest("GET /LOCKED/studio/open?uploadId=UPLOAD(a-hidden)"), onObject("LOCKED/studio/open", reader, "ListMultipartUploadParts")).
			failsWith("NoSuchUpload"),
	}
	for _, version := range [][2]string{{"", ""}, {"&versionId=VERSION(studio/cut)", "Version"}} {
		target, object := " /"+cut+"?"+version[0], "GetObject"+version[1]
		rows = append(rows,
			newRow("GetObject", newRequest("GET"+target), onObject(cut, reader, object)).inConsole("operation=GetObject&bucket=LOCKED&key=studio/cut"+version[0]),
			newRow("GetObject", newRequest("GET"+target+"&partNumber=1"), onObject(cut, reader, object)),
			newRow("HeadObject", newRequest("HEAD"+target), onObject(cut, reader, object)),
			newRow("GetObjectAttributes", newRequest("GET"+target+"&attributes", withHeader("X-Amz-Object-Attributes", "ETag")), onObject(cut, reader, object, object+"Attributes")),
			newRow("GetObjectTagging", newRequest("GET"+target+"&tagging"), onObject(cut, reader, object+"Tagging")),
			newRow("GetObjectAcl", newRequest("GET"+target+"&acl"), onObject(cut, reader, object+"Acl")),
			newRow("GetObjectRetention", newRequest("GET"+target+"&retention"), onObject(cut, reader, "GetObjectRetention")),
			newRow("GetObjectLegalHold", newRequest("GET"+target+"&legal-hold"), onObject(cut, reader, "GetObjectLegalHold")))
	}
	return rows
}

func listUploadRows() (rows []s3Row) {
	const created, body = "LOCKED/studio/new", "uploaded"
	retention := []requestOption{withHeader("X-Amz-Object-Lock-Mode", "GOVERNANCE"), withHeader("X-Amz-Object-Lock-Retain-Until-Date", "2030-01-01T00:00:00Z")}
	for _, attribute := range []struct {
		options []requestOption
		actions []string
	}{
		{},
		{[]requestOption{withHeader("X-Amz-Server-Side-Encryption", "aws:kms")}, nil},
		{[]requestOption{withHeader("X-Amz-Tagging", "state=new")}, []string{"PutObjectTagging"}},
		{retention, []string{"PutObjectRetention"}},
		{[]requestOption{withHeader("X-Amz-Object-Lock-Legal-Hold", "ON")}, []string{"PutObjectLegalHold"}},
	} {
		required := onObject(created, appender, append(attribute.actions, "PutObject")...)
		rows = append(rows, newRow("PutObject", newRequest("PUT /"+created, append(attribute.options, withBody(body))...), required),
			newRow("CreateMultipartUpload", newRequest("POST /"+created+"?uploads", attribute.options...), required))
	}
	complete := withBody(fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", md5.Sum([]byte(confidential))))
	overwrite := slices.Concat(onObject("PLAIN/studio/cut", appender, "PutObject"), onObject("PLAIN/studio/cut", writer, destroyVersion))
	return append(rows,
		newRow("PutObject", newRequest("PUT /LOCKED/outside/new", withBody(body)), onObject("LOCKED/outside/new", appender, "PutObject")),
		newRow("PutObject", newRequest("PUT /PLAIN/studio/new", withBody(body)), onObject("PLAIN/studio/new", appender, "PutObject")),
		newRow("PutObject", newRequest("PUT /PLAIN/studio/cut", withBody(body)), overwrite),
		newRow("PostObject", newRequest("POST /LOCKED", withFormKey("studio/new"), withBody(body)), onObject(created, appender, "PutObject")),
		newRow("PostObject", newRequest("POST /LOCKED", withFormKey("outside/new"), withBody(body)), onObject("LOCKED/outside/new", appender, "PutObject")),
		newRow("PostObject", newRequest("POST /PLAIN", withFormKey("studio/cut"), withBody(body)), overwrite),
		newRow("UploadPart", newRequest("PUT /LOCKED/studio/open?partNumber=2&uploadId=UPLOAD(studio/open)", withBody(body)), onObject("LOCKED/studio/open", appender, "PutObject")),
		newRow("UploadPart", newRequest("PUT /LOCKED/studio/open?partNumber=2&uploadId=UPLOAD(a-hidden)", withBody(body)), onObject("LOCKED/studio/open", appender, "PutObject")).
			failsWith("NoSuchUpload"),
		newRow("CompleteMultipartUpload", newRequest("POST /LOCKED/studio/completed?uploadId=UPLOAD(studio/completed)", complete),
			onObject("LOCKED/studio/completed", appender, "PutObject")),
		newRow("CompleteMultipartUpload", newRequest("POST /PLAIN/studio/cut?uploadId=UPLOAD(studio/cut)", complete), overwrite),
		newRow("AbortMultipartUpload", newRequest("DELETE /LOCKED/studio/aborted?uploadId=UPLOAD(studio/aborted)"),
			onObject("LOCKED/studio/aborted", appender, "AbortMultipartUpload")))
}

func listCopyRows() (rows []s3Row) {
	const copied, open = "LOCKED/studio/copy", "LOCKED/studio/open"
	replacesTags := withHeader("X-Amz-Tagging-Directive", "REPLACE")
	for _, source := range [][3]string{
		{cut, "", "GetObject"}, {cut, "?versionId=VERSION(studio/cut)", "GetObjectVersion"}, {outsideCut, "", "GetObject"}, {"other/studio/source", "", "GetObject"},
	} {
		header, read := withHeader("X-Amz-Copy-Source", source[0]+source[1]), onObject(source[0], reader, source[2])
		rows = append(rows,
			newRow("CopyObject", newRequest("PUT /"+copied, header, replacesTags), read, onObject(copied, appender, "PutObject")),
			newRow("UploadPartCopy", newRequest("PUT /"+open+"?partNumber=3&uploadId=UPLOAD(studio/open)", header), read, onObject(open, appender, "PutObject")))
		if source[0] == cut { // It has tags.
			rows = append(rows, newRow("CopyObject", newRequest("PUT /"+copied, header), read,
				onObject(cut, reader, source[2]+"Tagging"), onObject(copied, appender, "PutObject", "PutObjectTagging")))
		}
	}
	fromCut := withHeader("X-Amz-Copy-Source", cut)
	return append(rows,
		newRow("CopyObject", newRequest("PUT /LOCKED/outside/copy", fromCut, replacesTags), onObject(cut, reader, "GetObject"), onObject("LOCKED/outside/copy", appender, "PutObject")),
		newRow("CopyObject", newRequest("PUT /PLAIN/studio/cut", fromCut, replacesTags), onObject(cut, reader, "GetObject"),
			onObject("PLAIN/studio/cut", appender, "PutObject"), onObject("PLAIN/studio/cut", writer, destroyVersion)))
}

func listUpdateRows() (rows []s3Row) {
	retainUntil := func(year int) requestOption {
		return withBody(fmt.Sprintf("<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>%d-01-01T00:00:00Z</RetainUntilDate></Retention>", year))
	}
	setHold := func(status string) requestOption {
		return withBody("<LegalHold><Status>" + status + "</Status></LegalHold>")
	}
	for _, version := range [][2]string{{"", ""}, {"&versionId=VERSION(studio/cut)", "Version"}} {
		target, object := " /"+cut+"?"+version[0], "Object"+version[1]
		rows = append(rows,
			newRow("PutObjectTagging", newRequest("PUT"+target+"&tagging", withBody(tagging)), onObject(cut, writer, "Put"+object+"Tagging")),
			newRow("DeleteObjectTagging", newRequest("DELETE"+target+"&tagging"), onObject(cut, writer, "Delete"+object+"Tagging")),
			newRow("PutObjectAcl", newRequest("PUT"+target+"&acl", withHeader("X-Amz-Acl", "private")), onObject(cut, appender, "Put"+object+"Acl")),
			newRow("PutObjectRetention", newRequest("PUT"+target+"&retention", retainUntil(2040)), onObject(cut, appender, "PutObjectRetention")),
			newRow("PutObjectRetention", newRequest("PUT"+target+"&retention", retainUntil(2020), withBypass),
				onObject(cut, appender, "PutObjectRetention"), onObject(cut, admin, "BypassGovernanceRetention")),
			newRow("PutObjectLegalHold", newRequest("PUT"+target+"&legal-hold", setHold("OFF")), onObject(cut, admin, "PutObjectLegalHold")),
			newRow("RestoreObject", newRequest("POST"+target+"&restore", withBody("<RestoreRequest><Days>1</Days></RestoreRequest>")),
				onObject(cut, appender, "RestoreObject")).failsWith("InvalidObjectState"))
	}
	return append(rows, newRow("PutObjectLegalHold", newRequest("PUT /"+outsideCut+"?legal-hold", setHold("ON")), onObject(outsideCut, appender, "PutObjectLegalHold")),
		newRow("PutObjectLegalHold", newRequest("PUT /LOCKED/studio/unheld?legal-hold", setHold("ON")), onObject("LOCKED/studio/unheld", appender, "PutObjectLegalHold")))
}

// mixedBatch has an entry without an effect, whose permission must not extend to the next.
const mixedBatch = "<Delete><Object><Key>studio/absent</Key></Object><Object><Key>outside/unversioned</Key></Object></Delete>"

func listDeleteRows() (rows []s3Row) {
	// addRows deletes the key KEY-1 by itself, and KEY-2 in a batch.
	addRows := func(path string, hasVersionID bool, listRequirements func(path string) []requirement, options ...requestOption) {
		bucket, key, _ := strings.Cut(path, "/")
		query, element := "", ""
		if hasVersionID {
			query, element = "?versionId=VERSION("+key+"-1)", "<VersionId>VERSION("+key+"-2)</VersionId>"
		}
		batch := withBody("<Delete><Object><Key>" + key + "-2</Key>" + element + "</Object></Delete>")
		rows = append(rows, newRow("DeleteObject", newRequest("DELETE /"+path+"-1"+query, options...), listRequirements(path+"-1")),
			newRow("DeleteObjects", newRequest("POST /"+bucket+"?delete", append(options, batch)...), listRequirements(path+"-2")))
	}
	addMarker := func(path string) []requirement { return onObject(path, appender, "DeleteObject") }
	deleteVersion := func(path string) []requirement { return onObject(path, writer, "DeleteObjectVersion", destroyVersion) }
	addRows("LOCKED/studio/deleted", false, addMarker)
	addRows("LOCKED/outside/deleted", false, addMarker)
	addRows("LOCKED/studio/deleted", true, deleteVersion)
	addRows("LOCKED/outside/deleted", true, deleteVersion)
	addRows("PLAIN/studio/unversioned", false, func(path string) []requirement {
		return append(addMarker(path), onObject(path, writer, destroyVersion)...)
	})
	addRows("LOCKED/studio/retained", true, func(path string) []requirement {
		return append(deleteVersion(path), onObject(path, admin, "BypassGovernanceRetention")...)
	}, withBypass)
	return append(rows,
		newRow("DeleteObjects", newRequest("POST /PLAIN?delete", withBody(mixedBatch)), addMarker("PLAIN/studio/absent"), addMarker("PLAIN/outside/unversioned"),
			onObject("PLAIN/outside/unversioned", writer, destroyVersion)),
		newRow("DeleteObject", newRequest("DELETE /LOCKED/studio/marked?versionId=VERSION(studio/marked)"), onObject("LOCKED/studio/marked", writer, "DeleteObjectVersion")).
			inConsole("operation=DeleteMarker&bucket=LOCKED&key=studio/marked&versionId=VERSION(studio/marked)"))
}

// bucketSetting is a subresource with operations named GetNAME, PutNAME and DeleteNAME.
type bucketSetting struct {
	name, selector string
	// action is that of the GET and the PUT without their verb, if it differs from name.
	action string
	// document is the body of the PUT, unless there is no such operation.
	document string
	// deleteOperation and deleteAction are empty if there is no DELETE.
	deleteOperation, deleteAction string
	missingError                  string // of the GET
	isOpenToPrefixes              bool
}

var bucketSettings = []bucketSetting{
	{name: "BucketLocation", selector: "location", isOpenToPrefixes: true},
	{name: "BucketPolicyStatus", selector: "policyStatus"},
	{name: "BucketVersioning", selector: "versioning", isOpenToPrefixes: true, document: "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"},
	{name: "ObjectLockConfiguration", selector: "object-lock", action: "BucketObjectLockConfiguration", isOpenToPrefixes: true,
		document: "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention><Mode>GOVERNANCE</Mode><Days>1</Days>" +
			"</DefaultRetention></Rule></ObjectLockConfiguration>"},
	{name: "BucketTagging", selector: "tagging", document: tagging, deleteOperation: "DeleteBucketTagging", deleteAction: "PutBucketTagging"},
	{name: "BucketCors", selector: "cors", action: "BucketCORS", deleteOperation: "DeleteBucketCors", deleteAction: "PutBucketCORS",
		document: "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"},
	{name: "BucketLifecycleConfiguration", selector: "lifecycle", action: "LifecycleConfiguration", deleteOperation: "DeleteBucketLifecycle",
		deleteAction: "PutLifecycleConfiguration", missingError: "NoSuchLifecycleConfiguration",
		document: "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status><Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>"},
	{name: "BucketNotificationConfiguration", selector: "notification", action: "BucketNotification", document: "<NotificationConfiguration/>"},
	{name: "BucketAcl", selector: "acl", document: "<AccessControlPolicy><AccessControlList><Grant><Grantee><ID>poolstore</ID></Grantee>" +
		"<Permission>FULL_CONTROL</Permission></Grant></AccessControlList></AccessControlPolicy>"},
	{name: "BucketOwnershipControls", selector: "ownershipControls", deleteOperation: "DeleteBucketOwnershipControls", deleteAction: "PutBucketOwnershipControls",
		document: "<OwnershipControls><Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule></OwnershipControls>"},
	{name: "BucketEncryption", selector: "encryption", action: "EncryptionConfiguration", deleteOperation: "DeleteBucketEncryption",
		deleteAction: "PutEncryptionConfiguration", missingError: "ServerSideEncryptionConfigurationNotFoundError",
		document: "<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>aws:kms</SSEAlgorithm>" +
			"</ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>"},
	{name: "BucketReplication", selector: "replication", action: "ReplicationConfiguration", deleteOperation: "DeleteBucketReplication",
		deleteAction: "PutReplicationConfiguration", missingError: "ReplicationConfigurationNotFoundError", document: formatReplication("LOCKED")},
	{name: "PublicAccessBlock", selector: "publicAccessBlock", action: "BucketPublicAccessBlock", deleteOperation: "DeletePublicAccessBlock",
		deleteAction: "PutBucketPublicAccessBlock", document: "<PublicAccessBlockConfiguration><BlockPublicAcls>true</BlockPublicAcls></PublicAccessBlockConfiguration>"},
	{name: "BucketPolicy", selector: "policy", deleteOperation: "DeleteBucketPolicy", deleteAction: "DeleteBucketPolicy", document: "POLICY"},
}

func formatReplication(destination string) string {
	return "<ReplicationConfiguration><Role>arn:aws:iam::000000000000:role/other</Role><Rule><Status>Enabled</Status>" +
		"<Destination><Bucket>arn:aws:s3:::" + destination + "</Bucket></Destination></Rule></ReplicationConfiguration>"
}

func listBucketRows() []s3Row {
	manage := func(bucket string, actions ...string) (requirements []requirement) {
		for _, action := range actions {
			requirements = append(requirements, requirement{action: action, permission: admin, bucket: bucket})
		}
		return requirements
	}
	rows := []s3Row{
		newRow("HeadBucket", newRequest("HEAD /LOCKED"), []requirement{{action: "ListBucket", permission: reader, bucket: "LOCKED", isOpenToPrefixes: true}}),
		newRow("CreateBucket", newRequest("PUT /NEW"), manage("NEW", "CreateBucket")),
		newRow("CreateBucket", newRequest("PUT /NEW-with-lock", withHeader("X-Amz-Bucket-Object-Lock-Enabled", "true")),
			manage("NEW-with-lock", "CreateBucket", "PutBucketObjectLockConfiguration", "PutBucketVersioning")),
		newRow("DeleteBucket", newRequest("DELETE /EMPTY"), manage("EMPTY", "DeleteBucket")),
	}
	for _, setting := range bucketSettings {
		if setting.action == "" {
			setting.action = setting.name
		}
		target := " /LOCKED?" + setting.selector
		rows = append(rows, newRow("Get"+setting.name, newRequest(http.MethodGet+target),
			[]requirement{{action: "Get" + setting.action, permission: reader, bucket: "LOCKED", isOpenToPrefixes: setting.isOpenToPrefixes}}).failsWith(setting.missingError))
		for _, change := range []s3Row{
			newRow("Put"+setting.name, newRequest(http.MethodPut+target, withBody(setting.document)), manage("LOCKED", "Put"+setting.action)),
			newRow(setting.deleteOperation, newRequest(http.MethodDelete+target), manage("LOCKED", setting.deleteAction)),
		} {
			if change.needsAdministrator = setting.selector == "replication"; setting.document != "" && change.operation != "" {
				rows = append(rows, change)
			}
		}
	}
	return rows
}
