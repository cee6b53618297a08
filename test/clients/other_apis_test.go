//go:build clients

package clients

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/test/harness"
)

func TestCommandsBeyondS3ShowATrueAnswer(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	target := newPlainEndpoint(cluster, cluster.Nodes[0].Endpoint)
	mc := newMinioClient(t, target, "masters").(minioClient)
	mc.createVersionedBucket()
	for _, test := range []struct {
		arguments    []string
		expectedText string
	}{
		{[]string{"mc", "ready", "store"}, "is ready"},
		{[]string{"mc", "ready", "--cluster-read", "store"}, "is ready"},
		{[]string{"mc", "ping", "--count", "1", "store"}, "status=ok"},
		{[]string{"mc", "watch", "store/masters"}, "`Watch` is not supported"},
		{[]string{"mc", "admin", "info", "store"}, "MinIO's admin API is not implemented"},
		{[]string{"mc", "admin", "user", "list", "store"}, "MinIO's admin API is not implemented"},
		{[]string{"aws", "sts", "get-caller-identity", "--endpoint-url", target.url}, "arn:aws:iam::000000000000:user/" + target.accessKey},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		command := exec.CommandContext(ctx, test.arguments[0], test.arguments[1:]...)
		command.Env = mc.environment
		output, _ := command.CombinedOutput() // mc watch exits with 0 after an error
		require.NoError(t, ctx.Err(), "%s did not end: %s", command, output)
		cancel()
		require.Contains(t, string(output), test.expectedText, command)
	}
	newBoto3Script(t, target, "masters").(scriptClient).runCommand("check_presigned_attributes")
}
