package node_test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/lifecycle"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

const transformedBucket = "transformed"

// unknownKey is in no settings, so whatever works with these bodies needs no key.
var unknownKey = record.KeyReference{ID: 1}

// transformedBody has unrelated plain and stored bytes, as an encrypted body has.
type transformedBody struct{ plain, stored []byte }

func (b transformedBody) describe() record.Immutable {
	return record.Immutable{
		Size: int64(len(b.plain)), BodyCRC: checksum.ComputeCRC64(b.stored), MD5: md5.Sum(b.plain),
		Transform: record.Transform{Key: unknownKey, Salt: record.Salt{1}, StoredSize: int64(len(b.stored)), PlainCRC: checksum.ComputeCRC64(b.plain)},
	}
}

// transformFixture writes records as a gateway does that transforms bodies.
type transformFixture struct {
	*nodetest.Cluster
	gateway *nodetest.Server // of pool-2
	objects *objects.Service
	random  *rand.ChaCha8
	bodies  map[string]transformedBody
}

func (f *transformFixture) generateBody(plainSize, storedSize int) transformedBody {
	body := transformedBody{make([]byte, plainSize), make([]byte, storedSize)}
	_, _ = f.random.Read(body.plain)
	_, _ = f.random.Read(body.stored)
	return body
}

func (f *transformFixture) getTarget(key string) catalog.Target {
	return catalog.Target{Bucket: f.gateway.GetAgent().GetSettings().GetBucket(transformedBucket).ID, Key: key}
}

func (f *transformFixture) storeBody(key string, body transformedBody, commit func(*catalog.PutRequest) (catalog.WriteResult, error)) {
	require.NoError(f.T, f.objects.StoreVerified(f.T.Context(), f.getTarget(key), bytes.NewReader(body.stored), int64(len(body.stored)),
		func(stored catalog.Body, _ uint64) error {
			_, err := commit(&catalog.PutRequest{Target: f.getTarget(key), Immutable: body.describe(), Body: stored})
			return err
		}))
}

func (f *transformFixture) putVersion(key string, body transformedBody) {
	f.bodies[key] = body
	f.storeBody(key, body, func(put *catalog.PutRequest) (catalog.WriteResult, error) {
		return f.objects.PutVersion(f.T.Context(), put)
	})
}

// uploadParts returns the function that completes the upload.
func (f *transformFixture) uploadParts(key string, parts ...transformedBody) (completeUpload func()) {
	upload, err := f.objects.CreateUpload(f.T.Context(), f.getTarget(key), catalog.Attributes{EncryptionKey: unknownKey}, record.Checksum{})
	require.NoError(f.T, err)
	request, whole := catalog.CompleteRequest{Target: f.getTarget(key), Upload: upload}, transformedBody{}
	for index, part := range parts {
		f.storeBody(key, part, func(put *catalog.PutRequest) (catalog.WriteResult, error) {
			return f.objects.PutPart(f.T.Context(), put, upload, uint16(index+1))
		})
		whole = transformedBody{append(whole.plain, part.plain...), append(whole.stored, part.stored...)}
		request.Parts = append(request.Parts, catalog.CompletedPart{
			Number: uint16(index + 1), ETag: fmt.Sprintf("%x", md5.Sum(part.plain)),
			Checksum: record.Checksum{Algorithm: record.ChecksumCRC64NVME, Value: checksum.Compute(record.ChecksumCRC64NVME, part.plain)},
		})
	}
	return func() {
		request.Size = new(int64(len(whole.plain)))
		_, err := f.objects.CompleteUpload(f.T.Context(), &request)
		require.NoError(f.T, err)
		f.bodies[key] = whole
	}
}

func (f *transformFixture) getVersion(key string) *catalog.Version {
	version, err := f.objects.GetVersion(f.T.Context(), &catalog.GetRequest{Target: f.getTarget(key), WithBody: true})
	require.NoError(f.T, err, key)
	return version
}

