package architecture

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"math"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/settings"
)

// messageRow shows that the requests of some RPC methods, or the requests and log entries of some opcodes, fit their limit.
// The transport cuts a reply into frames, so a reply needs no row. Exactly one of the last three fields is set.
type messageRow struct {
	directory string // within internal/
	names     string // of the constants, separated by white space

	// countBytes encodes the largest payload. It must fit into a log entry.
	countBytes func() int
	// test names the test that does so, where only the package itself can.
	test string
	// bound says why the size does not follow the data: the fields are scalars and names, or a constant cuts them.
	bound string
}

const scalars = "scalars, names and at most one key"

func countJSONBytes(value any) int {
	encoded, err := json.Marshal(value)
	if err != nil {
		return math.MaxInt
	}
	return len(encoded)
}

// countKeyWriteBytes adds what the leader reads from a source for one version, and the record of a new one.
func countKeyWriteBytes(payload []byte) int {
	version := catalogtest.NewLargestVersion(catalogtest.MaxPartCount)
	return len(payload) + 2*len(version.Encode().Bytes())
}

// buildLargeMap has 1,000 nodes with 24 drives each, and a range of slots for each set and each of four runs.
func buildLargeMap() *clustermap.Map {
	m := &clustermap.Map{}
	for id := range clustermap.NodeID(1000) {
		m.Nodes = append(m.Nodes, clustermap.Node{ID: id, Name: fmt.Sprintf("%063d", id), Address: strings.Repeat("a", 64), Endpoint: strings.Repeat("e", 64)})
	}
	for id := range clustermap.DriveID(24_000) {
		m.Drives = append(m.Drives, clustermap.Drive{ID: id, UUID: fmt.Sprintf("%026d", id), Path: strings.Repeat("p", 64), TotalBytes: 1 << 45, FilesystemID: math.MaxUint64})
	}
	m.Sets = slices.Repeat([]clustermap.Set{{Members: slices.Repeat([]clustermap.Member{{Node: 1000, Drive: 24_000}}, 16)}}, 1500)
	m.Assignments = slices.Repeat([]clustermap.Assignment{{Slots: catalog.GetAllSlots(), Owner: 1500, Epoch: math.MaxUint32}}, 4*1500)
	return m
}

