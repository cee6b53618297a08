package walk_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

// expectedVersion is an acknowledged version. A marker has no body.
type expectedVersion struct{ id, body string }

// bucketModel is a versioned bucket and the version lists that it must have, newest first.
type bucketModel struct {
	t        *testing.T
	client   *s3.Client
	lister   *s3client.Conn
	name     *string
	versions map[string][]expectedVersion
}

func (f *fixture) createBucket() *bucketModel {
	gateway := f.GetPoolNodes("pool-2")[0]
	lister := s3client.NewConn(s3client.Endpoint{Address: gateway.Endpoint}, s3client.Credentials{AccessKey: f.AccessKey, SecretKey: f.SecretKey}, time.Minute)
	f.t.Cleanup(lister.Close)
	b := &bucketModel{f.t, f.ConnectS3(gateway), lister, aws.String("archive"), map[string][]expectedVersion{}}
	_, err := b.client.CreateBucket(f.t.Context(), &s3.CreateBucketInput{Bucket: b.name})
	require.NoError(f.t, err)
	return b
}

func (b *bucketModel) setVersioning(status types.BucketVersioningStatus) {
	_, err := b.client.PutBucketVersioning(b.t.Context(), &s3.PutBucketVersioningInput{Bucket: b.name, VersioningConfiguration: &types.VersioningConfiguration{Status: status}})
	require.NoError(b.t, err)
}

func (b *bucketModel) forgetVersion(key, id string) {
	b.versions[key] = slices.DeleteFunc(b.versions[key], func(version expectedVersion) bool { return version.id == id })
}

func (b *bucketModel) expectVersion(key string, id *string, body string) {
	if id == nil {
		id = aws.String("null")
	}
	b.forgetVersion(key, *id)
	b.versions[key] = slices.Insert(b.versions[key], 0, expectedVersion{*id, body})
}

func (b *bucketModel) putVersion(key string) {
	body := fmt.Sprint(key, b.versions[key])
	output, err := b.client.PutObject(b.t.Context(), &s3.PutObjectInput{Bucket: b.name, Key: &key, Body: strings.NewReader(body)})
	require.NoError(b.t, err)
	b.expectVersion(key, output.VersionId, body)
}

func (b *bucketModel) putMarker(key string) {
	output, err := b.client.DeleteObject(b.t.Context(), &s3.DeleteObjectInput{Bucket: b.name, Key: &key})
	require.NoError(b.t, err)
	b.expectVersion(key, output.VersionId, "")
}

func (b *bucketModel) deleteVersion(key string, index int) {
	id := b.versions[key][index].id
	_, err := b.client.DeleteObject(b.t.Context(), &s3.DeleteObjectInput{Bucket: b.name, Key: &key, VersionId: &id})
	require.NoError(b.t, err)
	b.forgetVersion(key, id)
}

func (b *bucketModel) requireExpectedContent() {
	var expected, listed []string
	for _, key := range slices.Sorted(maps.Keys(b.versions)) {
		for index, version := range b.versions[key] {
			expected = append(expected, fmt.Sprint(key, version.id, version.body == "", index == 0))
			if version.body != "" {
				require.Equal(b.t, version.body, b.readBody(key, &version.id))
			}
			if index == 0 {
				require.Equal(b.t, version.body, b.readBody(key, nil))
			}
		}
	}
	for cursor := (s3client.ListCursor{}); !cursor.Done; {
		var err error
		cursor, err = b.lister.ListVersions(*b.name, cursor, func(entry *s3client.ListEntry) {
			listed = append(listed, fmt.Sprint(string(entry.Key), string(entry.VersionID), entry.IsMarker, entry.IsLatest))
		})
		require.NoError(b.t, err)
	}
	require.Equal(b.t, expected, listed)
}

// readBody returns "" for NoSuchKey.
func (b *bucketModel) readBody(key string, id *string) string {
	output, err := b.client.GetObject(b.t.Context(), &s3.GetObjectInput{Bucket: b.name, Key: &key, VersionId: id})
	if err != nil {
		require.ErrorAs(b.t, err, new(*types.NoSuchKey))
		return ""
	}
	body, err := io.ReadAll(output.Body)
	require.NoError(b.t, err)
	require.NoError(b.t, output.Body.Close())
	return string(body)
}

// Every key changes while the walk is held at each step, so the changes reach keys
// behind the batches in flight, inside them and ahead of them.
func TestChangesBehindInsideAndAheadOfTheBatch(t *testing.T) {
	const keyCount = 96
	f := startFixture(t, harness.SmallShape)
	bucket := f.createBucket()
	bucket.setVersioning(types.BucketVersioningStatusEnabled)
	for index := range 3 * keyCount {
		bucket.putVersion(fmt.Sprint("key-", index%keyCount))
	}
	f.setBreakpoint("remove")
	f.MustRunCLI("decommission", "start", "pool-1")
	f.waitForBreakpoint("remove")
	previous := "remove"
	for round, step := range []string{"copy", "verify_data", "import", "verify_records"} {
		f.setBreakpoint(step)
		f.clearBreakpoint(previous)
		f.waitForBreakpoint(step)
		previous = step
		for index := range keyCount {
			switch key := fmt.Sprint("key-", index); (index + round) % 4 {
			case 0:
				bucket.putVersion(key)
			case 1:
				bucket.deleteVersion(key, len(bucket.versions[key])-1)
			case 2:
				bucket.deleteVersion(key, 0)
			case 3:
				bucket.putMarker(key)
			}
		}
		require.Positive(t, f.sumStepRecords("remove"), "versions behind the batches")
		require.Positive(t, f.countVersionsInFlight(), "versions inside the batches")
		require.Less(t, f.sumStepRecords("copy"), 3*keyCount, "versions ahead of the batches")
		bucket.requireExpectedContent()
	}
	f.clearBreakpoint(previous)
	f.finishAndKillSource()
	bucket.requireExpectedContent()
}

