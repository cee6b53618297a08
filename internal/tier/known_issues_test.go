package tier

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

// markerlessBucket answers a delete without a version ID by making the version noncurrent, and adds no marker.
type markerlessBucket struct{ suspendedBucket }

func (b markerlessBucket) RoundTrip(request *http.Request) (*http.Response, error) {
	defer delete(b.suspendedBucket, "null")
	return b.suspendedBucket.RoundTrip(request)
}

func TestKnownIssueDeleteLeavesAVersionThatHasNoMarker(t *testing.T) {
	bucket := markerlessBucket{suspendedBucket{"first": true}}
	require.NoError(t, newClient(*tiertest.NewConfig("COLD"), bucket).Delete(t.Context(), "object"))
	var violation error
	if len(bucket.suspendedBucket) > 0 {
		violation = fmt.Errorf("after a successful delete, the tier has the versions %v", bucket.suspendedBucket)
	}
	knownissue.ExpectFailure(t, "bug-damage-that-goes-unnoticed.md", violation)
}
