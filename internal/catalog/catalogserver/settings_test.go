package catalogserver_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

// revisionAuthorizer allows every request, at its value as the settings revision.
type revisionAuthorizer uint64

func (a revisionAuthorizer) Authorize(context.Context, bool) (catalog.Grant, uint64, error) {
	return catalog.Grant{}, uint64(a), nil
}

func TestSetWhoseLeaderMissedTheUpgradeTakesDeltas(t *testing.T) {
	runAtFormat(t, 1, clustermap.FormatVersion4, func(t *testing.T, f *fixture) {
		request := newPutRequest("key", "body")
		request.AccessKey = "user"
		current := f.View.GetSettings() // The nodes' view stays at format version 4.
		changeSettings := func(update func(*settings.Change)) {
			current = settingstest.Update(current, clustermap.FormatVersion5, update)
		}
		putWithSettings := func() error {
			require.NoError(t, f.client.ApplySettings(t.Context(), 1, current))
			request.Authorizer = revisionAuthorizer(current.Revision)
			_, err := f.client.PutVersion(t.Context(), request)
			return err
		}
		changeSettings(func(change *settings.Change) { change.PutKey(clustermap.AccessKey{ID: "user"}) })
		require.NoError(t, putWithSettings())
		changeSettings(func(change *settings.Change) { settings.Keys.Delete(change, "user") })
		changeSettings(func(*settings.Change) {}) // The set misses the delta before this one.
		require.ErrorIs(t, putWithSettings(), catalog.ErrAccessKeyRevoked)
	})
}
