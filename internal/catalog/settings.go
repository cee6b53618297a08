package catalog

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/settings"
)

// OpApplySettingsDelta replaces OpApplySettings from format version 5. Its payload is a settings.Delta.
// It has no effect on a set with an equal or later revision, and fails with settings.ErrOtherBase unless it follows the set's.
const OpApplySettingsDelta Opcode = 192

// OpListEncryptionKeys replies with the set's wrapped keys as a settings.RecoverKeys. It needs format version 5.
const OpListEncryptionKeys Opcode = 193

// The operations for a delta that exceeds a log entry. They need format version 6.
const (
	// OpApplySettingsPage has a SettingsPage. The last one of a transfer has the effect of OpApplySettingsDelta.
	OpApplySettingsPage Opcode = 194 + iota
	// OpCatchUpSettings takes a revision, up to which the leader logs the settings of its own node.
	// So a set's pages have one sender, and no other transfer interrupts them.
	OpCatchUpSettings
)

// SettingsPage is a part of a set's delta. The set stores the pages of one transfer.
type SettingsPage struct {
	Transfer uint64 // random
	Index    uint64
	IsLast   bool
	Delta    *settings.Delta
}

// Encode returns the payload of OpApplySettingsPage.
func (p SettingsPage) Encode() []byte {
	header := codec.AppendBool(codec.AppendUvarint(codec.AppendUint64(nil, p.Transfer), p.Index), p.IsLast)
	return append(header, p.Delta.Encode()...)
}

// DecodeSettingsPage reads what SettingsPage.Encode wrote.
func DecodeSettingsPage(payload []byte) (page SettingsPage, err error) {
	r := codec.NewReader(payload)
	page = SettingsPage{Transfer: r.Uint64(), Index: r.Uvarint(), IsLast: r.Bool()}
	if page.Delta, err = settings.DecodeDelta(r.Rest()); err != nil {
		return page, cmp.Or(r.Err(), err)
	}
	return page, page.Delta.CheckSetDelta()
}

// ErrNeedsPages is the error of EncodeSettings for a delta that exceeds a log entry.
var ErrNeedsPages = fmt.Errorf("%w: those that a set lacks exceed one log entry, and need `poolstore cluster upgrade`", settings.ErrTooLarge)

// EncodeSettings returns the one command that gives current to a set which holds held, or ErrNeedsPages.
func EncodeSettings(current *settings.Settings, held settings.Version) (_ Opcode, payload []byte, err error) {
	if !current.HasDigest() {
		payload, err = json.Marshal(current.BuildSetDocument())
		return OpApplySettings, payload, err
	}
	delta := current.BuildSetDelta(held)
	if !delta.FitsLogEntry() {
		return 0, nil, ErrNeedsPages
	}
	return OpApplySettingsDelta, delta.Encode(), nil
}

// LogSettings calls log for each of the commands that give current to a set at format, which holds held.
func LogSettings(current *settings.Settings, held settings.Version, format clustermap.FormatVersion, log func(Opcode, []byte) error) error {
	op, payload, err := EncodeSettings(current, held)
	if err == nil {
		return log(op, payload)
	} else if !errors.Is(err, ErrNeedsPages) || format < clustermap.FormatVersion6 {
		return err
	}
	transfer, pages := rand.Uint64(), current.BuildSetDelta(held).SplitIntoPages()
	for index, delta := range pages {
		if err := log(OpApplySettingsPage, SettingsPage{transfer, uint64(index), index == len(pages)-1, delta}.Encode()); err != nil {
			return err
		}
	}
	return nil
}
