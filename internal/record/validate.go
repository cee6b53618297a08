package record

import (
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// ParseNewValue parses the value of a record that a request creates. The value must be live,
// intact and without a location, and have only fields that this build knows.
func ParseNewValue(data []byte) (Value, error) {
	value, err := ParseValue(data)
	switch {
	case err != nil:
		return Value{}, err
	case !value.IsIntact():
		return Value{}, ErrCorrupt
	}
	fields := codec.NewReader(value.getImmutableSection())
	if !value.IsLive() || value.IsPlaceholder() || value.HasLocation() {
		fields.Failf("a new record must be live and have no location")
	}
	fields.Raw(digestBytes)
	if summary := value.readSummary(fields); !value.IsMarker() {
		fields.Bytes() // checksum
		skipPairs(fields)
		for range summary.PartCount {
			readPart(fields, &summary.Transform)
		}
		ReadSequence(fields)
	}
	if err := fields.Finish(); err != nil {
		return Value{}, err
	}
	_, err = value.readMutableFields() // most new records have none
	return value, err
}

func skipPairs(reader *codec.Reader) {
	for range 2 * reader.Count() {
		reader.Bytes()
	}
}

// ReadChecksumAlgorithm reads one byte and fails unless it is a known algorithm or ChecksumNone.
func ReadChecksumAlgorithm(reader *codec.Reader) ChecksumAlgorithm {
	return codec.ReadEnum(reader, "checksum algorithm", ChecksumXXHash128)
}

// ReadRetentionMode reads one byte and fails unless it is a known mode or RetentionNone.
func ReadRetentionMode(reader *codec.Reader) clustermap.RetentionMode {
	return codec.ReadEnum(reader, "retention mode", clustermap.RetentionCompliance)
}
