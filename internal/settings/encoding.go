package settings

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"unicode/utf8"
	"weak"

	"github.com/klauspost/compress/s2"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// A delta is | 05 | S2 block of its body |. See docs/internals/formats/settings.md.
//
//	body      base target count { key value }...
//	position  version 00, or version 01 cursor-key remainder-version
//	version   revision digest(8)
//	key       kind(1) name
//	value     00, which deletes the key, or 01 revision JSON

const (
	// maxBodyBytes adds room for the positions.
	maxBodyBytes = maxDeltaBytes + 1<<20
	// maxPositionsBytes exceeds the encoding of two positions without a cursor, and of the number of entries.
	maxPositionsBytes = 64
	// A bucket's summary of minSharedBytes has notification rules.
	minSharedBytes = 512
)

// sharedEntries has a weak.Pointer to each large summary by its hash. A node's settings and its replicas, of
// which it has one for each drive, would otherwise each hold a copy of all notification rules.
var sharedEntries sync.Map

// Encode returns the form of d in logs, files and messages.
func (d *Delta) Encode() []byte {
	return append([]byte{byte(clustermap.FormatVersion5)}, s2.Encode(nil, d.appendBody(nil))...)
}

func (d *Delta) appendBody(dst []byte) []byte {
	dst = codec.AppendUvarint(appendPosition(appendPosition(dst, d.Base), d.Target), len(d.entries))
	for _, changed := range d.entries {
		dst = appendValue(appendKey(dst, changed.key), changed.entry)
	}
	return dst
}

func appendPosition(dst []byte, p Position) []byte {
	if dst = codec.AppendBool(appendVersion(dst, p.Version), !p.IsComplete()); p.IsComplete() {
		return dst
	}
	return appendVersion(appendKey(dst, p.Transfer.Cursor), p.Transfer.Remainder)
}

func appendVersion(dst []byte, v Version) []byte {
	return codec.AppendUint64(codec.AppendUvarint(dst, v.Revision), v.Digest)
}

func appendKey(dst []byte, key entryKey) []byte {
	return codec.AppendString(append(dst, key.Kind), key.Name)
}

func appendValue(dst []byte, e *entry) []byte {
	if dst = codec.AppendBool(dst, e != nil); e == nil {
		return dst
	}
	return codec.AppendBytes(codec.AppendUvarint(dst, e.revision), e.encoded)
}

