package control_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// listBodilessKeys returns the distinct keys of `object lost`, and calls beforePage with the index of each page.
func listBodilessKeys(c *nodetest.Cluster, beforePage func(index int)) map[string]bool {
	keys := map[string]bool{}
	for index, cursor := 0, new(archive.BodilessCursor); cursor != nil; index++ {
		beforePage(index)
		page, err := connectRootClient(c).ListBodilessVersions(c.T.Context(), *cursor)
		require.NoError(c.T, err)
		for _, version := range page.Versions {
			keys[version.Key] = true
		}
		cursor = page.Next
	}
	return keys
}

// storeBodilessVersion leaves the record of the key "master" on set 3, without its body.
func storeBodilessVersion(c *nodetest.Cluster) {
	path := putVersion(c, "/"+nodetest.BucketName+"/master", []byte("body"))
	c.RequireApplied(control.Request{Kind: control.KindPause})
	require.Equal(c.T, control.OperationApplied, c.ExecuteCommand(newDrainRequest("pool-1", "pool-3")).State)
	response := c.GetGateway().SendS3Request(http.MethodDelete, path+"&tagging", nil)
	require.Equal(c.T, http.StatusNoContent, response.Code, response.Body.String())
	c.WaitUntilHealthy()
	losePool(c, "pool-1")
	abandonPool(c, "pool-1")
	forgetLostObjects(c)
}

func TestScanFindsABodilessVersionThatMovesToALowerSetBetweenTwoPages(t *testing.T) {
	t.Parallel()
	const lastPage = 5 // Each of two passes has a page for each set, and one for its end.
	for startPage := range lastPage + 1 {
		for endPage := max(startPage, 1); endPage <= lastPage; endPage++ {
			t.Run(fmt.Sprintf("from page %d to page %d", startPage, endPage), func(t *testing.T) {
				nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
					storeBodilessVersion(c)
					keys := listBodilessKeys(c, func(index int) {
						if index == startPage {
							require.Equal(t, control.OperationApplied, c.ExecuteCommand(newDrainRequest("pool-3", "pool-2")).State)
						}
						if index == endPage {
							resumeAtFullSpeed(c)
							c.RequireRunCompletes()
						}
					})
					require.Equal(t, map[string]bool{"master": true}, keys)
				})
			})
		}
	}
}
