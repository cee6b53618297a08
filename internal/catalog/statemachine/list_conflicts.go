package statemachine

import (
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/listing"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// HasListConflict reports whether a page is stale without command. scope is an encoded listing.Scope.
// It implements replica.GroupConfig.HasConflict.
func HasListConflict(scope, command []byte) bool {
	r := codec.NewReader(command)
	readFormatVersion(r, "catalog command", clustermap.NewestFormatVersion)
	op := catalog.Opcode(r.Byte())
	if getOperation(op).keyWrite == nil {
		return r.Err() != nil || !isInvisibleToListings(op)
	}
	r.Uint64() // the leader's time
	header := catalog.ReadKeyHeader(r)
	listed, err := listing.DecodeScope(scope)
	return err != nil || r.Err() != nil || listed.Contains(header.Bucket, header.Key)
}

// isInvisibleToListings reports whether a command leaves the slot table, the settings and the merge of an owner and its
// sources as they are. The gateway notices a missing import by the source's receipts. Only frequent commands are listed.
func isInvisibleToListings(op catalog.Opcode) bool {
	switch op {
	case catalog.OpImportRecords, catalog.OpImportCompressedRecords, catalog.OpRemove, catalog.OpRemoveWithSequence,
		catalog.OpSaveSegment, catalog.OpDropSegments, catalog.OpPurgeTombstones, catalog.OpCancelRequest,
		catalog.OpOpenExtent, catalog.OpCloseExtent, catalog.OpDropExtents, catalog.OpRelocate, catalog.OpMergeRetries,
		catalog.OpPurgeRetries, catalog.OpRemoveUnread, catalog.OpFinishOutbox, catalog.OpPurgeListedTombstones,
		catalog.OpSaveCopy, catalog.OpDropCopies:
		return true
	}
	return false
}
