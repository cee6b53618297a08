//go:build install

package install_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

func TestRetiredNodesStopAlerting(t *testing.T) {
	beginTest(t)
	cluster, directory := harness.StartCluster(t, 2, harness.SmallShape), t.TempDir()
	cluster.MustRunCLI("key", "create", "prometheus", "--permission=metrics", "--secret-key-file", writeFile(t, directory+"/poolstore.secret", secretKey+"\n"))
	replacer := strings.NewReplacer("https://s3.example.com", cluster.Nodes[5].GetURL(), "scheme: https", "scheme: http",
		"interval: 15s", "interval: 1s", "interval: 30s", "interval: 1s", "for: 5m", "for: 1s", "rule_files:", "global: {evaluation_interval: 1s}\nrule_files:")
	for _, name := range []string{"prometheus.yml", "alerts.yml"} {
		content, err := os.ReadFile("../../deploy/monitoring/" + name)
		require.NoError(t, err)
		writeFile(t, directory+"/"+name, replacer.Replace(string(content)))
	}
	startDaemon(t, "prometheus", "--config.file="+directory+"/prometheus.yml", "--storage.tsdb.path="+directory+"/data", "--web.listen-address=127.0.0.1:9090")
	waitForInstances := func(query string, nodes []*devcluster.Node) {
		t.Helper()
		harness.WaitUntil(t, waitTimeout, query+" has the expected instances", func() error {
			response, err := http.PostForm("http://127.0.0.1:9090/api/v1/query", map[string][]string{"query": {query}})
			if err != nil {
				return err
			}
			defer func() { _ = response.Body.Close() }()
			var reply struct {
				Data struct {
					Result []struct{ Metric struct{ Instance string } }
				}
			}
			err = json.NewDecoder(response.Body).Decode(&reply)
			var urls []string
			for _, series := range reply.Data.Result {
				urls = append(urls, "http://"+series.Metric.Instance)
			}
			if slices.Sort(urls); err == nil && !slices.Equal(urls, slices.Sorted(slices.Values(devcluster.ListURLs(nodes)))) {
				err = fmt.Errorf("found %q", urls)
			}
			return err
		})
	}
	const firing = `ALERTS{alertname="PoolstoreNodeDown",alertstate="firing"}`
	waitForInstances("up == 1", cluster.Nodes)
	require.NoError(t, cluster.Nodes[0].Kill())
	waitForInstances(firing, cluster.Nodes[:1])

	cluster.MustRunCLI("node", "evict", cluster.Nodes[0].Name, "--yes")
	waitForInstances(firing, nil)
	cluster.MustRunCLI("decommission", "start", "pool-1", "--wait")
	require.NoError(t, devcluster.StopNodes(cluster.Nodes[:3]...))
	waitForInstances("up", cluster.Nodes[3:])
	waitForInstances(firing, nil)
}
