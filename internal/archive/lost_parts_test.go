package archive_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// openUpload has a first part on the hard disks, and a second that is only staged.
type openUpload struct {
	cluster *nodetest.Cluster
	path    string // with the upload's ID
	parts   [2][]byte
}

func startUploadWithAStagedPart(c *nodetest.Cluster) *openUpload {
	response := c.GetGateway().SendS3Request(http.MethodPost, "/archive/master?uploads", nil)
	require.Equal(c.T, http.StatusOK, response.Code)
	id := regexp.MustCompile("<UploadId>(.*)</UploadId>").FindStringSubmatch(response.Body.String())[1]
	upload := &openUpload{cluster: c, path: "/archive/master?uploadId=" + id}
	upload.parts = [2][]byte{bytes.Repeat([]byte("1"), catalog.MinPartBytes), bytes.Repeat([]byte("2"), 100_000)}
	upload.putPart(0)
	drainStaging(c)
	upload.putPart(1)
	time.Sleep(archiveDelay)
	return upload
}

func (u *openUpload) putPart(index int) {
	sendRequest(u.cluster, http.StatusOK, http.MethodPut, fmt.Sprint(u.path, "&partNumber=", index+1), u.parts[index])
}

func (u *openUpload) sendCompletion() *httptest.ResponseRecorder {
	request := "<CompleteMultipartUpload>"
	for index, part := range u.parts {
		request += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%x</ETag></Part>", index+1, md5.Sum(part))
	}
	return u.cluster.GetGateway().SendS3Request(http.MethodPost, u.path, []byte(request+"</CompleteMultipartUpload>"))
}

// requireResumable checks that the upload lacks only its staged part, and completes it.
func (u *openUpload) requireResumable() {
	c := u.cluster
	c.WaitUntil("the completion is refused for good", func() bool {
		body := u.sendCompletion().Body.String()
		require.NotContains(c.T, body, "CompleteMultipartUploadResult")
		return strings.Contains(body, "<Code>InvalidPart</Code>")
	})
	listing := c.GetGateway().SendS3Request(http.MethodGet, u.path, nil).Body.String()
	require.Contains(c.T, listing, "<PartNumber>1</PartNumber>")
	require.NotContains(c.T, listing, "<PartNumber>2</PartNumber>")
	u.putPart(1)
	c.WaitUntil("the upload is completed", func() bool {
		return strings.Contains(u.sendCompletion().Body.String(), "CompleteMultipartUploadResult")
	})
	requireBody(c, "/archive/master", bytes.Join(u.parts[:], nil))
}

func TestRestoreDropsThePartsWhoseBodiesAreLost(t *testing.T) {
	for _, absentCount := range []int{0, 2} {
		t.Run(fmt.Sprint(absentCount, " drives absent"), func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{6, 3}, func(t *testing.T, c *nodetest.Cluster) {
				upload := startUploadWithAStagedPart(c)
				loseSSDs(c, listMembers(c, 1), absentCount)
				restoreSet(c, 1)
				upload.requireResumable()
				versions := listLosses(c, 1).Versions
				require.Len(t, versions, 1)
				require.Equal(t, 2, versions[0].PartNumber)
			})
		})
	}
}

func TestLostPartOfARestoredSourceIsDroppedAndDoesNotStopTheRun(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(control.Request{Kind: control.KindPause})
		upload := startUploadWithAStagedPart(c)
		members := listMembers(c, 1)
		for _, s := range members { // The seal would make the set write its staged bytes.
			s.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
				if operation == drivetest.OperationWrite && strings.HasPrefix(name, "extents/v1/shards/") {
					return syscall.ENOMEM
				}
				return nil
			})
		}
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"}).State)
		time.Sleep(archiveDelay)
		loseSSDs(c, members, 0)
		require.EqualValues(t, 1, restoreSet(c, 1).LostVersionCount)
		time.Sleep(5 * time.Second)
		c.RequireApplied(control.Request{Kind: control.KindResume})
		require.True(t, c.RequireRunCompletes().SafeToPowerOff)
		upload.requireResumable()
	})
}

func TestNoUploadIsCompletedFromAPartThatARestoreHasNotChecked(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		upload := startUploadWithAStagedPart(c)
		members := listMembers(c, 1)
		loseSSDs(c, members, 0)
		var isCheckBlocked atomic.Bool
		isCheckBlocked.Store(true)
		for _, s := range members {
			s.Drives[0].SetFaultHook(func(_ drivetest.Operation, name string) error {
				if isCheckBlocked.Load() && strings.HasPrefix(name, "extents/v1/shards/") {
					return syscall.ENOMEM
				}
				return nil
			})
		}
		status := startRestore(c, 1)
		c.WaitUntil("the set takes writes", func() bool {
			return c.GetGateway().SendS3Request(http.MethodPut, "/archive/empty", nil).Code == http.StatusOK
		})
		require.Contains(t, upload.sendCompletion().Body.String(), "<Code>ServiceUnavailable</Code>")
		isCheckBlocked.Store(false)
		followRestore(c, status)
		upload.requireResumable()
	})
}
