package control

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/settings"
)

// settingsReceiver collects the pages of settings that do not fit into one publication. The view changes only with the last.
type settingsReceiver struct {
	incoming atomic.Pointer[settings.Settings] // incomplete, or nil
	// pullLock makes concurrent fetches take the pages from one node, and not from each.
	pullLock channelLock
}

// classifySettingsError makes an error in the content of a delta match drive.ErrUnknownVersion, as that of any message does.
func classifySettingsError(err error) error {
	if errors.Is(err, codec.ErrMalformed) {
		return fmt.Errorf("%w: another release of poolstore wrote this: %w", drive.ErrUnknownVersion, err)
	}
	return err
}

// getStoredStateVersion returns what a sender needs to know to bring the node up to date.
func (a *Agent) getStoredStateVersion() controlstate.StateVersion {
	stateVersion := a.view.Load().stateVersion
	stateVersion.IncomingSettings = a.receiver.incoming.Load().GetPosition()
	return stateVersion
}

// resolveSettings applies the delta of p, if the node needs it. The error
// is errDocumentMissing if the node lacks its base, or further pages follow.
func (a *Agent) resolveSettings(p *publication) error {
	view, incoming := a.view.Load(), a.receiver.incoming.Load()
	if p.SettingsDelta == nil || p.resolvedSettings != nil || view.findSettings(p.StateVersion).value != nil ||
		a.GetNodeID() != 0 && p.StateVersion.Version <= view.stateVersion.Version {
		return nil
	}
	delta, err := settings.DecodeDelta(p.SettingsDelta)
	if err != nil {
		return classifySettingsError(err)
	}
	base := view.settings.value
	if !delta.Base.IsComplete() {
		base = incoming
	}
	next, err := base.ApplyDelta(delta)
	switch held := incoming.GetPosition(); {
	case err != nil:
		return fmt.Errorf("%w: %w", errDocumentMissing, err)
	case next.GetPosition() == p.StateVersion.GetSettingsPosition():
		p.resolvedSettings = next
		return nil
	case delta.Base.IsComplete() && held.Version == next.Version && held.Transfer.Remainder == delta.Target.Transfer.Remainder:
		// A late first page must not restart the same transfer.
	default:
		a.receiver.incoming.CompareAndSwap(incoming, next)
	}
	return fmt.Errorf("%w: it is receiving revision %d of the settings in pages", errDocumentMissing, next.Revision)
}

// pullView repeats fetch until its publication, which may be nil, has all the settings that
// the node lacks. It gives up with errDocumentMissing when what the node holds no longer changes.
func (a *Agent) pullView(ctx context.Context, fetch func(held controlstate.StateVersion) (*publication, error)) (*publication, error) {
	for isLocked := false; ; {
		held := a.getStoredStateVersion()
		p, err := fetch(held)
		if err == nil && p != nil {
			err = a.resolveSettings(p)
		}
		if !errors.Is(err, errDocumentMissing) || a.getStoredStateVersion() == held {
			return p, err
		}
		if !isLocked && a.receiver.incoming.Load() != nil {
			if isLocked = a.receiver.pullLock.lockBefore(ctx); !isLocked {
				return nil, ctx.Err()
			}
			defer a.receiver.pullLock.unlock()
		}
	}
}
