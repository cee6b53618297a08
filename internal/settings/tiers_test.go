package settings

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func newTier(name, endpoint, prefix string) clustermap.Tier {
	return clustermap.Tier{Name: name, Endpoint: endpoint, Bucket: "cold", Prefix: prefix, AccessKey: "key", SecretKey: "secret"}
}

func TestNewTierCannotHaveANameThatClientsTakeForUnreadable(t *testing.T) {
	c := new(Settings).BeginChange(clustermap.NewestFormatVersion)
	for _, name := range []string{"glacier", "DEEP_ARCHIVE"} {
		require.ErrorContains(t, AddTier{newTier(name, "http://store", "")}.Apply(c), "GLACIER_IR")
	}
	c.PutTier(newTier("GLACIER", "http://store", ""))
	require.NoError(t, AddTier{newTier("GLACIER", "https://store", "")}.Apply(c), "an existing tier can be changed")
}

func TestBucketCanMoveFromATiersURLToItsPrefix(t *testing.T) {
	c := new(Settings).BeginChange(clustermap.NewestFormatVersion)
	c.PutTier(newTier("COLD", "http://store/cold/", "films"))
	require.ErrorContains(t, AddTier{newTier("COLD", "http://store", "cold/other")}.Apply(c), "another bucket or prefix")
	require.NoError(t, AddTier{newTier("COLD", "http://store", "cold/films/")}.Apply(c))
}
