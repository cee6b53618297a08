package control_test

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

func TestHistoryStaysSmallWhateverCommandsName(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		text := strings.Repeat("<", 100_000) // JSON escapes it with six bytes
		for _, request := range []control.Request{
			{Kind: control.KindKeyRevoke, Name: text}, {Kind: control.OperationKind(text)},
			{Kind: control.KindPoolRemove, Name: text}, {Kind: control.KindScrubStart, Name: text},
		} {
			c.ExecuteCommand(request)
		}
		history, err := c.GetAgent().ListOperations(t.Context(), "")
		require.NoError(t, err)
		for _, operation := range history {
			encoded, err := json.Marshal(operation)
			require.NoError(t, err)
			require.Less(t, len(encoded), 5000)
		}
	})
}

func TestOperationIDOfAnotherCommandIsRefused(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(newKeyRequest("first"))
		c.RequireApplied(newKeyRequest("second"))
		revocation := control.Request{ID: "reused", Kind: control.KindKeyRevoke, Name: "first"}
		c.RequireApplied(revocation)
		for _, request := range []control.Request{
			{ID: "reused", Kind: control.KindKeyRevoke, Name: "second"}, {ID: "reused", Kind: control.KindScrubStart},
		} {
			_, err := c.GetAgent().Execute(t.Context(), request)
			assert.ErrorContains(t, err, "already used", request.Kind)
		}
		c.RequireApplied(revocation)

		creation := newKeyRequest("third")
		creation.ID = "creation"
		c.RequireApplied(creation)
		creation.Key.Secret = "another-secret"
		_, err := c.GetAgent().Execute(t.Context(), creation)
		require.ErrorContains(t, err, "already used")
	})
}

func TestDrivesOfAnEncryptingClusterConfirmNoGuessOfASecret(t *testing.T) {
	nodetest.RunWithEncryption(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		creation := newKeyRequest("guessed")
		creation.ID = "creation"
		c.RequireApplied(creation)
		encoded, err := json.Marshal(creation)
		require.NoError(t, err)
		digest := sha256.Sum256(encoded)
		assert.Empty(t, c.FindStoredTexts(hex.EncodeToString(digest[:16])))
		m := c.GetAgent().GetMap()
		digest = sha256.Sum256([]byte(m.ClusterID + nodetest.SecretKey))
		assert.NotEqual(t, binary.LittleEndian.Uint64(digest[:]), m.SlotHashKey)

		other := creation
		other.Key.Secret = "another-secret"
		_, err = c.GetAgent().Execute(t.Context(), other)
		require.ErrorContains(t, err, "already used")

		rootKeys := nodetest.GenerateRootKeys(t)
		rootKeys.Previous = c.Servers[0].RootKeys.Current
		c.RestartWithRootKeys(rootKeys, c.Servers...)
		c.WaitUntilHealthy()
		c.RequireApplied(creation)
	})
}

// The gateway sets Force from the tier's current URL, which the first attempt has changed.
func TestRetryOfATierAdditionIsTheSameCommand(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(_ *testing.T, c *nodetest.Cluster) {
		for _, isForced := range []bool{true, false} {
			c.RequireApplied(control.Request{ID: "addition", Kind: control.KindTierAdd, Tier: *tiertest.NewConfig(tierName),
				Force: isForced})
		}
	})
}

func TestCommandOfTheGatewayChecksItsOperationIDBeforeItActs(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		startScrub := func(id string, expectedStatus int) time.Time {
			response := c.GetGateway().SendS3Request(http.MethodPost, adminRoutePrefix+"execute",
				[]byte(`{"command": "scrub start", "operation_id": "`+id+`"}`))
			require.Equal(t, expectedStatus, response.Code, response.Body)
			time.Sleep(time.Minute)
			status, err := c.GetGateway().GetServices().Repair.GetStatus(t.Context(), 1)
			require.NoError(t, err)
			return status.Scrub.StartTime
		}
		first := startScrub("first", http.StatusOK)
		assert.Equal(t, first, startScrub("first", http.StatusOK))
		assert.Equal(t, first, startScrub("", http.StatusConflict))
		assert.NotEqual(t, first, startScrub("second", http.StatusOK))
	})
}