func listMessageRows() []messageRow {
	largest, largestSinglePart := catalogtest.NewLargestVersion(catalogtest.MaxPartCount), catalogtest.NewLargestVersion(0)
	largestKey := largest.AppendKey(nil)
	return []messageRow{
		{directory: "catalog", names: "MethodSetOperation MethodKeyOperation", bound: "the rows of their opcodes"},
		{directory: "catalog", bound: scalars, names: `MethodGetLeader
			OpConfirmHold OpCheckRemoteDelete OpBeginWalk OpCancelRequest OpCatchUpSettings OpCheckEmpty OpCloseExtent OpConfirmWrite OpCountTierRecords OpCountTierVersions OpCountTombstones
			OpCountSupersededBytes OpListRevisions
			OpDropCopies OpDropSegments OpDropSource OpEndDeferrals OpExpediteArchive OpFinishWalk OpGetSlotStates OpGetSummary OpGetUsage
			OpGetVersion OpHasLostEntries OpKeepExtents OpList OpListBacklogs OpListBodilessVersions OpListCopies OpListEncryptionKeys
			OpListDamagedExtents OpListExtents OpListLeases OpListProperties OpListSealed OpListSegments OpListWalkFailures OpListWithMajority OpOpenExtent
			OpPeekExtents OpPurgeAbsent OpPurgeRetries OpPurgeTombstones OpQuarantineExtents OpRaiseFormat OpReadCopy OpReadHistory
			OpReadPending OpReadRecords OpReadRetries OpRelease OpReleaseRetainedExtents OpReleaseRetainedExtentsForKey OpResetSlots
			OpResolveRequest OpSkipExtentIDs OpSkipPositions OpSkipUnconfirmedExtentIDs OpStartArchive OpStartScrub OpSuspendArchive`},
		{directory: "catalog", countBytes: func() int { return countKeyWriteBytes(largestSinglePart.Encode().Bytes()) }, names: `
			OpPutVersion OpPutSelfCopy OpCreateUpload OpPutPart OpPullPart OpUpdateVersion OpChangeExternal OpRequestRestore OpCommitRestore
			OpAbandonTransition OpFinishTask OpGuardedFinishTask OpMarkBodyLost OpDropLostPart OpPurgeUnreachable OpRenewLostCopy OpDropMirroredBody OpDeleteQuarantined OpQueueResync`},
		{directory: "catalog", test: "TestWritesPassMoreTombstonesOfASourceThanALogEntryLists", names: `
			OpDeleteVersion OpDeleteByID OpGuardedDeleteVersion OpBeginTransition OpGuardedBeginTransition OpCommitTransition OpGuardedCommitTransition`},
		{directory: "catalog", names: "OpCompleteUpload", test: "TestCompleteIsRepeatedBehindLargeUnmovedVersions"},
		{directory: "catalog", names: "OpAbortUpload OpGuardedAbortUpload", countBytes: func() int { // The entry has each unmoved part.
			part := record.Record{Immutable: record.Immutable{Size: 5 << 30, Checksum: largestSinglePart.Checksum,
				Transform: record.Transform{Key: record.KeyReference{ID: 1}, StoredSize: 5 << 30}}}
			return catalogtest.MaxPartCount * (2*record.SequenceBytes + len(part.Encode().Bytes()))
		}},
		{directory: "catalog", names: "OpAppendExternal", countBytes: func() int {
			versions := slices.Repeat([]catalog.ExternalVersion{{Record: *largestSinglePart}}, catalog.MaxExternalVersions)
			return countKeyWriteBytes((&catalog.ExternalAppend{Versions: versions}).Encode())
		}},
		{directory: "catalog", names: "OpMirrorVersions", countBytes: func() int { return countKeyWriteBytes(make([]byte, catalog.MaxReadRecordsBytes)) }},
		{directory: "catalog", names: "OpMirrorDeletes", bound: "MaxMirroredVersions IDs; a message whose unmoved versions exceed an entry is halved"},
		{directory: "catalog", names: "OpStorePlaceholder", countBytes: func() int { return countJSONBytes([][]byte{largestKey, largest.Encode().Bytes()}) }},
		{directory: "catalog", names: "OpLeaseExtents OpPinExtents", countBytes: func() int {
			return countJSONBytes(slices.Repeat([]record.ExtentID{math.MaxUint64}, len(largest.Location)))
		}},
		{directory: "catalog", names: "OpFinishOutbox OpCheckOutbox", countBytes: func() int {
			return catalog.MaxOutboxReferences * len(catalog.OutboxReference{Key: slices.Concat(largestKey, make([]byte, 256))}.AppendTo(nil))
		}},
		{directory: "catalog", names: "OpSetProperty", countBytes: func() int {
			return countJSONBytes(catalog.Property{Name: strings.Repeat("\x00", catalog.MaxPropertyBytes)})
		}},
		{directory: "catalog", names: "OpListBucketUsage", countBytes: func() int {
			return countJSONBytes(catalog.UsageRequest{Buckets: slices.Repeat([]clustermap.BucketID{math.MaxUint32}, settings.MaxBuckets)})
		}},
		{directory: "catalog", names: "OpApplyEpoch OpSeal OpSealInGeneration OpAcquire OpFenceAbandonedSets", countBytes: func() int {
			source := clustermap.Source{Set: 1500, SealEpoch: math.MaxUint32}
			handoff := catalog.Handoff{Slots: catalog.GetAllSlots(), Sources: slices.Repeat([]clustermap.Source{source}, 8),
				RetrySources: slices.Repeat([]catalog.RetrySource{{Source: source, Horizon: math.MaxInt64}}, 8)}
			return countJSONBytes(catalog.AcquireCommand{Handoffs: slices.Repeat([]catalog.Handoff{handoff}, len(buildLargeMap().Assignments))})
		}},
		{directory: "catalog", names: "OpApplySettingsDelta OpApplySettingsPage", test: "TestSetGetsSettingsThatExceedALogEntry"},
		{directory: "catalog", names: "OpApplySettings", test: "TestBucketThatFillsTheSettingsBlocksNoOperatorCommand"},
		{directory: "catalog", test: "TestLargestMessagesOfTheWalkFit", names: `OpImport OpImportRecords OpImportCompressed OpImportCompressedRecords
			OpReadReceipts OpRemove OpRemoveWithSequence OpRemoveUnread OpRecordFailures OpSaveSegment OpSaveCopy`},
		{directory: "catalog", names: "OpRelocate", test: "TestCompactionRelocatesManyVersionsOfTenThousandParts"},
		{directory: "catalog", names: "OpWaitUntilArchived OpWaitUntilDeletesArchived", bound: "one position for each import of a removal"},
		{directory: "catalog", names: "OpReadSource", bound: "maxSourcePageRecords sequences"},
		{directory: "catalog", names: "OpDropExtents", bound: "dropBatchSize IDs"},
		{directory: "catalog", names: "OpRenewExtents", bound: "the extents that one node has open in the set"},
		{directory: "catalog", names: "OpMergeRetries", bound: "retryPageLength attempts"},
		{directory: "catalog", names: "OpRestoreAliases", bound: "maxRestoredAliases keys"},
		{directory: "catalog", names: "OpFindFirstKeys", bound: "two keys for each partition"},
		{directory: "catalog", names: "OpMeasureRecords", bound: "maxMeasuredKeyBytes and one key"},
		{directory: "catalog", names: "OpPurgeListedTombstones", bound: "maxPurgeListBytes and one key"},

		{directory: "migration", names: "methodMoveBatch methodCopySegment methodCopyAhead", test: "TestLargestMessagesOfTheWalkFit"},
		{directory: "migration", names: "methodRequestPermit methodListStreamExtents methodListStreams", bound: scalars},

		// A publication has the active and the pending map in base64, so twice a log entry suffices for it.
		{directory: "control", names: "methodPublish", countBytes: func() int { return countJSONBytes(buildLargeMap())*4/3 + 4<<20 }},
		// Likewise, a request has the old and the new bucket. Its log entry has one change in base64.
		{directory: "control", names: "methodExecute", countBytes: func() int { return countJSONBytes(make([]byte, settings.MaxChangeBytes)) }},
		{directory: "control", names: "methodRecoverKeys", bound: "maxGenerations keys, and twice maxLostRevocations names"},
		{directory: "control", names: "methodRecordTraffic", bound: "maxPendingRows, and one row for each bucket"},
		{directory: "control", names: "methodAnnounce methodRegisterWaiting methodExchangeAddresses methodProbePeers methodPlanPool methodPlanAbandonment",
			bound: "one server's drives, or a name or address for each node"},
		{directory: "control", names: "methodScheduleKeyRevocation", bound: "the IDs of the admin keys, within settings.MaxSetBytes"},
		{directory: "control", bound: scalars, names: `methodDescribe methodListWaiting methodProbeLeader methodGetView methodPrepareRecovery
			methodGetReplicaStatus methodDeleteRetainedReplicas methodSync methodPlan methodGetStatus methodListRuns methodListOperations
			methodDivertFullSets methodGetWitnessedMark methodConfirmChanges methodGetCurrentMark methodGetEncryptionStatus methodGetImport
			methodGetTraffic methodResolveOperation`},

		{directory: "replica", names: "methodMessage methodCachePayload", bound: "an append has 2 MiB, or one log entry"},
		{directory: "replica", bound: scalars, names: `methodPoll methodOpenSnapshot methodReadSnapshot methodConfirmRead methodReadTail methodOverride
			methodResume methodReportMissingMark methodChoose`},

		{directory: "extent/protocol", names: "MethodWrite MethodQueueWrite MethodWriteCells MethodRewrite MethodWriteStripes MethodPromoteStripes",
			bound: "the frames or piece headers of one write, whose cells format.Layout fits to rpc.MaxPayloadBytes"},
		{directory: "extent/protocol", names: "MethodAppendTails MethodAppendBody", bound: "a batch of fragments, or a chunk of one body"},
		{directory: "extent/protocol", names: "MethodReadPieces", bound: "a header for each piece of MaxReadRequestBytes"},
		{directory: "extent/protocol", names: "MethodDelete", bound: "dropBatchSize IDs"},
		{directory: "extent/protocol", bound: scalars, names: `MethodReadWindow MethodVerify MethodReleaseTail MethodProbe MethodFence MethodGetStatus
			MethodListShards MethodStoreCheckpoint MethodLoadCheckpoint MethodRequestClose MethodCommitRepair MethodClaimShard MethodLookUpTail
			MethodReserveAppend MethodGrantAppend MethodReportSlowMember MethodGetLoad MethodGetInventory MethodMarkPage MethodGetHighestID
			MethodReadFormerWindow`},

		{directory: "archive", names: "methodWrite", bound: "four times pieceBytes"},
		{directory: "archive", names: "methodDelete", bound: "maxDeleteRequestBytes"},
		{directory: "archive", bound: scalars, names: `methodGetState methodList methodRead methodVerify methodWriteLog methodWriteCheckpoint
			methodRebuild methodReleaseLog methodStartRestore methodGetRestoreJob`},
		{directory: "repair", names: "methodRepairExtents", bound: "maxBatchExtents descriptors"},
		{directory: "repair", names: "methodCopyRanges", bound: "none, because a copy that cannot be delegated runs locally"},
		{directory: "repair", names: "methodGetStatus methodStartScrub methodReleaseForKey methodPollDrain methodCompareDrives", bound: scalars},
		{directory: "importer", names: "methodStep methodReportChanges", bound: "maxPendingChangeBytes"},
		{directory: "importer", names: "methodGetActivity", bound: scalars},
		{directory: "throttle", names: "methodGetTotal methodGetShares methodGetPriority methodCheckOverload", bound: "a number for each set"},
		{directory: "usage", names: "methodClaim methodRelease methodFlushTraffic", bound: scalars},
		{directory: "usage", names: "methodListClaims", bound: "an ID for each bucket, and for each write that is being committed"},
		{directory: "usage", names: "methodReadReplicaCounters", bound: "an ID for each bucket"},
		{directory: "node", names: "methodGetPeerMark", bound: scalars},
		{directory: "rpc", names: "methodCount", bound: "no message"},
		{directory: "s3api", names: "methodCopy", bound: "no message"},
		{directory: "rpc", names: "methodProbe methodRelay", bound: "a header and one key operation"},
	}
}

