package archive_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/internal/importer/sourcetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

const importedBucket = "imported"

// sourceTransport answers in memory.
type sourceTransport struct{ *sourcetest.Store }

func (s sourceTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	s.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// runWithImport gives test the source, and the path of its only version, after two passes.
func runWithImport(t *testing.T, test func(c *nodetest.Cluster, store *sourcetest.Store, path string)) {
	nodetest.RunWithNetwork(t, func(_ *testing.T, c *nodetest.Cluster) {
		store := sourcetest.NewStore(sourcetest.Behavior{})
		id := store.PutVersion(sourcetest.Version{Key: "key", Body: "body"})
		c.ImportSource, c.HasSSDs = sourceTransport{store}, true
		c.CreateCluster(3)
		drainStaging(c)
		runPass(c)
		runPass(c)
		test(c, store, "/"+importedBucket+"/key?versionId="+id)
	})
}

func runPass(c *nodetest.Cluster) (status importer.Status) {
	service, request := c.GetGateway().GetServices().Importer, importer.StartRequest{Bucket: importedBucket}
	request.Source = clustermap.ImportSource{URLs: []string{"http://source.invalid"}, AccessKey: "access", SecretKey: "secret"}
	request.IsForced = true
	_, err := service.Start(c.T.Context(), request)
	require.NoError(c.T, err)
	c.WaitUntil("the pass ends", func() bool {
		status, _ = service.GetStatus(c.T.Context(), importer.StatusQuery{Bucket: importedBucket})
		return status.State == control.RunCompleted || status.State == control.RunFailed
	})
	return status
}

func finishImport(c *nodetest.Cluster) error {
	_, err := c.GetGateway().GetServices().Importer.Finish(c.T.Context(), importedBucket, importer.FinishOptions{})
	return err
}

func TestSSDsMayBeLostAsSoonAsAnImportIsFinished(t *testing.T) {
	runWithImport(t, func(c *nodetest.Cluster, _ *sourcetest.Store, path string) {
		require.NoError(c.T, finishImport(c))
		loseSSDs(c, c.Servers, 0)
		restoreSet(c, 1)
		requireBody(c, path, []byte("body"))
	})
}

func TestImportCopiesTheBodiesThatARestoreHasLostAgain(t *testing.T) {
	for name, absentCount := range map[string]int{"every node": 0, "one node absent": 1} {
		t.Run(name, func(t *testing.T) {
			runWithImport(t, func(c *nodetest.Cluster, _ *sourcetest.Store, path string) {
				time.Sleep(archiveDelay)
				loseSSDs(c, c.Servers, 0)
				require.EqualValues(c.T, 1, restoreSet(c, 1).LostVersionCount)
				time.Sleep(time.Minute)
				c.CrashServers(c.Servers[:absentCount]...)
				require.ErrorContains(c.T, finishImport(c), "found 1 differences")

				require.EqualValues(c.T, 1, runPass(c).CopiedVersions)
				require.Zero(c.T, runPass(c).ChangedVersions)
				require.NoError(c.T, finishImport(c))
				requireBody(c, path, []byte("body"))
			})
		})
	}
}

func TestPassKeepsAVersionWhoseSourceAnswersOnlyAHead(t *testing.T) {
	runWithImport(t, func(c *nodetest.Cluster, store *sourcetest.Store, path string) {
		empty := sourcetest.NewStore(sourcetest.Behavior{})
		store.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
			if request.Method != http.MethodHead { // The listing hides the key, and its body is gone.
				empty.ServeHTTP(writer, request)
			}
			return request.Method != http.MethodHead
		})
		require.Zero(c.T, runPass(c).DeletedVersions)
		requireBody(c, path, []byte("body"))
	})
}

func TestImportThatAControlOverrideRevivesDeletesNothing(t *testing.T) {
	runWithImport(t, func(c *nodetest.Cluster, _ *sourcetest.Store, _ string) {
		var backups []*drivetest.FS
		for _, s := range c.Servers {
			backups = append(backups, s.Drives[0].CrashClone(nil))
		}
		require.NoError(c.T, finishImport(c))
		written := putVersion(c, "/"+importedBucket+"/written", nil)
		c.CrashServers(c.Servers...)
		for index, s := range c.Servers {
			require.NoError(c.T, s.Drives[0].ReplaceDirectory("control", backups[index]))
		}
		c.StartServers(c.Servers...)
		c.WaitForProblem(fault.ControlRolledBack)
		c.CrashServers(c.Servers[:2]...)
		c.RecoverWithoutMajority(c.GetGateway(), 0, "node-1", "node-2")
		c.StartServers(c.Servers[:2]...)
		c.ReleaseDeletionHolds()

		require.EqualValues(c.T, 1, runPass(c).FailedVersions)
		sendRequest(c, http.StatusOK, http.MethodGet, written, nil)
	})
}
