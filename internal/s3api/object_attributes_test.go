package s3api

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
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
		for index, uploadedNumber := range []int{2, 5} {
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
			require.Equal(t, index+1, listed.PartNumber, "SDKs download the parts from 1 to their count")
			require.Equal(t, listed.Size, len(body))
			require.Equal(t, len(bodies[uploadedNumber]), len(body))
			require.Equal(t, uploadedNumber == 2, page.ObjectParts.IsTruncated)
			marker = page.ObjectParts.NextPartNumberMarker
		}
		require.Equal(t, "InvalidPart", getErrorCode(t, gateway.sendAsAdmin(http.MethodGet, "/videos/key?partNumber=5", "")))
	})
}

// Earlier releases stored the source's numbers. Each subset of the numbers 1 to 6 is one such version.
func TestPartsOfAnImportedVersionAreNumberedFromOne(t *testing.T) {
	for subset := 1; subset < 1<<6; subset++ {
		version := &catalog.Version{}
		version.External.ID = "source-id"
		for bit := range uint16(6) {
			if subset>>bit&1 == 1 {
				version.Parts = append(version.Parts, record.Part{Number: bit + 1, Size: int64(bit) + 1})
				version.Size += int64(bit) + 1
			}
		}
		selectNumber := func(number int) (selection, error) {
			return selectPart(&request{query: url.Values{"partNumber": {strconv.Itoa(number)}}}, version)
		}
		page, err := newObjectPartsXML(&request{Request: &http.Request{}}, version)
		require.NoError(t, err)
		var offset int64
		for index, listed := range page.Part {
			require.EqualValues(t, index+1, listed.PartNumber, "parts %v", version.Parts)
			selected, err := selectNumber(index + 1)
			require.NoError(t, err)
			require.Equal(t, selection{offset, listed.Size, true, &version.Parts[index]}, selected)
			offset += selected.length
		}
		require.Equal(t, version.Size, offset)
		_, err = selectNumber(len(version.Parts) + 1)
		require.ErrorContains(t, err, "InvalidPart")
	}
}
