package catalog

import (
	"encoding/json"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/rpc"
)

// RequestVersion is the first byte of every request. Log entries, the database and
// snapshots have the set's format version instead.
const RequestVersion = 2

// RequestVersionWithRevision replaces it in a key operation. The reply then has the set's settings revision.
const RequestVersionWithRevision = 3

// RequestVersionWithConfirmation replaces it from format version 5. The reply then ends with a ReplyKind.
const RequestVersionWithConfirmation = 4

// RequestVersionWithWrite replaces that in a write from format version 6. The request then has an sdkattempt.Write.
const RequestVersionWithWrite = 5

// The catalog's RPC methods.
const (
	MethodSetOperation = rpc.MethodBaseCatalog + iota // a command or a query
	MethodKeyOperation
	MethodGetLeader
)

// Opcode identifies an operation in requests and log entries. Values are never reused.
type Opcode uint8

// The opcodes of ownership, extents and versions.
const (
	OpApplySettings Opcode = iota + 2
	OpApplyEpoch
	OpSeal
	OpAcquire
	OpPurgeTombstones
	OpCancelRequest
	OpResolveRequest
	OpReadSource
	OpGetSummary
	OpGetUsage
	OpCheckEmpty
	OpOpenExtent
	OpRenewExtents
	OpCloseExtent
	OpDropExtents
	OpListExtents
	OpRelocate
	OpGetVersion
	OpPutVersion
	OpDeleteVersion
	OpUpdateVersion
	OpStartScrub
	OpReadCopy
	OpStorePlaceholder
	OpSkipExtentIDs
	OpKeepExtents
	OpReleaseRetainedExtents
	OpDeleteByID // only in old logs
	_            // a query of format version 3
	OpPutSelfCopy
	OpLeaseExtents
	OpSkipPositions
	OpSkipUnconfirmedExtentIDs
	OpReleaseRetainedExtentsForKey
	OpListLeases
)

// OpRaiseFormat raises the format version of a set to that of the cluster map.
const OpRaiseFormat Opcode = 63

// The first opcode of each group of operations that has a table of its own.
const (
	OpcodeBaseWalk    Opcode = 64
	OpcodeBaseObjects Opcode = 96 // listings, uploads and tiering
)

// NewOpcodeError returns the error for an opcode that the receiver does not implement.
func NewOpcodeError(op Opcode) error {
	return fmt.Errorf("%w: opcode %d is not supported by this build", ErrInvalidRequest, op)
}

// ServeJSON decodes payload, calls serve and encodes its reply.
func ServeJSON[Request, Reply any](payload []byte, serve func(Request) (Reply, error)) ([]byte, error) {
	var request Request
	if err := codec.DecodeJSON(payload, &request); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	reply, err := serve(request)
	if err != nil {
		return nil, err
	}
	return json.Marshal(reply)
}

// ExchangeJSON encodes request, calls exchange and decodes its reply.
func ExchangeJSON[Reply any](request any, exchange func([]byte) ([]byte, error)) (reply Reply, err error) {
	payload, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	encoded, err := exchange(payload)
	if err != nil {
		return reply, err
	}
	err = json.Unmarshal(encoded, &reply)
	return reply, err
}

// The opcodes of listings, uploads and tiering.
const (
	OpList = OpcodeBaseObjects + iota
	OpReadRecords
	OpCreateUpload
	OpPutPart
	OpPullPart
	OpCompleteUpload
	OpAbortUpload
	OpBeginTransition
	OpCommitTransition
	OpAbandonTransition
	OpRequestRestore
	OpCommitRestore
	OpFinishTask
	OpCountTierRecords
	OpPinExtents
	OpListSealed
	OpPeekExtents
	OpListWithMajority
	// OpCountTierVersions is OpCountTierRecords without the tasks. It needs format version 6.
	OpCountTierVersions
)

// GetVoters returns the nodes that should vote in a set's catalog, the preferred leader first.
func GetVoters(clusterMap *clustermap.Map, set clustermap.SetID) (nodes []clustermap.NodeID) {
	if clusterMap == nil {
		return nil
	}
	for _, member := range clusterMap.GetVoters(set) {
		nodes = append(nodes, member.Node)
	}
	return nodes
}
