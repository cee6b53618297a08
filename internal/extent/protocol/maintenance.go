package protocol

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// The methods of a drive's inventory.
const (
	MethodGetInventory = rpc.MethodBaseExtent + 64 + iota
	MethodMarkPage
	MethodGetHighestID
	// MethodReadFormerWindow is MethodReadWindow for a replaced drive. It needs format version 6.
	MethodReadFormerWindow
)

const (
	// NeverListed is the FullListingAge of a drive that has had no full listing since it was attached.
	NeverListed = time.Duration(math.MaxInt64)
	// ScrubFrames is what each drive reads between two calls of a scrub's Pace.
	ScrubFrames = 4 * format.IOFrames
)

// InventoryQuery asks a drive what needs to be compared with the extent table.
type InventoryQuery struct {
	// Incarnation is the drive's, from a DriveStatus. NextID must have been read from the catalog after that status.
	Incarnation uint64
	NextID      record.ExtentID
	// IsFullyListed tells the drive that all of its pages have just been compared.
	IsFullyListed bool
}

// ShardQuery selects shard files of one drive.
type ShardQuery struct {
	First, Last record.ExtentID // inclusive
	// The files from FirstSized on are opened, to detect that they were truncated from outside.
	FirstSized record.ExtentID
	// Token, if not 0, lets MarkPage refer to this listing of a whole page.
	Token int64
}

// CommitRequest asks a drive to record a repaired shard as complete up to a logical length.
type CommitRequest struct {
	Extent  record.ExtentID
	Token   int64
	Shard   int
	Layout  format.Layout // DataShards and CellBytes only
	Length  int64
	IsFinal bool
}

// Encode returns the request without its suffix.
func (r CommitRequest) Encode() []byte {
	return codec.AppendBool(
		EncodeIntegers(
			int64(r.Extent),
			r.Token,
			int64(r.Shard),
			int64(r.Layout.DataShards),
			int64(r.Layout.CellBytes),
			r.Length,
		),
		r.IsFinal,
	)
}

// DecodeCommitRequest is the inverse of Encode.
func DecodeCommitRequest(encoded []byte) (CommitRequest, error) {
	reader := codec.NewReader(encoded)
	request := CommitRequest{
		ReadExtentID(reader), int64(reader.Uvarint()), int(reader.Size()),
		format.Layout{DataShards: int(reader.Size()), CellBytes: int(reader.Size())}, reader.Size(), reader.Bool(),
	}
	if stripeBytes := request.Layout.GetStripeBytes(); request.Layout.CellBytes < format.PayloadBytes ||
		stripeBytes < 1 ||
		stripeBytes > format.MaxStripeFill {
		reader.Failf("layout %+v is invalid", request.Layout)
	}
	return request, reader.Finish()
}

// ReadNumberSet reads what AppendNumberSet wrote.
func ReadNumberSet[T ~uint64](reader *codec.Reader) map[T]bool {
	set := map[T]bool{}
	var number T
	for range reader.Count() {
		number += T(reader.Uvarint())
		set[number] = true
	}
	return set
}

// AppendNumberSet appends the count and the ascending differences of set.
func AppendNumberSet[T ~uint64](dst []byte, set map[T]bool) []byte {
	dst = codec.AppendUvarint(dst, len(set))
	var previous T
	for _, number := range slices.Sorted(maps.Keys(set)) {
		dst, previous = codec.AppendUvarint(dst, uint64(number-previous)), number
	}
	return dst
}
