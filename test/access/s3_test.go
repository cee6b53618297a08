package access_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// bucketSet is the buckets of one principal. Beside the names of ownBuckets, it has these placeholders:
// VERSION(KEY) is the ID of a version of KEY, UPLOAD(KEY) that of its upload, and POLICY the bucket's policy.
type bucketSet struct {
	*fixture
	replacements []string // placeholders and their values in turn
	reads        []string // whose answers show each effect on the objects
}

func (f *fixture) nameBuckets() *bucketSet {
	b, prefix := &bucketSet{fixture: f}, f.generateName("masters")
	for _, placeholder := range ownBuckets {
		b.replacements = append(b.replacements, placeholder, prefix+"-"+strings.ToLower(placeholder))
	}
	return b
}

func (b *bucketSet) expand(text string) string {
	return strings.NewReplacer(b.replacements...).Replace(text)
}

func (b *bucketSet) expandRequest(sent request) request {
	sent.target, sent.body, sent.header = b.expand(sent.target), b.expand(sent.body), sent.header.Clone()
	for _, values := range sent.header {
		values[0] = b.expand(values[0])
	}
	return sent
}

func (b *bucketSet) sendAsRoot(line string, options ...requestOption) *httptest.ResponseRecorder {
	b.T.Helper()
	return requireSuccess(b.Cluster, b.expandRequest(newRequest(line, options...)))
}

func (b *bucketSet) putObject(path string, options ...requestOption) {
	response := b.sendAsRoot("PUT /"+path, append(options, withBody(confidential), withHeader("X-Amz-Meta-Title", confidential))...)
	if key, isVersioned := strings.CutPrefix(path, "LOCKED/"); isVersioned {
		b.replacements = append(b.replacements, "VERSION("+key+")", response.Header().Get("X-Amz-Version-Id")) // The first one counts.
	}
}

func (b *bucketSet) createBuckets() {
	withLock := withHeader("X-Amz-Bucket-Object-Lock-Enabled", "true")
	requireSuccess(b.otherSite, b.expandRequest(newRequest("PUT /LOCKED", withLock)))
	b.sendAsRoot("PUT /LOCKED", withLock)
	b.sendAsRoot("PUT /PLAIN")
	b.sendAsRoot("PUT /EMPTY")
	b.sendAsRoot("PUT /LOCKED?tagging", withBody(strings.Replace(tagging, "changed", confidential, 1)))
	b.sendAsRoot("PUT /LOCKED?cors", withBody("<CORSConfiguration><CORSRule><AllowedOrigin>"+confidential+"</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"))
	retention := []requestOption{withHeader("X-Amz-Object-Lock-Mode", "GOVERNANCE"), withHeader("X-Amz-Object-Lock-Retain-Until-Date", "2030-01-01T00:00:00Z")}
	for range 2 {
		b.putObject(cut, append(retention, withHeader("X-Amz-Tagging", "title="+confidential), withHeader("X-Amz-Object-Lock-Legal-Hold", "ON"))...)
	}
	for _, path := range []string{outsideCut, "LOCKED/a-hidden", "LOCKED/z-hidden", "LOCKED/studio/unheld", "PLAIN/studio/cut", "PLAIN/outside/unversioned"} {
		b.putObject(path)
	}
	for _, suffix := range []string{"-1", "-2"} {
		b.putObject("LOCKED/studio/retained"+suffix, retention...)
		for _, path := range []string{"LOCKED/studio/deleted", "LOCKED/outside/deleted", "PLAIN/studio/unversioned"} {
			b.putObject(path + suffix)
		}
	}
	b.replacements = append(b.replacements, "VERSION(studio/marked)", b.sendAsRoot("DELETE /LOCKED/studio/marked").Header().Get("X-Amz-Version-Id"))
	for _, path := range []string{"LOCKED/studio/open", "LOCKED/studio/completed", "LOCKED/studio/aborted", "LOCKED/a-hidden", "PLAIN/studio/cut"} {
		_, key, _ := strings.Cut(path, "/")
		uploadID := findText(b.sendAsRoot("POST /"+path+"?uploads"), "UploadId")
		b.sendAsRoot("PUT /"+path+"?partNumber=1&uploadId="+uploadID, withBody(confidential))
		b.replacements, b.reads = append(b.replacements, "UPLOAD("+key+")", uploadID), append(b.reads, "/"+path+"?uploadId="+uploadID)
	}
	b.reads = append(b.reads, "/LOCKED?versions", "/LOCKED?uploads", "/PLAIN?versions", "/PLAIN?uploads", "/"+outsideCut+"?legal-hold", "/LOCKED/studio/unheld?legal-hold")
	for _, selector := range []string{"tagging", "retention", "legal-hold"} {
		b.reads = append(b.reads, "/"+cut+"?"+selector, "/"+cut+"?versionId=VERSION(studio/cut)&"+selector)
	}
}

