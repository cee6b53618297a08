package e2e_test

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

func TestSurvivingRecordsNameTheVersionsOfAnAbandonedSet(t *testing.T) {
	cluster := harness.StartConfiguredCluster(t, devcluster.Config{Directory: t.TempDir(), CatalogDirectory: t.TempDir()}, 1, harness.SmallShape)
	addPool(t, cluster, harness.SmallShape)
	client, bucket := cluster.ConnectS3(cluster.GetPoolNodes("pool-2")[0]), aws.String("masters")
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	var keys []string
	putObjects := func(count int) {
		for range count {
			keys = append(keys, fmt.Sprint("key-", len(keys)))
			_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &keys[len(keys)-1], Body: strings.NewReader("body")})
			require.NoError(t, err)
		}
	}
	putObjects(archive.MaxCandidates + 1)
	lost := cluster.GetPoolNodes("pool-1")
	require.NoError(t, devcluster.StopNodes(lost[0]))
	require.NoError(t, os.RemoveAll(lost[0].CatalogDirectory)) // Its new replica has these versions in tables, and the later ones in its log.
	require.NoError(t, os.Mkdir(lost[0].CatalogDirectory, 0o700))
	require.NoError(t, cluster.StartNodes(t.Context(), lost[0]))
	cluster.WaitUntilHealthy(time.Minute)
	require.NoError(t, devcluster.StopNodes(lost[1])) // Each commit now needs lost[0].
	putObjects(10)
	require.NoError(t, cluster.StartNodes(t.Context(), lost[1]))
	cluster.WaitUntilHealthy(time.Minute)
	cluster.MustRunCLI("migration", "pause")
	cluster.MustRunCLI("decommission", "start", "pool-1")
	for _, key := range keys[:2] {
		_, err = client.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{Bucket: bucket, Key: &key,
			Tagging: &types.Tagging{TagSet: []types.Tag{{Key: aws.String("name"), Value: aws.String("value")}}}})
		require.NoError(t, err)
	}
	listKeys := func(arguments ...string) (listed []string) {
		rows, err := csv.NewReader(strings.NewReader(cluster.MustRunCLI(append(arguments, "--csv")...))).ReadAll()
		require.NoError(t, err)
		for _, row := range rows {
			if row[0] == "version" {
				require.Equal(t, []string{"masters", "null", "4"}, []string{row[1], row[4], row[6]})
				listed = append(listed, row[2])
			}
		}
		return listed
	}
	require.Empty(t, listKeys("object", "lost"), "the source has the bodies")
	require.Contains(t, cluster.RunCLI("set", "lost", "1", "--catalog", t.TempDir()).Stderr, "set 1 is not abandoned")
	harness.WaitUntil(t, time.Minute, "the abandonment will need no override", func() error {
		status, err := cluster.ConnectAdmin().GetStatus(t.Context())
		leaving := slices.DeleteFunc(status.Nodes, func(node control.NodeStatus) bool {
			return node.Pool != "pool-1" || !node.ControlVoter && !node.IsControlVoteMoving
		})
		if len(leaving) > 1 {
			return fmt.Errorf("pool-1 has %d control votes", len(leaving))
		}
		return err
	})

	require.NoError(t, devcluster.KillNodes(lost...))
	cluster.MustRunCLI("pool", "abandon", "pool-1", "--yes")
	require.ElementsMatch(t, keys[:2], listKeys("set", "lost", "1"))
	require.ElementsMatch(t, keys[:2], listKeys("object", "lost"))
	var versions []archive.LostVersion
	cluster.DecodeCLI(&versions, "object", "lost")
	require.Len(t, versions, 2)

	directories, err := filepath.Glob(filepath.Join(lost[0].CatalogDirectory, "catalog-*", "db"))
	require.NoError(t, err)
	tables, err := filepath.Glob(filepath.Join(directories[0], "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, tables)
	before, err := os.ReadDir(directories[0])
	require.NoError(t, err)
	require.ElementsMatch(t, keys, listKeys("set", "lost", "1", "--catalog", filepath.Dir(directories[0])))
	after, err := os.ReadDir(directories[0])
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(before), fmt.Sprint(after))
	require.Contains(t, cluster.RunCLI("set", "lost", "1", "--catalog", t.TempDir()).Stderr, "not the directory of a catalog replica")
}
