package control

import (
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

// QueryUnknownMethod sends the leader a request that only a later release would serve.
func (a *Agent) QueryUnknownMethod(ctx context.Context) error {
	_, err := queryLeader[struct{}](ctx, a, rpc.MethodBaseControl+0xfe, struct{}{})
	return err
}

// DivertFullSetsInTerm serves a request for a diversion on the control leader, with ctx as the context of its term.
func (a *Agent) DivertFullSetsInTerm(ctx context.Context) error {
	c := a.voterHost.coordinator.Load()
	term := *c.leaderTerm
	term.ctx = ctx
	_, err := (&slotDiverter{leaderTerm: &term, monitor: c.monitor, maps: c.maps}).handleDivertFullSets(ctx, writeRefusal{Set: 1})
	return err
}

// SetStoredFormatVersion rewrites the map on the drive of a stopped node as if an earlier release had stored it.
func SetStoredFormatVersion(filesystem drive.FS, version clustermap.FormatVersion) error {
	stored, m := &publication{}, &clustermap.Map{}
	err := errors.Join(readDocumentFile(filesystem, nodeStateFile, stored), decodeDocument(stored.Map, m))
	if m.FormatVersion = version; err == nil {
		stored.Map, err = encodeDocument(m)
	}
	return errors.Join(err, writeDocumentFile(filesystem, nodeStateFile, stored))
}

// ReadStoredFormatVersion returns the version of the map on a drive.
func ReadStoredFormatVersion(filesystem drive.FS) (clustermap.FormatVersion, error) {
	stored, m := &publication{}, &clustermap.Map{}
	err := errors.Join(readDocumentFile(filesystem, nodeStateFile, stored), decodeDocument(stored.Map, m))
	return m.FormatVersion, err
}

// ServeStoredView makes transport answer a request for its view with that on a drive, or with refusal if that is not nil.
func ServeStoredView(transport *rpc.Transport, filesystem drive.FS, refusal error) {
	handleMethod(transport, methodGetView, func(context.Context, syncRequest) (*publication, error) {
		stored := &publication{}
		return stored, errors.Join(refusal, readDocumentFile(filesystem, nodeStateFile, stored))
	})
}

// HasControlReplicaLeader reports whether the node's replica of the control group knows a leader.
func (a *Agent) HasControlReplicaLeader() bool {
	return a.voterHost.voter.Load().group.GetLeader() != 0
}

// ScheduleKeyRevocation leaves this node's replica as an override with --powered-off does that fails before it is sent.
func (a *Agent) ScheduleKeyRevocation(ctx context.Context) error {
	_, err := a.recoverer.handleScheduleKeyRevocation(ctx, revocationRequest{IsRevoking: true})
	return err
}

// SetReplicaStatusError makes the node answer `cluster recover` with err, or as usual if that is nil.
func (a *Agent) SetReplicaStatusError(err error) {
	handleMethod(a.config.Transport, methodGetReplicaStatus, func(ctx context.Context, set clustermap.SetID) (*replica.Status, error) {
		status, statusErr := a.recoverer.handleGetReplicaStatus(ctx, set)
		return status, errors.Join(err, statusErr)
	})
}

// ChangeSettings logs a change on the control leader, without the checks of a command.
func (a *Agent) ChangeSettings(update func(*settings.Change)) error {
	c := a.voterHost.coordinator.Load()
	c.settings.settingsLock.lock()
	defer c.settings.settingsLock.unlock()
	s := c.getState()
	return c.commitCommand(controlstate.Command{Settings: settingstest.Update(s.Settings, s.GetFormatVersion(), update)})
}

// FlushVoter writes the state of the node's control replica, as a truncation of its log does.
func (a *Agent) FlushVoter() error {
	_, err := a.voterHost.voter.Load().machine.Flush()
	return err
}

// GetVoterSettings returns the settings of the node's control replica, or nil.
func (a *Agent) GetVoterSettings() *settings.Settings {
	if current := a.voterHost.voter.Load(); current != nil {
		return current.machine.getState().Settings
	}
	return nil
}

// CommitSettings logs next on the control leader, without the lock that makes it follow the present settings.
func (a *Agent) CommitSettings(next *settings.Settings) error {
	return a.voterHost.coordinator.Load().commitCommand(controlstate.Command{Settings: next})
}

// MethodExecute carries a command to the control leader.
const MethodExecute = methodExecute
