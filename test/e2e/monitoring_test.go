package e2e_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/test/harness"
)

func TestAlertsAndDashboardUseOnlyExportedMetrics(t *testing.T) {
	cluster := harness.StartCluster(t, 2, harness.SmallShape)
	cluster.LoadVersions(bench.Small(), 100)
	fetchURL(t, cluster.Nodes[0].GetURL(), "", "") // an S3 error
	cluster.MustRunCLI("target", "add", "unused", "--webhook", cluster.Nodes[0].GetURL())
	namePattern := regexp.MustCompile(`\bpoolstore_\w+`)
	var used []string
	for _, name := range []string{"alerts.yml", "grafana-dashboard.json"} {
		content, err := os.ReadFile("../../deploy/monitoring/" + name)
		require.NoError(t, err)
		used = append(used, namePattern.FindAllString(string(content), -1)...)
	}
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		exported := map[string]bool{}
		for _, server := range cluster.Nodes {
			_, body := fetchURL(t, server.GetURL()+node.MetricsPath, cluster.AccessKey, cluster.SecretKey)
			for _, name := range namePattern.FindAllString(body, -1) {
				exported[name] = true
			}
		}
		for _, name := range used {
			assert.True(attempt, exported[name], name)
		}
	}, serverWaitTimeout, serverPollInterval)
}
