package catalog

import (
	"slices"

	"github.com/poolstore/poolstore/internal/rpc"
)

// ErrReceiptLost means that a set has lost the state from which it read a receipt. The records must be imported again.
var ErrReceiptLost = rpc.NewError("catalog.receipt_lost", "receipt is from a state that its set has lost")

// The operations of a catalog's archive on the hard disks. They need format version 5.
const (
	// OpStartArchive has no payload. From this entry on, whatever destroys data outside the catalog waits for the archive.
	OpStartArchive Opcode = 210 + iota
	// OpWaitUntilArchived takes the positions of receipts, and replies whether the archive has reached them within a second.
	OpWaitUntilArchived
	// OpSuspendArchive has no payload, and undoes OpStartArchive until the next one.
	OpSuspendArchive
	// OpExpediteArchive is a query without arguments. For a second, the archive serves its waiters without its usual spacing.
	OpExpediteArchive
	// OpWaitUntilDeletesArchived is OpWaitUntilArchived for receipts that pass RemovesOnlyDeleted, and does not wait for a suspended
	// archive. It needs format version 6.
	OpWaitUntilDeletesArchived
)

// UncheckedExtentsProperty exists from a restore until its lost parts are dropped. Its value is the first extent ID
// that the restored set assigns, in decimal. No upload is completed from a part in a lower extent meanwhile.
const UncheckedExtentsProperty = "restore/v1/unchecked"

// RemovesOnlyDeleted reports whether receipts let a source remove nothing but live records that clients have deleted at the owner.
// A source's own tombstone is no such record: it may be the only archived trace of a delete.
func RemovesOnlyDeleted(entries []WalkEntry, receipts []Receipt) bool {
	for index := range receipts {
		if receipts[index].status == receiptLive || receipts[index].IsTombstone() && !entries[index].Value.IsLive() {
			return false
		}
	}
	return true
}

// ShortExtentsProperty is a JSON array of the extents whose ends the drives lacked after a restore with absent members.
const ShortExtentsProperty = "restore/v1/short-extents"

// ListReceiptPositions returns the distinct positions of the states from which receipts were read.
func ListReceiptPositions(receipts []Receipt) (positions []uint64) {
	for index := range receipts {
		if position := receipts[index].sequence.Position; position != 0 && !slices.Contains(positions, position) {
			positions = append(positions, position)
		}
	}
	return positions
}
