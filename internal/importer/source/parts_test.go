package source

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/record"
)

func TestOnlyAStoreWithoutAttributesHasItsPartsFoundWithoutThem(t *testing.T) {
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

func TestTransientNotImplementedFailsOnlyItsOwnVersion(t *testing.T) {
	client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("versionId") == "refused" {
			writer.WriteHeader(http.StatusNotImplemented)
			return
		}
		_, _ = fmt.Fprint(writer, "<GetObjectAttributesResponse><ObjectParts><Part><PartNumber>1</PartNumber><Size>1</Size></Part>"+
			"<Part><PartNumber>3</PartNumber><Size>2</Size></Part></ObjectParts></GetObjectAttributesResponse>")
	})
	client.config.ObjectAttributes = client.detectObjectAttributes(t.Context(), "k", "1")
	_, err := client.readLayout(t.Context(), "k", &Version{ID: "refused", ETag: "etag-2", Size: 3})
	require.ErrorIs(t, err, ErrUnreadable)
	found, err := client.readLayout(t.Context(), "k", &Version{ID: "1", ETag: "etag-2", Size: 3})
	require.NoError(t, err)
	require.Equal(t, []record.Part{{Number: 1, Size: 1}, {Number: 2, Size: 2}}, found.parts)
}
