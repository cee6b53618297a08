package history

import "github.com/poolstore/poolstore/internal/codec"

func appendEvent(data []byte, event *Event) []byte {
	data = append(data, byte(event.Kind), byte(event.Outcome))
	data = codec.AppendUint64(data, uint64(event.Start))
	data = codec.AppendVarint(data, event.End-event.Start)
	data = appendVersion(data, &event.Version)
	if event.Kind == List {
		data = codec.AppendUvarint(codec.AppendUint32(data, uint32(event.LastKey)), len(event.Entries))
		for index := range event.Entries {
			data = appendVersion(data, &event.Entries[index])
		}
	}
	return data
}

func appendVersion(data []byte, version *Version) []byte {
	data = codec.AppendUint32(data, uint32(version.Key))
	data = codec.AppendUvarint(data, uint16(version.Flags))
	data = codec.AppendString(data, version.VersionID)
	data = codec.AppendUvarint(data, version.Content)
	data = codec.AppendUvarint(data, version.ETag)
	data = codec.AppendVarint(data, version.Size)
	return codec.AppendVarint(data, version.Modified)
}

func readEvent(reader *codec.Reader) Event {
	event := Event{Kind: Kind(reader.Byte()), Outcome: Outcome(reader.Byte()), Start: int64(reader.Uint64())}
	event.End = event.Start + reader.Varint()
	event.Version = readVersion(reader)
	if event.Kind == List {
		event.LastKey = Key(reader.Uint32())
		event.Entries = make([]Version, reader.Count())
		for index := range event.Entries {
			event.Entries[index] = readVersion(reader)
		}
	}
	return event
}

func readVersion(reader *codec.Reader) Version {
	return Version{
		Key: Key(reader.Uint32()), Flags: Flags(reader.Uvarint()), VersionID: reader.String(),
		Content: reader.Uvarint(), ETag: reader.Uvarint(), Size: reader.Varint(), Modified: reader.Varint(),
	}
}
