package clustermap

import (
	"cmp"
	"fmt"
	"strconv"
)

// FormatVersion numbers everything that nodes store or send. The map holds the active one,
// and a node writes only what that version defines. See docs/internals/formats/versions.md.
type FormatVersion uint8

const (
	// LegacyFormatVersion is what 0.1.0 stored.
	LegacyFormatVersion FormatVersion = 1
	// BaseFormatVersion is the version of a map or a log that has never recorded one. Every new log starts at it.
	BaseFormatVersion FormatVersion = 2
	// FormatVersion3 only selects how a state machine applies the entries of an old log.
	FormatVersion3 FormatVersion = 3
	// FormatVersion4 is the first version from which a rolling upgrade works.
	FormatVersion4 FormatVersion = 4
	// OldestActiveFormatVersion is the lowest version that this build writes and sends. It reads the data of
	// lower versions, and raises them to this one.
	OldestActiveFormatVersion = FormatVersion4
	// FormatVersion5 is that of the last release.
	FormatVersion5 FormatVersion = 5
	// FormatVersion6 must be active before a node stores or sends anything that version 5 does not define.
	FormatVersion6 FormatVersion = 6
	// NewestFormatVersion is the highest version that this build can read and write.
	NewestFormatVersion FormatVersion = 6
)

// FormatRange is the format versions, inclusive, at which a build can be a member of a cluster.
type FormatRange struct {
	Oldest FormatVersion `json:"oldest"`
	Newest FormatVersion `json:"newest"`
}

// GetSupportedFormats returns the range of this build.
func GetSupportedFormats() FormatRange {
	return FormatRange{OldestActiveFormatVersion, NewestFormatVersion}
}

// String returns "2" or "2-3", or "" for an unknown range.
func (r FormatRange) String() string {
	switch {
	case r == FormatRange{}:
		return ""
	case r.Oldest == r.Newest:
		return fmt.Sprint(r.Oldest)
	}
	return fmt.Sprintf("%d-%d", r.Oldest, r.Newest)
}

// Check returns an error if the active version is outside the range of subject, a node or server.
func (r FormatRange) Check(subject string, active FormatVersion) error {
	if r.Oldest <= active && active <= r.Newest {
		return nil
	}
	return fmt.Errorf("the cluster has format version %d, but %s supports only format version %s; "+
		"install the release of poolstore that the other nodes run", active, subject, r)
}

// GetFormatVersion returns the active format version.
func (m *Map) GetFormatVersion() FormatVersion {
	return max(m.FormatVersion, OldestActiveFormatVersion)
}

// GetRecordedFormatVersion returns the version that was active when m was stored, by whichever release.
func (m *Map) GetRecordedFormatVersion() FormatVersion {
	return cmp.Or(m.FormatVersion, BaseFormatVersion)
}

// HasOutdatedFormat reports whether m was stored at a version below OldestActiveFormatVersion.
func (m *Map) HasOutdatedFormat() bool { return m.FormatVersion < OldestActiveFormatVersion }

// FindCommonFormat returns the newest version that no range ends below. ranges must not be empty.
func FindCommonFormat(ranges []FormatRange) FormatVersion {
	common := ranges[0].Newest
	for _, supported := range ranges {
		common = min(common, supported.Newest)
	}
	return common
}

// UnmarshalJSON refuses a state that this build does not know.
func (v *Versioning) UnmarshalJSON(data []byte) error {
	return decodeEnum(data, "versioning state", v, VersioningSuspended)
}

// UnmarshalJSON refuses a mode that this build does not know.
func (m *RetentionMode) UnmarshalJSON(data []byte) error {
	return decodeEnum(data, "retention mode", m, RetentionCompliance)
}

func decodeEnum[T ~uint8](data []byte, name string, value *T, last T) error {
	number, err := strconv.ParseUint(string(data), 10, 8)
	if err != nil || T(number) > last {
		return fmt.Errorf("%s %s is unknown", name, data)
	}
	*value = T(number)
	return nil
}
