package control

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"errors"
	"io"

	"github.com/poolstore/poolstore/internal/settings"
)

// A snapshot is the document of a checkpoint. Settings with a digest follow it as the records of a
// settings file, because encoding the largest at once takes longer than a receiver waits for a chunk.

// streamedSettings has the position of each field of the state that follows the document, in this order, or zero.
type streamedSettings struct {
	Current  settings.Position `json:"current,omitzero"`
	Incoming settings.Position `json:"incoming,omitzero"`
}

// WriteTo implements replica.Snapshot.
func (c *checkpoint) WriteTo(writer io.Writer) (written int64, _ error) {
	state := *c.State
	head := checkpoint{AppliedIndex: c.AppliedIndex, State: &state}
	var streamed []*settings.Settings
	takeSettings := func(field **settings.Settings) (position settings.Position) {
		if s := *field; s != nil && s.HasDigest() {
			streamed, position, *field = append(streamed, s), s.GetPosition(), nil
		}
		return position
	}
	head.Streamed = streamedSettings{takeSettings(&state.Settings), takeSettings(&state.IncomingSettings)}
	writePart := func(part []byte) error {
		byteCount, err := writer.Write(part)
		written += int64(byteCount)
		return err
	}
	encoded, err := encodeDocument(&head)
	if err == nil {
		err = writePart(encoded)
	}
	for index := 0; index < len(streamed) && err == nil; index++ {
		for delta := range streamed[index].ListDeltas(settings.Position{}) {
			if err = writePart(encodeRecord(delta)); err != nil {
				break
			}
		}
	}
	return written, err
}

// Close implements replica.Snapshot.
func (*checkpoint) Close() error { return nil }

func readSnapshot(stream *bufio.Reader) (*checkpoint, error) {
	decompressor, err := gzip.NewReader(stream)
	if err != nil {
		return nil, err
	}
	decompressor.Multistream(false) // It then reads no byte beyond the document.
	message, err := io.ReadAll(decompressor)
	if err != nil {
		return nil, err
	}
	restored := &checkpoint{}
	if err := decodeMessage(message, restored); err != nil {
		return nil, err
	}
	if err := readStreamedSettings(stream, restored.Streamed.Current, &restored.State.Settings); err != nil {
		return nil, err
	}
	if err := readStreamedSettings(stream, restored.Streamed.Incoming, &restored.State.IncomingSettings); err != nil {
		return nil, err
	}
	if _, err := stream.ReadByte(); !errors.Is(err, io.EOF) {
		return nil, cmp.Or(err, errors.New("bytes follow its end"))
	}
	restored.Streamed = streamedSettings{}
	return restored, nil
}

// readStreamedSettings applies records to field until it has position. It reads none if that is zero.
func readStreamedSettings(stream io.Reader, position settings.Position, field **settings.Settings) error {
	for position != (settings.Position{}) && (*field).GetPosition() != position {
		delta, err := readRecord(stream)
		if err == nil {
			*field, err = (*field).ApplyEncoded(delta)
		}
		if err != nil {
			return classifySettingsError(err)
		}
	}
	return nil
}