// applyBucketPolicy gives every bucket a policy, so that GetBucketPolicy has an answer.
func (b *bucketSet) applyBucketPolicy(s *sender) {
	statements := append([]string{`'Sid':'` + confidential + `','Effect':'Deny','Action':'s3:PutObject','Principal':'*','Resource':'BUCKET/unused'`}, s.bucketPolicy...)
	for _, bucket := range existingBuckets {
		policy := strings.NewReplacer("PRINCIPAL", s.arn, "BUCKET", "arn:aws:s3:::"+b.expand(bucket)).Replace(formatPolicy(statements...))
		b.sendAsRoot("PUT /"+bucket+"?publicAccessBlock",
			withBody(fmt.Sprintf("<PublicAccessBlockConfiguration><RestrictPublicBuckets>%t</RestrictPublicBuckets></PublicAccessBlockConfiguration>", s.restrictsPublic)))
		if b.sendAsRoot("PUT /"+bucket+"?policy", withBody(policy)); bucket == "LOCKED" {
			b.replacements = append(b.replacements, "POLICY", policy)
		}
	}
}

func (b *bucketSet) readObjects() (answers []string) {
	for _, target := range b.reads {
		answers = append(answers, b.sendAsRoot("GET "+target).Body.String())
	}
	return answers
}

func (b *bucketSet) describeState() []string {
	return append(b.readObjects(), b.describeControlState())
}

// getErrorCode also finds the error of a batch's entry. It returns "" for a success.
func getErrorCode(response *httptest.ResponseRecorder) string {
	if code := findText(response, "Code"); code != "" || response.Code < http.StatusMultipleChoices {
		return code
	}
	return fmt.Sprint(response.Code)
}

// checkRefusal fails the test unless response refuses a request for its credentials, and reveals nothing.
func checkRefusal(t *testing.T, response *httptest.ResponseRecorder, description string) {
	t.Helper()
	refusals := []string{"AccessDenied", "InvalidAccessKeyId", "SignatureDoesNotMatch", "ExpiredToken", "401", "403"}
	if assert.Contains(t, refusals, getErrorCode(response), "%s must be refused: %s", description, response.Body) {
		assert.NotRegexp(t, `(?i)etag|x-amz-version-id|hidden|Value>|`+confidential, fmt.Sprint(response.Header(), response.Body), description)
	}
}

func checkSuccess(t *testing.T, row s3Row, response *httptest.ResponseRecorder, description string) {
	t.Helper()
	assert.Equal(t, row.allowedError, getErrorCode(response), "%s must be allowed: %s", description, response.Body)
	if strings.HasPrefix(row.requirements[0].key, "studio") {
		assert.NotContains(t, response.Body.String(), "hidden", description)
	}
}

// checkS3Rows sends first the rows that p is denied, which must change nothing, and then the others.
func (f *fixture) checkS3Rows(p *principal, rows []s3Row, isAllowed func(s3Row) bool, send func(*bucketSet, *sender, s3Row) *httptest.ResponseRecorder) {
	b := f.nameBuckets()
	b.createBuckets()
	s := f.createSender(p, b.expand)
	b.applyBucketPolicy(s)
	f.applyChange(s)
	stateBefore := b.describeState()
	for _, row := range rows {
		if !isAllowed(row) {
			checkRefusal(f.T, send(b, s, row), fmt.Sprint(row, " by ", p.name))
		}
	}
	require.Equal(f.T, stateBefore, b.describeState(), "a refused request of %s has had an effect", p.name)
	for _, row := range rows {
		if isAllowed(row) {
			checkSuccess(f.T, row, send(b, s, row), fmt.Sprint(row, " by ", p.name))
		}
	}
}