// requireBodies requires that the data path has every stored byte, and that S3 shows only what describes the plain ones.
func (f *transformFixture) requireBodies(stage string) {
	t := f.T
	listing := f.gateway.SendS3Request(http.MethodGet, "/"+transformedBucket, nil).Body.String()
	for key, body := range f.bodies {
		version := f.getVersion(key)
		for _, offset := range []int{0, len(body.stored) - 1} {
			reader, err := f.objects.OpenStoredBody(t.Context(), version, int64(offset), int64(len(body.stored)-offset))
			require.NoError(t, err, "%s: %s", stage, key)
			actual, err := io.ReadAll(reader)
			require.NoError(t, errors.Join(err, reader.Close()), "%s: %s", stage, key)
			require.True(t, bytes.Equal(body.stored[offset:], actual), "%s: %s", stage, key)
		}
		path := "/" + transformedBucket + "/" + key
		head := f.gateway.SendS3Request(http.MethodHead, path, nil, "X-Amz-Checksum-Mode", "ENABLED").Header()
		require.Equal(t, fmt.Sprint(len(body.plain)), head.Get("Content-Length"), "%s: %s", stage, key)
		require.Equal(t, base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, checksum.ComputeCRC64(body.plain))),
			head.Get("X-Amz-Checksum-Crc64nvme"), "%s: %s", stage, key)
		require.Regexp(t, fmt.Sprintf("<Key>%s</Key>([^S]|S[^i])*Size>%d<", key, len(body.plain)), listing, stage)
		if len(body.plain) > 0 {
			require.GreaterOrEqual(t, f.gateway.SendS3Request(http.MethodGet, path, nil).Code, 400, "%s: the stored bytes of %s are served", stage, key)
		}
	}
}

// sumSizes includes the cluster's plain objects, and with isLocal the stored bytes of the transformed ones.
func (f *transformFixture) sumSizes(isLocal bool) (plainBytes, storedBytes int64) {
	for _, body := range f.Objects {
		plainBytes, storedBytes = plainBytes+int64(len(body)), storedBytes+int64(len(body))
	}
	for _, body := range f.bodies {
		if plainBytes += int64(len(body.plain)); isLocal {
			storedBytes += int64(len(body.stored))
		}
	}
	return plainBytes, storedBytes
}

func (f *transformFixture) requireCounters(set clustermap.SetID, isLocal bool) {
	plainBytes, storedBytes := f.sumSizes(isLocal)
	summary, err := f.gateway.GetServices().Catalog.GetSummary(f.T.Context(), set)
	require.NoError(f.T, err)
	require.Equal(f.T, storedBytes, summary.Stored.Bytes)
	require.Equal(f.T, usageSum{versionBytes: plainBytes}, f.sumUsage(set))
}

type usageSum struct{ versionBytes, uploadBytes int64 }

func (f *transformFixture) sumUsage(set clustermap.SetID) (sum usageSum) {
	report, err := f.gateway.GetServices().Catalog.ListBucketUsage(f.T.Context(), set)
	require.NoError(f.T, err)
	for _, bucket := range report.Buckets {
		sum.uploadBytes += bucket.UploadBytes
		for _, tier := range bucket.Tiers {
			sum.versionBytes += tier.Bytes
		}
	}
	return sum
}

func (f *transformFixture) waitForEachVersion(description string, condition func(key string, version *catalog.Version) bool) {
	for key := range f.bodies {
		f.WaitUntil(key+" is "+description, func() bool { return condition(key, f.getVersion(key)) })
	}
}

