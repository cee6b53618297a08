package features_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/poolstore/poolstore/internal/importer/sourcetest"
	"github.com/poolstore/poolstore/internal/knownissue"
)

func TestKnownIssueImportMisordersASkewedMarkerThatIsAlwaysListedLast(t *testing.T) {
	t.Parallel()
	const bucket = "skewed"
	target := startImportTarget(t, "", aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"})
	store := sourcetest.NewStore(sourcetest.Behavior{ListsMarkersLast: true})
	client := bucketClient{t, strings.TrimSuffix(target.url, bucketName) + bucket, target.credentials}
	e := &emulatedImport{Store: store, bucketClient: client, target: target, bucket: bucket, sourceURL: serveStore(t, store)}
	e.putSkewedMarker()
	e.runPass()
	e.runPass()
	var expected []string
	for _, version := range e.ListVersions() {
		expected = append(expected, version.Key+"?versionId="+version.ID)
	}
	var violation error
	if !slices.Equal(expected, e.listTargets("", 1000)) && target.RunCLI("import", "finish", bucket).ExitCode == 0 {
		violation = errors.New("`import finish` has passed a key whose versions are in another order than at the source")
	}
	knownissue.ExpectFailure(t, "bug-damage-that-goes-unnoticed.md", violation)
}
