package s3api

import (
	"encoding/xml"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func (g *testGateway) setFinishedImport(t *testing.T) {
	require.NoError(t, g.UpdateBucket(t.Context(), "videos", func(bucket *clustermap.Bucket) error {
		bucket.Import = &clustermap.Import{State: clustermap.ImportFinished, SequenceBase: clustermap.ImportSequenceSpan}
		return nil
	}))
}

func TestUploadThatPrecedesAnImportIsAValidMarker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		var uploads [2]struct {
			ID string `xml:"UploadId"`
		}
		for index := range uploads {
			response := gateway.requireSuccess(t, http.MethodPost, "/videos/key?uploads", "")
			require.NoError(t, xml.Unmarshal(response.Body.Bytes(), &uploads[index]))
		}
		gateway.setFinishedImport(t)
		const target = "/videos?uploads&key-marker=key&upload-id-marker="
		page := gateway.requireSuccess(t, http.MethodGet, target+uploads[0].ID, "").Body.String()
		require.Contains(t, page, "<UploadId>"+uploads[1].ID)
		require.NotContains(t, page, "<UploadId>"+uploads[0].ID)
		for _, marker := range []string{"null", "foreign"} {
			require.Equal(t, "InvalidArgument", getErrorCode(t, gateway.sendAsAdmin(http.MethodGet, target+marker, "")))
		}
	})
}

func TestMarkerWithoutAPositionDoesNotRestartItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.setFinishedImport(t)
		gateway.requireSuccess(t, http.MethodPut, "/videos?versioning", configurationExamples[0].document)
		gateway.requireSuccess(t, http.MethodPut, "/videos/key", "body")
		for _, marker := range []string{"null", "foreign"} {
			target := "/videos?versions&version-id-marker=" + marker
			require.Equal(t, "InvalidArgument", getErrorCode(t, gateway.sendAsAdmin(http.MethodGet, target+"&key-marker=key", "")))
			page := gateway.requireSuccess(t, http.MethodGet, target+"&key-marker=deleted", "").Body.String()
			require.Contains(t, page, "<Key>key</Key>", "the position in a key without versions does not matter")
			gateway.requireSuccess(t, http.MethodGet, target+"&key-marker=key&prefix=other/", "") // which must reveal nothing of key
		}
	})
}
