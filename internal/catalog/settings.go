package catalog

import (
	"encoding/json"

	"github.com/poolstore/poolstore/internal/settings"
)

// OpApplySettingsDelta replaces OpApplySettings from format version 5. Its payload is a settings.Delta.
// It has no effect on a set with an equal or later revision, and fails with settings.ErrOtherBase unless it follows the set's.
const OpApplySettingsDelta Opcode = 192

// OpListEncryptionKeys replies with the set's wrapped keys as a settings.RecoverKeys. It needs format version 5.
const OpListEncryptionKeys Opcode = 193

// EncodeSettings returns the command that gives current to a set which holds held.
func EncodeSettings(current *settings.Settings, held settings.Version) (_ Opcode, payload []byte, err error) {
	if current.HasDigest() {
		return OpApplySettingsDelta, current.BuildSetDelta(held).Encode(), nil
	}
	payload, err = json.Marshal(current.BuildSetDocument())
	return OpApplySettings, payload, err
}