func TestNoVersionLandsOnADrainingPool(t *testing.T) {
	f := startFixture(t, harness.SmallShape)
	bucket := f.createBucket()
	bucket.setVersioning(types.BucketVersioningStatusEnabled)
	bucket.putVersion("key-0")
	f.setBreakpoint("copy")
	f.MustRunCLI("decommission", "start", "pool-1")
	for index := range 60 {
		bucket.client = f.ConnectS3(f.Nodes[index%len(f.Nodes)])
		bucket.putVersion(fmt.Sprint("key-", index))
		bucket.putMarker(fmt.Sprint("key-", index))
	}
	require.Eventually(t, func() bool { return f.getStatus().Sets[1].VersionCount == 120 }, waitTimeout, pollInterval)
	require.EqualValues(t, 1, f.getStatus().Sets[0].VersionCount)
}

func TestUnusualHistoriesAndKeysMoveIntact(t *testing.T) {
	f := startFixture(t, harness.SmallShape)
	bucket := f.createBucket()
	for _, key := range []string{"a", "a/", "a/b", "a//b", "..", strings.Repeat("k", 1024), "overwritten"} {
		bucket.putVersion(key) // before versioning
	}
	bucket.setVersioning(types.BucketVersioningStatusEnabled)
	for _, history := range []string{"D", "DD", "DP", "PD", "PDPDD", "P"} {
		for _, operation := range history {
			map[rune]func(string){'P': bucket.putVersion, 'D': bucket.putMarker}[operation](history)
		}
	}
	bucket.setVersioning(types.BucketVersioningStatusSuspended)
	bucket.putMarker("P") // a null marker
	f.setBreakpoint("import")
	f.MustRunCLI("decommission", "start", "pool-1")
	f.waitForBreakpoint("import")
	bucket.putVersion("overwritten")
	bucket.setVersioning(types.BucketVersioningStatusEnabled)
	bucket.putVersion("P")
	bucket.requireExpectedContent()
	f.clearBreakpoint("import")
	f.finishAndKillSource()
	bucket.requireExpectedContent()
}

func TestWorkerThatOutlivesAReversalRemovesNothing(t *testing.T) {
	f := startFixture(t, harness.SmallShape)
	session := f.LoadVersions(bench.Mixed(), 1000)
	traffic := session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 200})
	f.setBreakpoint("verify_records")
	f.MustRunCLI("decommission", "start", "pool-1")
	f.waitForBreakpoint("verify_records")
	f.MustRunCLI("decommission", "stop", "pool-1")
	f.clearBreakpoint("verify_records")
	f.MustRunCLI("rebalance", "start", "--wait")
	f.MustRunCLI("decommission", "start", "pool-1", "--wait")
	require.NoError(t, traffic.Stop().Err())
	f.finishAndAudit(session)
}

func TestHundredsOfStartsAndStopsWithLargeBodiesInFlight(t *testing.T) {
	f := startFixture(t, harness.SmallShape)
	workload := bench.Small()
	workload.StoredSizes = bench.Sizes{Median: 1 << 20, Min: 1 << 10, Max: 24 << 20, Sigma: 1.5}
	session := f.LoadVersions(workload, 60)
	f.MustRunCLI("migration", "throttle", "20MiB/s")
	operator := f.ConnectAdmin()
	for round := range 100 {
		_, err := operator.StartDecommission(t.Context(), "pool-1")
		require.NoError(t, err)
		time.Sleep(time.Duration(round%10) * 10 * time.Millisecond)
		_, err = operator.StopDecommission(t.Context(), "pool-1")
		require.NoError(t, err)
	}
	f.MustRunCLI("migration", "throttle", "max")
	f.MustRunCLI("decommission", "start", "pool-1")
	f.finishAndAudit(session)
}

func TestMoveToADegradedTargetSurvivesFurtherDriveLosses(t *testing.T) {
	f := startFixture(t, devcluster.PoolShape{NodeCount: 5, DriveCount: 1, SetSize: 5, Parity: 1})
	session := f.LoadVersions(bench.Mixed(), 1000)
	f.setBreakpoint("copy")
	f.MustRunCLI("decommission", "start", "pool-1")
	f.waitForBreakpoint("copy")
	targets := f.GetPoolNodes("pool-2")
	require.NoError(t, targets[4].Kill())
	f.clearBreakpoint("copy")
	// If the killed node had no control vote yet, pool-1 keeps one. The data must not depend on the pool either way.
	var run control.RunStatus
	f.DecodeCLI(&run, "decommission", "status", "pool-1", "--wait")
	require.True(t, run.State == control.RunCompleted && run.Account.Balanced)
	require.True(t, run.SafeToPowerOff || strings.Contains(run.Message, "no other node has taken its control vote"), run.Message)
	require.NoError(t, devcluster.KillNodes(f.GetPoolNodes("pool-1")...))
	// The set drops the extents that the kill has made the walk abandon. The pause keeps
	// the node from creating a file that the listing lacks, but not from ending an unlink.
	require.NoError(t, targets[0].Pause())
	truncatedCount := 0
	for _, path := range f.listShardFiles("pool-2") {
		if !strings.HasPrefix(path, targets[0].Drives[0]) {
			continue
		}
		if err := os.Truncate(path, 0); !errors.Is(err, os.ErrNotExist) {
			require.NoError(t, err)
			truncatedCount++
		}
	}
	require.NoError(t, targets[0].Resume())
	require.Positive(t, truncatedCount)
	f.RequireCleanAudit(session)
}
