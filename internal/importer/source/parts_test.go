package source

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/knownissue"
)

func TestPartsAreNumberedFromOneOnlyIfTheStoreLacksAttributes(t *testing.T) {
	for _, refusal := range []struct {
		status        int
		body          string
		isUnsupported bool
	}{
		{http.StatusNotImplemented, "", true},
		{http.StatusBadRequest, "<Error><Code>InvalidArgument</Code></Error>", true},
		{http.StatusMethodNotAllowed, "<Error><Code>MethodNotAllowed</Code></Error>", true},
		{http.StatusBadRequest, "<Error><Code>ExpiredToken</Code></Error>", false},
		{http.StatusBadRequest, "<html>Bad Request</html>", false},
		{http.StatusNotFound, "<html>Not Found</html>", false},
		{http.StatusNotFound, "<Error><Code>NoSuchKey</Code></Error>", false},
		{http.StatusForbidden, "<Error><Code>AccessDenied</Code></Error>", false},
	} {
		client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
			if number, err := strconv.Atoi(request.URL.Query().Get("partNumber")); err == nil {
				writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%[1]d/2", number-1))
				return
			}
			writer.WriteHeader(refusal.status)
			_, _ = fmt.Fprint(writer, refusal.body)
		})
		client.config.MaxAttempts = 1
		found, err := client.readLayout(t.Context(), "k", &Version{ID: "1", ETag: "etag-2", Size: 2})
		if refusal.isUnsupported {
			assert.NoError(t, err, refusal)
			assert.Len(t, found.parts, 2, refusal)
		} else {
			assert.ErrorContains(t, err, "GetObjectAttributes", refusal)
		}
	}
}

func TestKnownIssueTransientNotImplementedRenumbersParts(t *testing.T) {
	client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		switch number, err := strconv.Atoi(query.Get("partNumber")); {
		case err == nil:
			writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%[1]d/2", number-1))
		case query.Get("versionId") == "refused":
			writer.WriteHeader(http.StatusNotImplemented)
		default:
			_, _ = fmt.Fprint(writer, "<GetObjectAttributesResponse><ObjectParts><Part><PartNumber>1</PartNumber><Size>1</Size></Part>"+
				"<Part><PartNumber>3</PartNumber><Size>1</Size></Part></ObjectParts></GetObjectAttributesResponse>")
		}
	})
	_, _ = client.readLayout(t.Context(), "k", &Version{ID: "refused", ETag: "etag-2", Size: 2}) // A fix may fail this version.
	found, violation := client.readLayout(t.Context(), "k", &Version{ID: "1", ETag: "etag-2", Size: 2})
	require.NoError(t, violation)
	require.Len(t, found.parts, 2)
	if number := found.parts[1].Number; number != 3 {
		violation = fmt.Errorf("part 3 has the number %d", number)
	}
	knownissue.ExpectFailure(t, "bug-import-renumbers-parts-after-a-refusal.md", violation)
}
