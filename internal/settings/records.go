package settings

import (
	"fmt"
	"iter"

	"github.com/RaduBerinde/btreemap"

	"github.com/poolstore/poolstore/internal/codec"
)

// A set's database has one record for each entry, and one for the version.
//
//	key        value
//	00         version
//	kind name  01 revision JSON

func (k entryKey) encodeRecordKey() []byte { return append([]byte{k.Kind}, k.Name...) }

// ListRecords returns the writes that apply d to the records of its base. A nil value deletes the key.
func (d *Delta) ListRecords() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, changed := range d.entries {
			var value []byte
			if changed.entry != nil {
				value = appendValue(nil, changed.entry)
			}
			if !yield(changed.key.encodeRecordKey(), value) {
				return
			}
		}
		yield(entryKey{}.encodeRecordKey(), appendVersion(nil, d.Target.Version))
	}
}

// ListRecordKeys returns the keys of the records that hold s.
func (s *Settings) ListRecordKeys() [][]byte {
	keys := [][]byte{entryKey{}.encodeRecordKey()}
	for key := range s.listEntries(btreemap.Min[entryKey]()) {
		keys = append(keys, key.encodeRecordKey())
	}
	return keys
}

// LoadRecords returns the settings that records hold. No key may be empty.
func LoadRecords(records iter.Seq2[[]byte, []byte]) (*Settings, error) {
	s := new(Settings).clone()
	for recordKey, value := range records {
		r, key := codec.NewReader(value), entryKey{recordKey[0], string(recordKey[1:])}
		if key == (entryKey{}) {
			s.Version = readVersion(r)
		} else if stored := readValue(r, key); stored != nil {
			s.setEntry(key, stored)
		} else {
			r.Failf("the record holds no entry")
		}
		if err := r.Finish(); err != nil {
			return nil, fmt.Errorf("settings record %q: %w", recordKey, err)
		}
	}
	if !s.HasDigest() && s.byteCount > 0 {
		return nil, fmt.Errorf("%w: the settings' records lack their version", codec.ErrMalformed)
	}
	return s, nil
}
