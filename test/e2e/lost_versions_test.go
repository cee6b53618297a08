package e2e_test

import (
	"encoding/csv"
	"errors"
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

func findReplicaDirectory(t *testing.T, node *devcluster.Node) string {
	databases, err := filepath.Glob(filepath.Join(node.CatalogDirectory, "catalog-*", "db"))
	require.NoError(t, err)
	require.Len(t, databases, 1)
	return filepath.Dir(databases[0])
}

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
	outdatedDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(outdatedDirectory, os.DirFS(findReplicaDirectory(t, lost[1]))))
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

	harness.WaitUntil(t, time.Minute, "a control leader that survives has the last position of set 1", func() error {
		status, err := cluster.ConnectAdmin().GetStatus(t.Context())
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(lost, func(node *devcluster.Node) bool { return node.Name == status.ControlLeader }); index >= 0 {
			return errors.Join(errors.New("pool-1 has the control leader"), devcluster.StopNodes(lost[index]))
		} else if status.Sets[0].Leader == "" {
			return errors.New("set 1 has no leader")
		}
		return nil
	})

	require.NoError(t, devcluster.KillNodes(lost...))
	cluster.MustRunCLI("pool", "abandon", "pool-1", "--yes")
	require.ElementsMatch(t, keys[:2], listKeys("set", "lost", "1"))
	require.ElementsMatch(t, keys[:2], listKeys("object", "lost"))
	var versions []archive.LostVersion
	cluster.DecodeCLI(&versions, "object", "lost")
	require.Len(t, versions, 2)

	database := filepath.Join(findReplicaDirectory(t, lost[0]), "db")
	tables, err := filepath.Glob(filepath.Join(database, "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, tables)
	before, err := os.ReadDir(database)
	require.NoError(t, err)
	require.ElementsMatch(t, keys, listKeys("set", "lost", "1", "--catalog", filepath.Dir(database)))
	after, err := os.ReadDir(database)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(before), fmt.Sprint(after))
	for directory, message := range map[string]string{
		t.TempDir():       "not the directory of a catalog replica",
		outdatedDirectory: "the list is incomplete",
		findReplicaDirectory(t, cluster.GetPoolNodes("pool-2")[0]): "the replica belongs to set 2, not to set 1",
	} {
		result := cluster.RunCLI("set", "lost", "1", "--catalog", directory)
		require.Equal(t, 1, result.ExitCode, message)
		require.Contains(t, result.Stderr, message)
		require.NotContains(t, result.Stdout, "versions are lost")
	}
}
