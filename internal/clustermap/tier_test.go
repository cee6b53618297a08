package clustermap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTierURLShowsNoPassword(t *testing.T) {
	tier := Tier{Name: "COLD", Bucket: "cold", AccessKey: "access", SecretKey: "secret"}
	for _, tier.Endpoint = range []string{"ftp://user:hunter2@host", "https://user:hunter2%@host", "https://user:hunter2@host"} {
		err := ValidateTier(tier)
		require.Error(t, err)
		require.NotContains(t, err.Error(), "hunter2")
	}
	require.Equal(t, "https://host", tier.GetRedactedEndpoint())
}
