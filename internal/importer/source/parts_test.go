package source

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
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
		found, err := client.readLayout(t.Context(), "k", &Version{ID: "1", ETag: "etag-2", Size: 2})
		if refusal.isUnsupported {
			assert.NoError(t, err, refusal)
			assert.Len(t, found.parts, 2, refusal)
		} else {
			assert.ErrorContains(t, err, "GetObjectAttributes", refusal)
		}
	}
}
