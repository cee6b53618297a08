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
	// OpWaitUntilDeletesArchived is OpWaitUntilArchived for the receipts of tombstones, and does not wait for a suspended
	// archive. It needs format version 6.
	OpWaitUntilDeletesArchived
)

// UncheckedExtentsProperty exists from a restore until its lost parts are dropped. Its value is the first extent ID
// that the restored set assigns, in decimal. No upload is completed from a part in a lower extent meanwhile.
const UncheckedExtentsProperty = "restore/v1/unchecked"

// HasLiveReceipt reports whether any of receipts can let a source remove a record that is not deleted.
func HasLiveReceipt(receipts []Receipt) bool {
	return slices.ContainsFunc(receipts, func(receipt Receipt) bool { return receipt.status == receiptLive })
}

// ListReceiptPositions returns the distinct positions of the states from which receipts were read.
func ListReceiptPositions(receipts []Receipt) (positions []uint64) {
	for index := range receipts {
		if position := receipts[index].sequence.Position; position != 0 && !slices.Contains(positions, position) {
			positions = append(positions, position)
		}
	}
	return positions
}
