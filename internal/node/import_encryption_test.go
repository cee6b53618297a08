package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/internal/importer/sourcetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
)

// Clients compare the ETag of a version with the MD5 of its body, unless the response says aws:kms.
func TestImportedVersionWithAnETagOfKMSIsServedAsKMS(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		store := sourcetest.NewStore(sourcetest.Behavior{})
		c.ImportSource, c.RootKeys = sourceTransport{store}, nodetest.GenerateRootKeys(t)
		store.SetInterceptor(func(writer http.ResponseWriter, _ *http.Request) bool {
			writer.Header().Set(sseHeader, "aws:kms")
			return false
		})
		c.CreateCluster(3)
		bodies := map[string]string{"small": "body", "large": strings.Repeat("body", 100_000)}
		for key, body := range bodies {
			store.PutVersion(sourcetest.Version{Key: key, Body: body, ETag: strings.Repeat("ab", 16)})
		}
		request := importer.StartRequest{Bucket: "imported"}
		request.Source = clustermap.ImportSource{URLs: []string{"http://source.invalid"}, AccessKey: "access", SecretKey: "secret"}
		_, err := c.GetGateway().GetServices().Importer.Start(t.Context(), request)
		require.NoError(t, err)
		c.WaitUntil("the pass completes", func() bool {
			status, _ := c.GetGateway().GetServices().Importer.GetStatus(t.Context(), importer.StatusQuery{Bucket: request.Bucket})
			return status.State == control.RunCompleted
		})
		for key, body := range bodies {
			response := c.Servers[0].SendS3Request(http.MethodGet, "/imported/"+key, nil)
			require.Equal(t, body, response.Body.String())
			require.Equal(t, "aws:kms", response.Header().Get(sseHeader))
			require.Equal(t, settings.KeyARNPrefix+settings.DefaultKeyName, response.Header().Get(kmsKeyHeader))
		}
	})
}
