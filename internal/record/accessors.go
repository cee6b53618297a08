package record

import (
	"encoding/hex"
	"strconv"
)

// VersionID returns the S3 version ID.
func (r *Record) VersionID() string { return FormatVersionID(r.Sequence, r.Null, r.External.ID) }

// FormatVersionID returns the S3 version ID of a version.
func FormatVersionID(sequence Sequence, isNull bool, externalID string) string {
	switch {
	case isNull:
		return NullVersionID
	case externalID != "":
		return externalID
	}
	return sequence.FormatID()
}

// ETag returns the entity tag, without quotes.
func (i *Immutable) ETag() string {
	if i.External.OpaqueETag != "" {
		return i.External.OpaqueETag
	}
	var buffer [40]byte
	return string(appendETag(buffer[:0], i.MD5, len(i.Parts)))
}

// AppendETag appends the entity tag, without quotes.
func (s *Summary) AppendETag(dst []byte) []byte {
	if s.External.OpaqueETag != "" {
		return append(dst, s.External.OpaqueETag...)
	}
	return appendETag(dst, s.MD5, s.PartCount)
}

func appendETag(dst []byte, md5 [16]byte, partCount int) []byte {
	dst = hex.AppendEncode(dst, md5[:])
	if partCount > 0 {
		dst = strconv.AppendInt(append(dst, '-'), int64(partCount), 10)
	}
	return dst
}

// IsTiered reports whether the body was transitioned to a remote tier.
func (m *Mutable) IsTiered() bool { return m.Remote != Remote{} }

// IsRestored reports whether a temporary local copy of a tiered body exists.
func (m *Mutable) IsRestored() bool { return m.RestoreExpiry != 0 && !m.RestoreOngoing }
