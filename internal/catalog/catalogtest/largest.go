package catalogtest

import (
	"math"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// MaxPartCount is the highest part number.
const MaxPartCount = 10_000

// NewLargestVersion returns a version at the maxima of docs/reference/limits.md, with partCount parts in 16 ranges each.
// Its key consists of the byte whose escape is longest.
func NewLargestVersion(partCount int) *record.Record {
	const partBytes, rangesPerPart = 5 << 30, 16
	sequence := record.Sequence{Epoch: math.MaxUint32, Position: 1<<48 - 1}
	version := &record.Record{
		Identity: record.Identity{Kind: record.KindVersion, Bucket: math.MaxUint32, Key: strings.Repeat("\x00", 1024), Sequence: sequence},
		Immutable: record.Immutable{
			Size: int64(max(partCount, 1)) * partBytes, Origin: sequence,
			Transform: record.Transform{Key: record.KeyReference{ID: 1, KMSKeyID: strings.Repeat("k", 2048)}},
			Checksum:  record.Checksum{Algorithm: record.ChecksumSHA256, Composite: partCount > 0, Value: make([]byte, 32)},
			Headers:   []clustermap.Pair{{Name: "content-disposition", Value: strings.Repeat("h", 8<<10)}},
		},
		Mutable: record.Mutable{
			Tags:   slices.Repeat([]clustermap.Pair{{Name: strings.Repeat("\U0001F600", 128), Value: strings.Repeat("\U0001F600", 256)}}, 10),
			Remote: record.Remote{Tier: strings.Repeat("T", 64), Object: strings.Repeat("o", 1024)}, RestoreExpiry: math.MaxInt64,
		},
	}
	version.Transform.StoredSize = version.Size
	for index := range partCount {
		version.Parts = append(version.Parts, record.Part{Number: uint16(index + 1), Size: partBytes, Checksum: make([]byte, 32), Salt: record.Salt{1}})
	}
	for index := range max(partCount, 1) * rangesPerPart {
		version.Location = append(version.Location, record.Range{Extent: record.ExtentID(1<<32 + 2*index), Offset: 1 << 30, Length: partBytes / rangesPerPart})
	}
	return version
}
