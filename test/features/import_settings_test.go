package features_test

import (
	"net/http"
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
