package s3api

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestListedPartNumbersSelectTheListedParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		upload := gateway.createUpload(t, "/videos/key")
		bodies := map[int]string{2: strings.Repeat("a", 5<<20), 5: "last"}
		for number, body := range bodies {
			gateway.requireSuccess(t, http.MethodPut, fmt.Sprint(upload, "&partNumber=", number), body)
		}
		gateway.requireSuccess(t, http.MethodPost, upload, formatCompleteDocument(bodies, 2, 5))
		marker := 0
		for _, uploadedNumber := range []int{2, 5} {
			var page struct {
				ObjectParts struct {
					NextPartNumberMarker int
					IsTruncated          bool
					Part                 struct{ PartNumber, Size int }
				}
			}
			response := gateway.requireSuccess(t, http.MethodGet, "/videos/key?attributes", "", "X-Amz-Object-Attributes", "ObjectParts",
				"X-Amz-Max-Parts", "1", "X-Amz-Part-Number-Marker", strconv.Itoa(marker))
			require.NoError(t, xml.Unmarshal(response.Body.Bytes(), &page))
			listed := page.ObjectParts.Part
			body := gateway.readObject(t, fmt.Sprint("/videos/key?partNumber=", listed.PartNumber))
			require.Equal(t, uploadedNumber, listed.PartNumber)
			require.Equal(t, listed.Size, len(body))
			require.Equal(t, len(bodies[uploadedNumber]), len(body))
			require.Equal(t, uploadedNumber == 2, page.ObjectParts.IsTruncated)
			marker = page.ObjectParts.NextPartNumberMarker
		}
		for _, number := range []string{"1", "3", "6"} {
			require.Equal(t, "InvalidPart", getErrorCode(t, gateway.sendAsAdmin(http.MethodGet, "/videos/key?partNumber="+number, "")))
		}
		require.Equal(t, "2", gateway.requireSuccess(t, http.MethodHead, "/videos/key?partNumber=1", "").Header().Get("X-Amz-Mp-Parts-Count"))
	})
}
