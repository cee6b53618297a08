package capacity

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/test/harness"
)

// putRealisticVersion stores a record that compresses no better than a client's.
func (l *loader) putRealisticVersion(key string, location record.Location) error {
	immutable := record.Immutable{Size: location.Size(), BodyCRC: mathrand.Uint64()}
	_, _ = rand.Read(immutable.MD5[:]) // It never fails.
	_, err := l.node.GetServices().Catalog.PutVersion(l.t.Context(), &catalog.PutRequest{
		Target:    catalog.Target{Bucket: l.bucket, Key: fmt.Sprintf("studio/production/%s/%s.mov", key, rand.Text())},
		Immutable: immutable, Body: catalog.Body{Set: testSet, Location: location},
	})
	return err
}

// measureRestore empties every SSD and the drives' caches, and prints when the restore reaches each state.
func (s *largeSet) measureRestore() (lostCount int64) {
	require.NoError(s.t, devcluster.KillNodes(s.Nodes...))
	for _, node := range s.Nodes {
		require.NoError(s.t, os.RemoveAll(node.CatalogDirectory))
		require.NoError(s.t, os.Mkdir(node.CatalogDirectory, 0o700))
		s.emptyCaches(node)
	}
	require.NoError(s.t, s.LaunchNodes(s.t.Context(), s.Nodes))
	client, request := s.ConnectAdmin(), archive.RestoreRequest{Set: testSet}
	var status archive.RestoreStatus
	harness.WaitUntil(s.t, time.Minute, "the restore starts", func() (err error) {
		status, err = client.RestoreSet(s.t.Context(), s.ClusterSecret, request)
		return err
	})
	startTime, state := time.Now(), status.State
	fmt.Printf("restore of %d MB:", status.TotalBytes/1e6)
	status, err := client.FollowRestore(s.t.Context(), s.ClusterSecret, request, status, func(current archive.RestoreStatus, _ error) {
		if current.State != state {
			state = current.State
			fmt.Printf(" %s after %.0f s;", state, time.Since(startTime).Seconds())
		}
	})
	require.NoError(s.t, err)
	require.Equal(s.t, archive.RestoreCompleted, status.State, status.Error)
	fmt.Printf(" %d versions, %d lost bodies\n", s.getStatus().Sets[0].VersionCount, status.LostVersionCount)
	return status.LostVersionCount
}

// TestRestoreOfALargeCatalog restores twice: from the checkpoint and log that the load has left, and from a checkpoint alone.
func TestRestoreOfALargeCatalog(t *testing.T) {
	if *poolbench == "" {
		t.Skip("a measurement of several minutes; pass -poolbench")
	}
	const stagedCount = 500 // They are in every partition, so the restore scans all records for lost bodies.
	s := startLargeSet(t)
	loader := s.startLoader(clustermap.VersioningEnabled)
	s.measure(fmt.Sprintf("load %d versions", *extentCount**recordCount), func() { loader.storeSparseExtents(loader.putRealisticVersion) })
	loader.stop()
	client := s.ConnectS3(s.Nodes[0])
	for index := range stagedCount {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: aws.String("archive"), Key: new(fmt.Sprint(index)), Body: strings.NewReader("staged")})
		require.NoError(t, err)
	}
	for range 2 {
		writeTime := time.Now()
		require.Eventually(t, func() bool {
			sets := s.getStatus().Sets
			return len(sets) > 0 && sets[0].RecoveryPoint.After(writeTime)
		}, time.Hour, time.Second)
		require.NoError(t, s.emulator.SetTiming(true))
		lostCount := s.measureRestore()
		for index := range stagedCount {
			output, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: aws.String("archive"), Key: new(fmt.Sprint(index))})
			if err != nil {
				lostCount--
			} else {
				require.NoError(t, output.Body.Close())
			}
		}
		require.Zero(t, lostCount, "the listed versions minus the unreadable ones")
		require.EqualValues(t, *extentCount**recordCount+stagedCount, s.getStatus().Sets[0].VersionCount)
	}
	for _, node := range s.Nodes {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		for line := range strings.Lines(string(log)) {
			if _, details, isCheckpoint := strings.Cut(line, "archived a checkpoint of the catalog"); isCheckpoint && testing.Verbose() {
				fmt.Print("checkpoint", details[strings.Index(details, " index"):])
			}
		}
	}
}
