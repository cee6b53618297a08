package e2e_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"regexp"
	"strconv"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/test/harness"
)

func readSentBytes(t *testing.T, cluster *harness.Cluster, server *devcluster.Node) float64 {
	_, metrics := fetchURL(t, server.GetURL()+node.MetricsPath, cluster.AccessKey, cluster.SecretKey)
	match := regexp.MustCompile(`(?m)^poolstore_rpc_sent_bytes_total (\S+)$`).FindStringSubmatch(metrics)
	require.NotNil(t, match)
	sentBytes, err := strconv.ParseFloat(match[1], 64)
	require.NoError(t, err)
	return sentBytes
}

// The bytes include those of the log, of reading every body, and of writing every stripe.
func TestLeaderSendsAtMostTwoBytesForEachBodyByte(t *testing.T) {
	t.Parallel()
	const bodyCount, concurrency = 1500, 32
	cluster := harness.StartConfiguredCluster(t, devcluster.Config{Directory: t.TempDir(), CatalogDirectory: t.TempDir()},
		1, devcluster.PoolShape{NodeCount: 9, DriveCount: 1, SetSize: 9, Parity: 4})
	bucket := aws.String("archive")
	var clients []*s3.Client
	for _, server := range cluster.Nodes {
		clients = append(clients, cluster.ConnectS3(server))
	}
	_, err := clients[0].CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	cluster.WaitUntilHealthy(repairTimeout)
	status, err := cluster.ConnectAdmin().GetStatus(t.Context())
	require.NoError(t, err)
	leader, err := cluster.GetNode(status.Sets[0].Leader)
	require.NoError(t, err)
	initialBytes := readSentBytes(t, cluster, leader)

	sizes, source, bodyBytes := bench.Archive().TrafficSizes, rand.NewChaCha8([32]byte{}), 0
	var requests errgroup.Group
	requests.SetLimit(concurrency)
	for index := range bodyCount {
		size := int64(float64(sizes.Median) * math.Exp(sizes.Sigma*rand.New(source).NormFloat64()))
		body, key := make([]byte, min(max(size, sizes.Min), sizes.Max)), aws.String(fmt.Sprint(index))
		_, _ = source.Read(body) // ChaCha8.Read never fails.
		bodyBytes += len(body)
		requests.Go(func() error {
			put := &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(body)}
			if _, err := clients[index%len(clients)].PutObject(t.Context(), put); err != nil {
				return err
			}
			output, err := clients[(index+1)%len(clients)].GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: key})
			if err != nil {
				return err
			}
			if actual, err := io.ReadAll(output.Body); !bytes.Equal(body, actual) {
				return fmt.Errorf("body of key %s differs (read error: %v)", *key, err)
			}
			return output.Body.Close()
		})
	}
	require.NoError(t, requests.Wait())
	cluster.MustRunCLI("staging", "drain")

	ratio := (readSentBytes(t, cluster, leader) - initialBytes) / float64(bodyBytes)
	t.Logf("the leader sent %.2f bytes for each body byte", ratio)
	require.LessOrEqual(t, ratio, 2.0)
}