func TestTransformedBodiesAreCompactedMovedRepairedAndTiered(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		f := &transformFixture{Cluster: c, gateway: c.Servers[5], random: rand.NewChaCha8([32]byte{}), bodies: map[string]transformedBody{}}
		f.objects = f.gateway.GetServices().Objects
		requireS3Success(t, f.gateway, http.MethodPut, "/"+transformedBucket, "")
		for key, sizes := range map[string][2]int{
			"empty": {0, 16}, "small": {1000, 1028}, "shorter": {100_000, 900}, "equal": {50_000, 50_000}, "packed": {300_000, 300_080},
		} {
			for range 4 {
				f.putVersion(key, f.generateBody(sizes[0], sizes[1]))
			}
		}
		f.requireBodies("written")
		f.waitForCompaction()
		f.requireBodies("compacted")

		f.putVersion("large", f.generateBody(73<<20, 73<<20+17_920))
		f.uploadParts("multipart", f.generateBody(catalog.MinPartBytes, catalog.MinPartBytes), f.generateBody(catalog.MinPartBytes, 1<<20), f.generateBody(0, 16))()
		completePulled := f.uploadParts("pulled", f.generateBody(catalog.MinPartBytes, catalog.MinPartBytes+1280), f.generateBody(0, 16))
		completeMoved := f.uploadParts("moved", f.generateBody(7, 23))
		require.EqualValues(t, catalog.MinPartBytes+7, f.sumUsage(1).uploadBytes)
		c.SetThrottle(8 << 20) // The large body then moves in segments.
		c.RequireApplied(control.Request{Kind: control.KindPause})
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"}).State)
		_, storedBytes := f.sumSizes(true)
		completePulled()
		f.requireBodies("handed off")
		c.RequireApplied(control.Request{Kind: control.KindResume})
		require.Equal(t, storedBytes+23, c.RequireRunCompletes().MovedBytes)
		completeMoved()
		c.CrashServers(c.Servers[:3]...)
		f.requireBodies("moved")
		f.requireCounters(2, true)

		for _, server := range c.Servers[3:5] { // With 2+1, the second repair needs the result of the first.
			c.CrashServers(server)
			server.Drives[0] = drivetest.NewFS()
			c.StartServers(server)
			c.WaitUntil("the drive is missed", func() bool { return c.GetStatus().Health != control.Healthy })
			c.WaitUntilHealthy()
		}
		f.requireBodies("repaired")
		f.tierAndRestoreBodies()
	})
}

// waitForCompaction waits until the shared extents are closed, and rewritten because they mostly hold overwritten versions.
func (f *transformFixture) waitForCompaction() {
	locations := map[string]record.Location{}
	for key := range f.bodies {
		locations[key] = f.getVersion(key).Location
	}
	time.Sleep(time.Minute)
	f.waitForEachVersion("rewritten", func(key string, version *catalog.Version) bool {
		return !slices.Equal(locations[key], version.Location)
	})
}

func (f *transformFixture) tierAndRestoreBodies() {
	t, path := f.T, "/"+transformedBucket
	f.RequireApplied(control.Request{Kind: control.KindTierAdd, Name: "COLD", Tier: *tiertest.NewConfig("COLD")})
	requireS3Success(t, f.gateway, http.MethodPut, path+"?lifecycle", "<LifecycleConfiguration><Rule><Filter><ObjectSizeLessThan>1000000000"+
		"</ObjectSizeLessThan></Filter><Status>Enabled</Status><Transition><Days>0</Days><StorageClass>COLD</StorageClass></Transition>"+
		"</Rule><Rule><Filter><And><ObjectSizeGreaterThan>1000</ObjectSizeGreaterThan><ObjectSizeLessThan>1100</ObjectSizeLessThan></And></Filter>"+
		"<Status>Enabled</Status><Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>") // matches only a stored size
	f.waitForEachVersion("tiered", func(_ string, version *catalog.Version) bool { return version.IsTiered() })
	remoteObjects := slices.Collect(maps.Values(f.Tier.GetObjects()))
	for key, body := range f.bodies {
		require.True(t, slices.ContainsFunc(remoteObjects, func(object []byte) bool { return bytes.Equal(object, body.stored) }), key)
	}
	f.requireBodies("tiered")
	f.requireCounters(2, false)
	reports := f.gateway.GetServices().Catalog.ReportClient
	require.NoError(t, lifecycle.StartRemoteScrub(t.Context(), reports, 2))
	time.Sleep(time.Minute)
	lost, err := lifecycle.ListLostVersions(t.Context(), reports, 2)
	require.NoError(t, err)
	require.Empty(t, lost)

	for key := range f.bodies {
		_, err := f.objects.Restore(t.Context(), &catalog.RestoreRequest{Target: f.getTarget(key), Days: 1})
		require.NoError(t, err)
	}
	f.waitForEachVersion("restored", func(_ string, version *catalog.Version) bool { return version.IsRestored() })
	f.Tier.IsDown.Store(true)
	f.requireBodies("restored")
	f.requireCounters(2, true)
}
