package settings_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

func TestKeyThatAnEarlierRestorationLostIsNotRevoked(t *testing.T) {
	const format = clustermap.FormatVersion6
	addKey := func(base *settings.Settings, id string) *settings.Settings {
		return settingstest.Update(base, format, func(c *settings.Change) { c.PutKey(clustermap.AccessKey{ID: id}) })
	}
	older := addKey(new(settings.Settings), "revoked")
	newer := addKey(older, "lost")
	held := settingstest.Update(older.ContinueAfterLoss(1000, format), format, func(c *settings.Change) { c.RevokeKeyUnchecked("revoked") })
	restored := addKey(newer.ContinueAfterLoss(100, format), "created")
	require.Equal(t, []string{"revoked"}, held.ListLostRevocations(restored.SkipRevisions(2000)))
}
