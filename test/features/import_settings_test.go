package features_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const enabledVersioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"

func TestImportRefusesChangesOfTheSettingsThatItCopies(t *testing.T) {
	t.Parallel()
	source := startSourceProxy(t)
	source.putVersion("key", "body")
	a := source.startTarget()
	a.runPass()
	a.requireStatus(http.StatusConflict, "PUT", "?versioning", enabledVersioning)

	source.setVersioning("Enabled")
	a.runPass()
	a.setVersioning("Enabled") // changes nothing
	a.requireStatus(http.StatusConflict, "PUT", "?object-lock", enabledObjectLock)
	a.finishImport()
	a.requireSuccess("PUT", "?object-lock", enabledObjectLock)
}

func TestImportKeepsTheProtectionsOfItsBucket(t *testing.T) {
	t.Parallel()
	source := startSourceProxy(t)
	source.putVersion("key", "body")
	a := source.startTarget()
	a.requireSuccess("PUT", "", "")
	a.setVersioning("Enabled")
	a.requireRefusal("has versioning enabled", a.listStartArguments()...)

	source.setVersioning("Enabled")
	a.requireSuccess("PUT", "?object-lock", enabledObjectLock) // the refusal has not claimed the bucket
	a.requireRefusal("has Object Lock", a.listStartArguments()...)
	source.requireSuccess("PUT", "?object-lock", enabledObjectLock)
	a.runPass()

	source.setInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		return request.URL.Query().Has("object-lock") && writeS3Error(writer, http.StatusNotImplemented, "NotImplemented")
	})
	a.requireRefusal("has Object Lock", a.listStartArguments()...)
	a.requireSuccess("GET", "?object-lock", "")
}

// A start resolves its options and checks its source against the import as it was when the command began.
func TestDelayedImportStartDoesNotReplaceALaterPass(t *testing.T) {
	t.Parallel()
	source := startSourceProxy(t)
	a := source.startTarget()
	a.runPass()
	arrived, released := make(chan struct{}), make(chan struct{})
	source.setInterceptor(func(http.ResponseWriter, *http.Request) bool {
		if source.intercept.Swap(nil) != nil {
			close(arrived)
			<-released
		}
		return false
	})
	output := make(chan string, 1)
	go func() { output <- a.RunCLI("import", "start", bucketName).Stderr }()
	<-arrived
	later := a.RunCLI(a.listStartArguments("--connections", "7")...)
	close(released)
	require.Zero(t, later.ExitCode, later.Stderr)
	require.Contains(t, <-output, "was changed by another command")
	require.EqualValues(t, 2, a.getImport().Pass)
}

// answerSubresources serves documents for the bucket's subresources. An Error document has the status 403.
func (e *emulatedImport) answerSubresources(documents map[string]string) {
	e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		document, exists := documents[strings.TrimSuffix(request.URL.RawQuery, "=")]
		if strings.HasPrefix(document, "<Error>") {
			writer.WriteHeader(http.StatusForbidden)
		}
		if exists {
			_, _ = fmt.Fprint(writer, document)
		}
		return exists
	})
}

func testUncopiedSettings(e *emulatedImport) {
	e.putBody("key", "body")
	e.answerSubresources(map[string]string{
		"encryption": "<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>AES256" +
			"</SSEAlgorithm></ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>",
		"policy":       `{"Statement": [{"Effect": "Deny"}]}`,
		"notification": "<NotificationConfiguration><QueueConfiguration/></NotificationConfiguration>",
		"replication":  "<Error><Code>AccessDenied</Code></Error>",
		"website":      "<html><body>maintenance</body></html>",
		// These are the defaults.
		"logging":        "<BucketLoggingStatus/>",
		"requestPayment": "<RequestPaymentConfiguration><Payer>BucketOwner</Payer></RequestPaymentConfiguration>",
		"acl": "<AccessControlPolicy><Owner><ID>a</ID></Owner><AccessControlList><Grant><Grantee><ID>a</ID></Grantee></Grant>" +
			"</AccessControlList></AccessControlPolicy>",
	})
	const expectedNames = `not copied:? +default encryption, policy, notifications\n.* quota \(.*\n.* replication \(.*AccessDenied.*\n.* website \(`
	require.Regexp(e.t, expectedNames+"(?s).*would be refused.*--accept-plaintext", e.runCommand(0, "start", "--dry-run"))
	require.Regexp(e.t, "has default encryption.*--accept-plaintext", e.runCommand(1, "start"))
	e.requireStatus(http.StatusNotFound, "HEAD", "", "")
	require.Regexp(e.t, expectedNames, e.runCommand(0, "start", "--accept-plaintext", "--wait"))
	e.finishImport()
}

// The bucket has no default encryption, and the start examines only its first version.
func testEncryptedVersion(e *emulatedImport) {
	e.putBody("z-secret", "body")
	e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		if strings.HasSuffix(request.URL.Path, "/z-secret") {
			writer.Header().Set("X-Amz-Server-Side-Encryption", "AES256")
		}
		return false
	})
	require.Regexp(e.t, `"z-secret".* is encrypted`, e.runCommand(1, "start"))
	plainID := e.putBody("plain", "body")
	e.runCommand(1, "start", "--wait")
	require.Regexp(e.t, "z-secret.*AES256.*--accept-plaintext", e.runCommand(0, "report"))
	require.Equal(e.t, []string{"plain?versionId=" + plainID}, e.listTargets("", 10))
	e.finishImport("--accept-plaintext")
}

func testLongDefaultRetention(e *emulatedImport) {
	for period, exitCode := range map[string]int{"<Years>101</Years>": 1, "<Days>36501</Days>": 1, "<Years>100</Years>": 0} {
		e.answerSubresources(map[string]string{"object-lock": "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>" +
			"<Rule><DefaultRetention><Mode>COMPLIANCE</Mode>" + period + "</DefaultRetention></Rule></ObjectLockConfiguration>"})
		require.Equal(e.t, exitCode == 1, strings.Contains(e.runCommand(exitCode, "start"), "the limit here is 100 years"), period)
	}
}
