package catalogserver_test

import (
	"crypto/md5"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

const testBucket clustermap.BucketID = 1

// fixture is a cluster with one bucket, in which versioning starts as enabled.
type fixture struct {
	*catalogtest.Cluster
	t      *testing.T
	client *catalogclient.Client
}

func runWithFixture(t *testing.T, setCount int, test func(*testing.T, *fixture)) {
	runAtFormat(t, setCount, clustermap.NewestFormatVersion, test)
}

func runAtFormat(t *testing.T, setCount int, format clustermap.FormatVersion, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := catalogtest.NewClusterAtFormat(t, setCount, format)
		f := &fixture{cluster, t, cluster.Gateway.Client}
		f.setVersioning(clustermap.VersioningEnabled)
		test(t, f)
	})
}

func (f *fixture) setVersioning(versioning clustermap.Versioning) {
	f.PutBucket(clustermap.Bucket{ID: testBucket, Name: "bucket", Versioning: versioning})
}

func newTarget(key string) catalog.Target { return catalog.Target{Bucket: testBucket, Key: key} }

func newPutRequest(key, body string) *catalog.PutRequest {
	immutable := record.Immutable{Size: int64(len(body)), MD5: md5.Sum([]byte(body))}
	return &catalog.PutRequest{Target: newTarget(key), Immutable: immutable, Body: catalog.Body{Data: []byte(body)}}
}

func (f *fixture) putVersion(key, body string) catalog.Selector {
	f.t.Helper()
	result, err := f.client.PutVersion(f.t.Context(), newPutRequest(key, body))
	require.NoError(f.t, err)
	return catalog.Selector{Sequence: result.Sequence}
}

func (f *fixture) deleteVersion(key string, selector catalog.Selector) catalog.WriteResult {
	f.t.Helper()
	result, err := f.client.DeleteVersion(f.t.Context(), &catalog.DeleteRequest{
		Target: newTarget(key), Version: selector,
	})
	require.NoError(f.t, err)
	return result
}

func (f *fixture) getVersion(key string, selector catalog.Selector) (*catalog.Version, error) {
	return f.client.GetVersion(f.t.Context(), &catalog.GetRequest{
		Target: newTarget(key), Version: selector, WithBody: true,
	})
}

func (f *fixture) requireBody(key string, selector catalog.Selector, expected string) *catalog.Version {
	f.t.Helper()
	version, err := f.getVersion(key, selector)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, string(version.Body))
	return version
}

func (f *fixture) getCounts(set clustermap.SetID) clustermap.VersionCounts {
	f.t.Helper()
	summary, err := f.client.GetSummary(f.t.Context(), set)
	require.NoError(f.t, err)
	return summary.Stored
}
