package control

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/replica"
)

const (
	voterDirectory    = "control/voter"
	voterLogDirectory = "control/voter/log"
	voterStateFile    = "control/voter/state"
)

// checkpoint is the state at one log index: the unit of flushes and snapshots.
type checkpoint struct {
	AppliedIndex uint64              `json:"AppliedIndex"`
	State        *controlstate.State `json:"State"`
	// In the state file, SettingsFile replaces State.Settings that have a digest. It needs format version 5.
	SettingsFile *settingsFile `json:"SettingsFile,omitempty"`
	// In a snapshot, Streamed has the positions of the settings that follow as records. It needs format version 5.
	Streamed streamedSettings `json:"Streamed,omitzero"`
}

// stateMachine keeps the whole state in memory and flushes it as one file beside that of the settings.
type stateMachine struct {
	fs       drive.FS
	rootKeys *encryption.RootKeys // may be nil
	current  atomic.Pointer[checkpoint]
	changed  broadcaster
	fileLock channelLock // Flush may run concurrently with Restore
}

func openStateMachine(filesystem drive.FS) (*stateMachine, error) {
	loaded := &checkpoint{State: &controlstate.State{}}
	if err := readDocumentFile(filesystem, voterStateFile, loaded); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := checkFormatSupported(loaded.State.Map); err != nil {
		return nil, err
	}
	if f := loaded.SettingsFile; f != nil {
		var err error
		if loaded.State.Settings, err = f.loadSettings(filesystem, voterDirectory); err != nil {
			return nil, err
		}
		loaded.SettingsFile = nil
	}
	machine := &stateMachine{fs: filesystem, fileLock: newChannelLock()}
	machine.current.Store(loaded)
	return machine, nil
}

// setRootKeys must precede the start of the replica.
func (m *stateMachine) setRootKeys(rootKeys *encryption.RootKeys) {
	m.rootKeys = rootKeys
	m.storeCheckpoint(m.current.Load())
}

// storeCheckpoint unwraps the secrets of c, which changes nothing that is logged, stored or sent.
func (m *stateMachine) storeCheckpoint(c *checkpoint) {
	if unwrapped := c.State.Settings.WithRootKeys(m.rootKeys); unwrapped != c.State.Settings {
		c = &checkpoint{AppliedIndex: c.AppliedIndex, State: new(*c.State)}
		c.State.Settings = unwrapped
	}
	m.current.Store(c)
	m.changed.notifyAll()
}

func (m *stateMachine) getState() *controlstate.State { return m.current.Load().State }

// Apply implements replica.StateMachine. A command's result is whether it was applied.
func (m *stateMachine) Apply(commands []replica.Command, lastIndex uint64) error {
	next := m.getState()
	for index := range commands {
		var err error
		next, commands[index].Result, err = applyEntry(next, commands[index].Data)
		if err != nil {
			return fmt.Errorf("apply control log entry %d: %w", commands[index].Index, err)
		}
	}
	m.storeCheckpoint(&checkpoint{AppliedIndex: lastIndex, State: next})
	return nil
}

// GetAppliedIndex implements replica.StateMachine.
func (m *stateMachine) GetAppliedIndex() uint64 { return m.current.Load().AppliedIndex }

// Flush implements replica.StateMachine.
func (m *stateMachine) Flush() (uint64, error) { return m.flushState(false) }

// flushState rewrites the settings too if isDamaged.
func (m *stateMachine) flushState(isDamaged bool) (uint64, error) {
	m.fileLock.lock()
	defer m.fileLock.unlock()
	var committed *settingsFile
	if !isDamaged {
		committed, _ = readVoterReference(m.fs) // Without it, the settings are written in full.
	}
	current := m.current.Load()
	return current.AppliedIndex, m.writeCheckpoint(current, committed)
}

func readVoterReference(filesystem drive.FS) (*settingsFile, error) {
	var stored struct {
		SettingsFile *settingsFile `json:"SettingsFile"`
	}
	encoded, err := drive.ReadFile(filesystem, voterStateFile, fileVersion)
	if err == nil {
		encoded, err = decompressDocument(encoded)
	}
	if err == nil {
		err = decodeReply(encoded, &stored)
	}
	return stored.SettingsFile, err
}

// writeCheckpoint needs fileLock.
func (m *stateMachine) writeCheckpoint(c *checkpoint, committed *settingsFile) error {
	return storeSettings(m.fs, voterDirectory, committed, c.State.Settings, func(next *settingsFile) error {
		state := *c.State
		if next != nil {
			state.Settings = nil
		}
		return writeDocumentFile(m.fs, voterStateFile, &checkpoint{AppliedIndex: c.AppliedIndex, State: &state, SettingsFile: next})
	})
}

// OpenSnapshot implements replica.StateMachine.
func (m *stateMachine) OpenSnapshot() (replica.Snapshot, error) { return m.current.Load(), nil }

// Restore implements replica.StateMachine.
func (m *stateMachine) Restore(stream io.Reader) error {
	restored, err := readSnapshot(bufio.NewReader(stream))
	if err != nil {
		return fmt.Errorf("decode control snapshot: %w", err)
	}
	if err := checkFormatSupported(restored.State.Map); err != nil {
		return err
	}
	m.fileLock.lock()
	defer m.fileLock.unlock()
	if err := m.writeCheckpoint(restored, nil); err != nil {
		return err
	}
	m.storeCheckpoint(restored)
	return nil
}
