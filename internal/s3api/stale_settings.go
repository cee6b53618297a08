package s3api

import (
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

// A set refuses a request that was decided on outdated settings, and authorization.Authorize then decides it again. What
// the handler has derived from the old settings cannot change by then. If that differs, the whole request starts again.

// errSettingsChanged reaches the client, as a 503, only if the request's body has been read.
var errSettingsChanged = errors.New("the settings have changed during the request; retry it")

// selectedKey is the generation that some settings have selected for choice. It is zero if the request has selected none.
type selectedKey struct {
	settings *settings.Settings
	choice   clustermap.EncryptionChoice
	id       record.KeyID
}

// serveRoute starts the request again while it fails with errSettingsChanged.
func (h *Handler) serveRoute(r *request) (err error) {
	for restartCount := 0; ; restartCount++ {
		err = r.route.serve(h, r)
		if !errors.Is(err, errSettingsChanged) || r.receivedBytes > 0 || r.status != 0 || restartCount == maxRestarts {
			return err
		}
		if err := h.authorizeAction(r); err != nil {
			return err
		}
		if r.bucket, err = h.findAuthorizedBucket(r, &r.access); err != nil {
			return err
		}
	}
}

// isParsedAlike reports whether a handler that has read previous does with the request what it would do with next.
func (r *request) isParsedAlike(previous, next *clustermap.Bucket) bool {
	if r.route.consistency != checkedBySets { // The control leader compares the whole bucket.
		return true
	}
	previousBase, hadExternalIDs := previous.GetSequenceBase()
	nextBase, hasExternalIDs := next.GetSequenceBase()
	hasSameHeaders := previous.Versioning == next.Versioning && (previous.Replication == nil) == (next.Replication == nil)
	return previousBase == nextBase && hadExternalIDs == hasExternalIDs && (r.isWrite() || hasSameHeaders)
}

// checkSelectedKey lets a request keep a replaced key only if it has arrived before the end of the replacement.
func (a *authorization) checkSelectedKey(ctx context.Context) error {
	selected := &a.selectedKey
	if selected.settings == nil || selected.settings == a.settings {
		return nil
	}
	if key, err := a.settings.SelectKey(selected.choice); err == nil && key.ID == selected.id ||
		a.handler.mayUsePreviousKey(ctx, a.request.write.ArrivalTime, selected.choice, selected.id) {
		return nil
	}
	return errSettingsChanged
}

// confirmVersionID must precede the refusal of versionID, which an import that the node has missed can have made valid.
func (a *authorization) confirmVersionID(ctx context.Context, versionID string) error {
	if _, isValid := catalog.ParseBucketSelector(a.bucket, versionID); isValid {
		return nil
	}
	if !a.request.areSettingsConfirmed.Load() {
		if err := a.confirmSettings(ctx); err != nil {
			return err
		}
	}
	return a.decide(ctx)
}
