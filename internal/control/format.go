package control

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/drive"
)

func (r *nodeReporter) describeBuild() clusterhealth.Build {
	return clusterhealth.Build{Release: r.config.Release, Formats: clustermap.GetSupportedFormats()}
}

// checkFormatSupported returns an error if this build must not act under m, which may be nil.
func checkFormatSupported(m *clustermap.Map) error {
	if m == nil {
		return nil
	}
	if err := clustermap.GetSupportedFormats().Check("this binary", m.GetFormatVersion()); err != nil {
		return fmt.Errorf("%w: %w", drive.ErrUnknownVersion, err)
	}
	return nil
}

// encodeCommand returns a log entry that every voter which has applied s can decode.
func encodeCommand(s *controlstate.State, entry *controlstate.Command) ([]byte, error) {
	encoded, err := encodeMessage(entry.PackSettings())
	if err != nil {
		return nil, err
	}
	encoded[0] = byte(s.GetLoggedFormatVersion())
	_, err = decodeCommand(s, encoded)
	return encoded, err
}

// decodeCommand decodes the log entry that follows s.
func decodeCommand(s *controlstate.State, encoded []byte) (*controlstate.Command, error) {
	decoded := &controlstate.Command{}
	if err := decodeVersioned(encoded, s.GetLoggedFormatVersion(), decoded); err != nil {
		return nil, err
	}
	return decoded, classifySettingsError(s.UnpackSettings(decoded))
}

// applyEntry returns the state after a log entry, and the result of ApplyCommand.
// An error stops the replica: it could not apply the entry as other builds do.
func applyEntry(s *controlstate.State, encoded []byte) (next *controlstate.State, isApplied bool, err error) {
	decoded, err := decodeCommand(s, encoded)
	if err != nil {
		return nil, false, err
	}
	next, isApplied = s.ApplyCommand(decoded)
	return next, isApplied, checkFormatSupported(next.Map)
}
