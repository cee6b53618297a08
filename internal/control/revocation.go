package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
)

// ErrKeyRevoked means that the access key of a request was revoked. The sets return the same error.
var ErrKeyRevoked = catalog.ErrAccessKeyRevoked

type actorContextKey struct{}

// WithActor returns a context whose bucket changes the leader refuses once the access key keyID is revoked.
// An empty keyID denotes the cluster itself.
func WithActor(ctx context.Context, keyID string) context.Context {
	return context.WithValue(ctx, actorContextKey{}, keyID)
}

type authorizerContextKey struct{}

// WithAuthorizer returns a context in which authorizer decides each attempt of a bucket change by the principal of WithActor.
func WithAuthorizer(ctx context.Context, authorizer catalog.Authorizer) context.Context {
	return context.WithValue(ctx, authorizerContextKey{}, authorizer)
}

// authorizeBucketChange lets the leader refuse request if a policy changes before it is logged.
func (a *Agent) authorizeBucketChange(ctx context.Context, request *controlstate.LeaderRequest) error {
	authorizer, _ := ctx.Value(authorizerContextKey{}).(catalog.Authorizer)
	if authorizer == nil {
		return nil
	}
	grant, revision, err := authorizer.Authorize(ctx, false)
	if a.hasFormatVersion5() {
		request.AuthorizedRevision, request.Issuer = revision, grant.Issuer
	}
	return err
}

// GetActor returns the access key that WithActor has stored in ctx.
func GetActor(ctx context.Context) string {
	keyID, _ := ctx.Value(actorContextKey{}).(string)
	return keyID
}

// ConfirmKey returns ErrKeyRevoked if a revocation of keyID has returned before the call. That happens only after
// every set has applied it, so one set with a quorum can stand in for the control leader. If neither
// answers within timeout, the error is ErrUnavailable.
func (a *Agent) ConfirmKey(ctx context.Context, keyID string, timeout time.Duration) error {
	if !a.hasJoined() {
		return ErrNotJoined
	}
	err := a.syncWithAnyQuorum(ctx, timeout)
	return cmp.Or(a.checkNotRevoked(keyID), err)
}

// FetchUnknownKey must precede the denial of a key that the node's settings lack. It returns nil once they have the key or its
// revocation, or the control leader has confirmed them. No set can do that, because `key create` does not wait for every set.
func (a *Agent) FetchUnknownKey(ctx context.Context, keyID string) error {
	isKnown := func() bool { return a.GetSettings().GetKey(keyID) != nil || a.checkNotRevoked(keyID) != nil }
	if !a.hasJoined() || keyID == "" || isKnown() {
		return nil
	}
	syncContext, cancel := context.WithTimeout(ctx, KeyConfirmationTimeout/2)
	defer cancel()
	err := a.Sync(syncContext)
	if err == nil || a.syncWithAnyQuorum(ctx, KeyConfirmationTimeout/2) == nil && isKnown() {
		return nil
	}
	return fmt.Errorf("%w: node %s does not know the access key, and cannot ask the control leader whether it is new", ErrUnavailable, a.config.Name)
}

// checkNotRevoked decides by the node's own settings.
func (a *Agent) checkNotRevoked(keyID string) error {
	if a.GetSettings().CheckNotRevoked(keyID) != nil {
		return fmt.Errorf("%w: %s", ErrKeyRevoked, keyID)
	}
	return nil
}

// syncWithAnyQuorum returns once the node's settings include every change that all sets had applied before the call.
func (a *Agent) syncWithAnyQuorum(ctx context.Context, timeout time.Duration) error {
	ctx, cancelTimeout := context.WithTimeout(ctx, timeout)
	defer cancelTimeout()
	defer context.AfterFunc(a.ctx, cancelTimeout)()
	ctx, cancel := context.WithCancelCause(ctx)
	errSynced, startTime := errors.New("synced"), time.Now()
	var calls sync.WaitGroup
	leaderErr := fmt.Errorf("%w: no leader answers", ErrUnavailable)
	calls.Go(func() {
		for isActive := true; isActive; isActive = waitForSignal(ctx, nil, probeRetryInterval) {
			if err := a.Sync(ctx); err == nil {
				cancel(errSynced)
			} else if ctx.Err() == nil {
				leaderErr = err
			}
		}
	})
	if waitForSignal(ctx, nil, setSyncDelay) {
		sets := a.view.Load().listCurrentSets()
		for _, index := range rand.Perm(len(sets)) {
			calls.Go(func() {
				for isActive := true; isActive; isActive = waitForSignal(ctx, nil, setRetryInterval) {
					if a.syncWithSet(ctx, sets[index]) {
						cancel(errSynced)
					}
				}
			})
			if !waitForSignal(ctx, nil, min(setSyncDelay, setSyncSpread/time.Duration(len(sets)))) {
				break
			}
		}
	}
	calls.Wait()
	if cancel(nil); errors.Is(context.Cause(ctx), errSynced) {
		a.plaintextLease.extend(startTime)
		return nil
	}
	return fmt.Errorf("%w; no set answers either, so node %s cannot tell whether the access key was revoked",
		leaderErr, a.config.Name)
}

// listCurrentSets leaves out the sets of draining pools, which may have been retired and then receive no settings.
func (v *viewState) listCurrentSets() []clustermap.SetID {
	return slices.DeleteFunc(v.active.value.ListLiveSets(), func(set clustermap.SetID) bool {
		return slices.ContainsFunc([]*clustermap.Map{v.active.value, v.pending.value}, func(m *clustermap.Map) bool {
			return m != nil && m.GetSetPool(set) != nil && m.GetSetPool(set).State == clustermap.PoolDraining
		})
	})
}

// coversSummary reports whether the view's map and settings are at least as new as those of summary.
func (v *viewState) coversSummary(summary clustermap.SetSummary) bool {
	return v.active.value.Epoch >= summary.Epoch && v.settings.value.Revision >= summary.SettingsRevision
}

// syncWithSet reports whether the node's view has reached that of set id, and still lists it as current. It takes a newer view
// from the set's members: a retired node can miss a whole decommission, but the drained set has applied that epoch.
func (a *Agent) syncWithSet(ctx context.Context, id clustermap.SetID) bool {
	summary, err := a.services.Catalog.GetSummary(ctx, id)
	if err != nil {
		return false
	}
	m := a.GetMap()
	nodes := []clustermap.NodeID{summary.Leader}
	if set := m.GetSet(id); set != nil {
		for _, member := range set.Members {
			nodes = append(nodes, member.Node)
		}
	}
	for _, nodeID := range nodes {
		if node := m.GetNode(nodeID); node != nil && ctx.Err() == nil && !a.view.Load().coversSummary(summary) {
			a.recoverer.fetchViewFromNode(ctx, *node)
		}
	}
	view := a.view.Load()
	return view.coversSummary(summary) && slices.Contains(view.listCurrentSets(), id)
}
