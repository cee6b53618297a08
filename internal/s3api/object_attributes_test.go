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
	"github.com/poolstore/poolstore/internal/knownissue"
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

func TestImportedVersionKeepsThePartNumbersOfItsSource(t *testing.T) {
	version := &catalog.Version{}
	version.Foreign.ID, version.Size = "source-id", 30
	version.Parts = []record.Part{{Number: 3, Size: 10}, {Number: 5, Size: 20}}
	read := func(method, number string) (selection, error) {
		return selectPart(&request{Request: &http.Request{Method: method}, query: url.Values{"partNumber": {number}}}, version)
	}
	page, err := newObjectPartsXML(&request{Request: &http.Request{}}, version)
	require.NoError(t, err)
	for index, listed := range page.Part {
		require.Equal(t, version.Parts[index].Number, listed.PartNumber)
		selected, err := read(http.MethodGet, fmt.Sprint(listed.PartNumber))
		require.NoError(t, err)
		require.Equal(t, listed.Size, selected.length)
	}
	for _, method := range []string{http.MethodGet, http.MethodHead} {
		selected, err := read(method, "1")
		require.NoError(t, err)
		require.Equal(t, &version.Parts[0], selected.part)
	}
}

// Each subset of the numbers 1 to 6 is one version.
func TestNoPartOfAnImportedVersionIsTakenForAnother(t *testing.T) {
	for subset := 1; subset < 1<<6; subset++ {
		version := &catalog.Version{}
		version.Foreign.ID = "source-id"
		for bit := range uint16(6) {
			if subset>>bit&1 == 1 {
				version.Parts = append(version.Parts, record.Part{Number: bit + 1, Size: 1})
			}
		}
		selectNumber := func(number int) (selection, error) {
			return selectPart(&request{Request: &http.Request{Method: http.MethodGet}, query: url.Values{"partNumber": {fmt.Sprint(number)}}}, version)
		}
		hasDownloadFailed, isDownloadCorrect := false, true // by the numbers from 1 to the parts count
		for index, part := range version.Parts {
			selected, err := selectNumber(int(part.Number))
			if index == 0 && part.Number == 2 && len(version.Parts) > 1 {
				require.ErrorContains(t, err, "InvalidPart")
			} else {
				require.NoError(t, err)
				require.EqualValues(t, index, selected.offset)
			}
			selected, err = selectNumber(index + 1)
			hasDownloadFailed, isDownloadCorrect = hasDownloadFailed || err != nil, isDownloadCorrect && selected.offset == int64(index)
		}
		require.True(t, hasDownloadFailed || isDownloadCorrect, "parts %v", version.Parts)
	}
}

// selectImportedPartsByPosition requests the numbers from 1 to the parts count, and returns the first refusal.
func selectImportedPartsByPosition(t *testing.T, numbers ...uint16) error {
	version := &catalog.Version{}
	version.Foreign.ID = "source-id"
	for _, number := range numbers {
		version.Parts = append(version.Parts, record.Part{Number: number, Size: 1})
	}
	for index := range numbers {
		selected, err := selectPart(&request{query: url.Values{"partNumber": {fmt.Sprint(index + 1)}}}, version)
		if err != nil {
			return err
		}
		require.EqualValues(t, index, selected.offset, "parts %v", numbers)
	}
	return nil
}

func TestImportedVersionWithGapsIsDownloadedByPosition(t *testing.T) {
	for _, numbers := range [][]uint16{{1, 3}, {3, 5}, {1, 4, 5}, {10, 20, 30}, {1, 2, 9999, 10000}} {
		require.NoError(t, selectImportedPartsByPosition(t, numbers...), "parts %v", numbers)
	}
}

func TestKnownIssueImportedVersionWithAnAmbiguousNumberIsDownloadedByPosition(t *testing.T) {
	knownissue.ExpectFailure(t, "bug-imported-parts-with-gaps.md", selectImportedPartsByPosition(t, 1, 3, 5))
}