func checkS3RoutesWithSigner(t *testing.T, sign signer) {
	runWithFixture(t, []int{3}, func(f *fixture) {
		for _, p := range listPrincipals() {
			f.checkS3Rows(&p, listS3Rows(), func(row s3Row) bool { return row.isAllowed(&p) }, func(b *bucketSet, s *sender, row s3Row) *httptest.ResponseRecorder {
				return serveRequest(f.gateway, sign(b.expandRequest(row.request), s.credentials))
			})
		}
	})
}

func TestS3RoutesWithSignedHeaders(t *testing.T) { checkS3RoutesWithSigner(t, signHeader) }

func TestS3RoutesWithPresignedURLs(t *testing.T) { checkS3RoutesWithSigner(t, presignV4) }

func TestS3RoutesWithSigV2URLsOnVirtualHosts(t *testing.T) { checkS3RoutesWithSigner(t, presignV2) }

func TestS3RoutesThroughTheObjectBrowser(t *testing.T) {
	runWithFixture(t, []int{3}, func(f *fixture) {
		rows := slices.DeleteFunc(listS3Rows(), func(row s3Row) bool { return row.consoleQuery == "" })
		for _, p := range listPrincipals() {
			isAllowed := func(row s3Row) bool { return p.isValidKey() && row.isAllowed(&p) }
			f.checkS3Rows(&p, rows, isAllowed, func(b *bucketSet, s *sender, row s3Row) *httptest.ResponseRecorder {
				response := serveRequest(f.gateway, sendConsoleToken(newRequest("GET /_poolstore/console/api/presign?"+b.expand(row.consoleQuery)), s))
				var presigned struct{ Method, URL string }
				if json.Unmarshal(response.Body.Bytes(), &presigned) != nil {
					return response
				}
				return serveRequest(f.gateway, newRequest(presigned.Method+" "+presigned.URL).build(nodeHost))
			})
		}
	})
}

// formatStatement returns a statement on exactly the action and the resource of required.
func (b *bucketSet) formatStatement(effect string, required requirement) string {
	action, resource := "s3:"+required.action, "arn:aws:s3:::"+cmp.Or(b.expand(required.bucket), "*")
	if required.isObject {
		resource += "/" + required.key
	}
	if required.action == destroyVersion {
		action = "poolstore:" + destroyVersion
	}
	return fmt.Sprintf(`'Effect':'%s','Action':'%s','Resource':'%s'`, effect, action, resource)
}

func TestS3RoutesNeedExactlyTheirActionsAndResources(t *testing.T) {
	runWithFixture(t, []int{3}, func(f *fixture) {
		b, role := f.nameBuckets(), f.createRole("", allowAll)
		b.createBuckets()
		b.applyBucketPolicy(&sender{principal: &principal{}})
		sendWithPolicy := func(row s3Row, statements ...string) *httptest.ResponseRecorder {
			session := f.requireSession(newSTSRequest("AssumeRole", role, "Policy", formatPolicy(statements...)), rootCredentials)
			return serveRequest(f.gateway, signHeader(b.expandRequest(row.request), session))
		}
		rows, stateBefore := slices.DeleteFunc(listS3Rows(), func(row s3Row) bool { return row.needsAdministrator || row.request.body == mixedBatch }), b.describeState()
		for _, row := range rows {
			for _, denied := range row.requirements {
				checkRefusal(f.T, sendWithPolicy(row, allowAll, b.formatStatement("Deny", denied)), fmt.Sprint(row, " without ", denied.action))
			}
		}
		require.Equal(f.T, stateBefore, b.describeState())
		for _, row := range rows {
			var statements []string
			for _, required := range row.requirements {
				if required.action != destroyVersion {
					statements = append(statements, b.formatStatement("Allow", required))
				}
			}
			checkSuccess(f.T, row, sendWithPolicy(row, statements...), row.String())
		}
	})
}
