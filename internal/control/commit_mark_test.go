package control_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

func TestCleanShutdownLeavesAnExactCommitMark(t *testing.T) {
	runWithSSDs(t, []int{3}, func(t *testing.T, c *testCluster) {
		time.Sleep(15 * time.Second) // the preferred leader takes over
		voters := c.listCatalogVoters()
		leader, gateway := voters[0], voters[1]
		c.putObjects(1, 0)
		// A write arrives while the leader stores its last mark.
		isStoring, release := make(chan struct{}, 1), make(chan struct{})
		leader.drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && name == "catalog.mark.tmp" {
				isStoring <- struct{}{}
				<-release
			}
			return nil
		})
		closed := make(chan error)
		go func() { closed <- leader.Close() }()
		<-isStoring
		before := gateway.GetServices().CatalogServer.GetSet(1).Group().GetStatus()
		require.Equal(t, http.StatusOK, gateway.sendS3Request(http.MethodPut, "/"+bucketName+"/late", nil).Code)
		time.Sleep(200 * time.Millisecond) // the follower learns of the commit
		after := gateway.GetServices().CatalogServer.GetSet(1).Group().GetStatus()
		close(release)
		require.NoError(t, <-closed)
		leader.Node = nil

		content, err := drive.ReadFile(leader.drives[0], "catalog.mark", 1)
		require.NoError(t, err)
		expectedIndex := before.CommitIndex
		if after.Term == before.Term { // The stopped leader has acknowledged the write.
			expectedIndex = after.CommitIndex
		}
		reader := codec.NewReader(content)
		require.EqualValues(t, 1, reader.Uvarint())
		require.GreaterOrEqual(t, reader.Uvarint(), expectedIndex)
	})
}