// DecodeDelta rejects every version, kind, field and byte that this build does not know. Its error matches codec.ErrMalformed.
func DecodeDelta(encoded []byte) (*Delta, error) {
	r := codec.NewReader(encoded)
	r.ExpectVersion("settings delta", byte(clustermap.FormatVersion5))
	block := r.Rest()
	if byteCount, err := s2.DecodedLen(block); err == nil && byteCount > maxBodyBytes {
		r.Failf("settings delta of %d bytes exceeds %d", byteCount, maxBodyBytes)
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	body, err := s2.Decode(nil, block)
	if err != nil {
		return nil, fmt.Errorf("%w: settings delta: %w", codec.ErrMalformed, err)
	}
	return decodeBody(body)
}

func decodeBody(body []byte) (*Delta, error) {
	r := codec.NewReader(body)
	d := &Delta{Base: readPosition(r), Target: readPosition(r)}
	if d.Target.Digest == 0 || d.Target.Revision < d.Base.Revision {
		r.Failf("no settings delta leads from %+v to %+v", d.Base, d.Target)
	}
	var previous entryKey
	for count := r.Count(); count > 0 && r.Err() == nil; count-- {
		key := readKey(r)
		if compareKeys(key, previous) <= 0 || !d.Target.IsComplete() && compareKeys(key, d.Target.Transfer.Cursor) > 0 {
			r.Failf("settings entry %+v is out of order", key)
		}
		d.entries, previous = append(d.entries, keyedEntry{key, readValue(r, key)}), key
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return d, nil
}

func readPosition(r *codec.Reader) Position {
	p := Position{Version: readVersion(r)}
	if r.Bool() {
		if p.Transfer = (transfer{readKey(r), readVersion(r)}); p.Transfer.Cursor.Kind == 0 {
			r.Failf("the cursor of a settings transfer has kind 0")
		}
	}
	return p
}

func readVersion(r *codec.Reader) Version { return Version{r.Uvarint(), r.Uint64()} }

func readKey(r *codec.Reader) entryKey {
	key := entryKey{r.Byte(), r.String()}
	if !utf8.ValidString(key.Name) {
		r.Failf("name %q of a settings entry is not UTF-8", key.Name)
	}
	return key
}

func readValue(r *codec.Reader, key entryKey) *entry {
	if key.Kind > maxKindNumber || kinds[key.Kind] == nil {
		r.Failf("kind %d of settings entry %q is unknown", key.Kind, key.Name)
	}
	if !r.Bool() || r.Err() != nil {
		return nil
	}
	decode, revision, encoded := decodeEntry, r.Uvarint(), r.Bytes()
	if key.Kind == bucketSummaryKind && len(encoded) >= minSharedBytes {
		decode = decodeSharedEntry
	}
	decoded, err := decode(key.Kind, revision, encoded)
	if err != nil {
		r.Failf("%s %q: %v", kinds[key.Kind].Name, key.Name, err)
	}
	return decoded
}

func decodeEntry(kind uint8, revision uint64, encoded []byte) (decoded *entry, err error) {
	decoded = &entry{revision: revision, encoded: bytes.Clone(encoded)} // A slice would retain the whole page.
	decoded.value, err = kinds[kind].decodeValue(decoded.encoded)
	return decoded, err
}

// decodeSharedEntry returns the entry with that revision and encoding, if the process already holds one.
func decodeSharedEntry(kind uint8, revision uint64, encoded []byte) (*entry, error) {
	type entryID struct {
		revision uint64
		hash     [sha256.Size]byte
	}
	id := entryID{revision, sha256.Sum256(encoded)}
	if pointer, exists := sharedEntries.Load(id); exists {
		if shared := pointer.(weak.Pointer[entry]).Value(); shared != nil {
			return shared, nil
		}
	}
	decoded, err := decodeEntry(kind, revision, encoded)
	if err == nil {
		pointer := weak.Make(decoded)
		sharedEntries.Store(id, pointer)
		runtime.AddCleanup(decoded, func(id entryID) { sharedEntries.CompareAndDelete(id, pointer) }, id)
	}
	return decoded, err
}

// ApplyEncoded is DecodeDelta and ApplyDelta.
func (s *Settings) ApplyEncoded(encoded []byte) (*Settings, error) {
	d, err := DecodeDelta(encoded)
	if err != nil {
		return nil, err
	}
	return s.ApplyDelta(d)
}

// MarshalJSON returns an array of the pages of s or, if it has no digest, the document of format version 4.
func (s *Settings) MarshalJSON() ([]byte, error) {
	if !s.HasDigest() {
		return json.Marshal(newDocument(s))
	}
	if s.transfer.Remainder != (Version{}) {
		return nil, errors.New("settings that mix two revisions cannot be stored")
	}
	var pages [][]byte
	for d := range s.ListDeltas(Position{}) {
		pages = append(pages, d.Encode())
	}
	return json.Marshal(pages)
}

// UnmarshalJSON reads both forms of MarshalJSON strictly.
func (s *Settings) UnmarshalJSON(data []byte) (err error) {
	decoded := &Settings{}
	if bytes.HasPrefix(data, []byte("[")) {
		var pages [][]byte
		err = codec.DecodeJSON(data, &pages)
		for index := 0; index < len(pages) && err == nil; index++ {
			decoded, err = decoded.ApplyEncoded(pages[index])
		}
	} else {
		decoded, err = decodeDocument(data)
	}
	if err == nil {
		*s = *decoded
	}
	return err
}