// listMessageConstants returns each RPC method and catalog opcode as "directory name", and the names of the tests.
func listMessageConstants(t *testing.T) (constants []string, isTest map[string]bool) {
	constantName, testName := regexp.MustCompile(`^([mM]ethod|Op)[A-Z]`), regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	root, isTest := os.DirFS("../../internal"), map[string]bool{}
	require.NoError(t, fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") {
			return err
		}
		content, err := fs.ReadFile(root, name)
		if err != nil || strings.HasSuffix(name, "_test.go") {
			for _, match := range testName.FindAllSubmatch(content, -1) {
				isTest[string(match[1])] = true
			}
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, content, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declaration := range file.Decls {
			if group, isGroup := declaration.(*ast.GenDecl); isGroup && group.Tok == token.CONST {
				for _, spec := range group.Specs {
					constant := spec.(*ast.ValueSpec).Names[0].Name
					isOtherOperation := strings.HasPrefix(constant, "Op") && path.Dir(name) != "catalog"
					if constantName.MatchString(constant) && !strings.HasPrefix(constant, "MethodBase") && !isOtherOperation {
						constants = append(constants, path.Dir(name)+" "+constant)
					}
				}
			}
		}
		return nil
	}))
	return constants, isTest
}

func TestEveryMessageFitsItsLimit(t *testing.T) {
	constants, isTest := listMessageConstants(t)
	hasRow := map[string]bool{}
	for _, row := range listMessageRows() {
		for name := range strings.FieldsSeq(row.names) {
			assert.Contains(t, constants, row.directory+" "+name, "a row names no constant")
			hasRow[row.directory+" "+name] = true
		}
		switch {
		case row.countBytes != nil:
			assert.Less(t, row.countBytes(), replica.MaxProposalBytes, row.names)
		case row.test != "":
			assert.True(t, isTest[row.test], "%s does not exist", row.test)
		default:
			assert.NotEmpty(t, row.bound, row.names)
		}
	}
	for _, constant := range constants {
		assert.True(t, hasRow[constant], "%s has no row in listMessageRows; show there that its largest request fits", constant)
	}
}
