package extent

import (
	"context"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/packer"
	"github.com/poolstore/poolstore/internal/extent/internal/reader"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
	"github.com/poolstore/poolstore/internal/extent/internal/writer"
	"github.com/poolstore/poolstore/internal/record"
)

type (
	// Layout is [base.Layout].
	Layout = base.Layout
	// Descriptor is [base.Descriptor].
	Descriptor = base.Descriptor
	// Registry is [base.Registry].
	Registry = base.Registry
	// RecordHint is [base.RecordHint].
	RecordHint = base.RecordHint
	// MemberSet is [base.MemberSet].
	MemberSet = base.MemberSet
	// Pace is [base.Pace].
	Pace = base.Pace
)

// The constants of package base.
const (
	CloseAtReferencedLength = base.CloseAtReferencedLength
	ShardReadBytes          = base.ShardReadBytes
	MinEfficientShardBytes  = base.MinEfficientShardBytes
	MaxMergedListBytes      = base.MaxMergedListBytes
)

// The errors of every client. Package base gives their meanings.
var (
	ErrDropped            = base.ErrDropped
	ErrUnavailable        = base.ErrUnavailable
	ErrUnrecoverable      = base.ErrUnrecoverable
	ErrShardLost          = base.ErrShardLost
	ErrVerificationFailed = base.ErrVerificationFailed
	ErrNoSpace            = base.ErrNoSpace
	ErrStagingFull        = base.ErrStagingFull
	ErrClosed             = base.ErrClosed
)

// NewMemberSet returns the set of indexes.
func NewMemberSet[T int | uint8](indexes []T) MemberSet { return base.NewMemberSet(indexes) }

// GetSlotGroup returns the slots whose bodies share an extent with those of slot in set.
func GetSlotGroup(clusterMap *clustermap.Map, set clustermap.SetID, slot clustermap.Slot) clustermap.SlotRange {
	return base.GetSlotGroup(clusterMap, set, slot)
}

type (
	// ClientConfig is [members.ClientConfig].
	ClientConfig = members.ClientConfig
)

// The constants of package members.
const (
	LeaseDuration            = members.LeaseDuration
	DrainedLeaseDuration     = members.DrainedLeaseDuration
	FullStagingLeaseDuration = members.FullStagingLeaseDuration
)

type (
	// Reader is [reader.Reader].
	Reader = reader.Reader
	// ReadGroup is [reader.ReadGroup].
	ReadGroup = reader.ReadGroup
)

type (
	// Writer is [writer.Writer].
	Writer = writer.Writer
	// Copy is [writer.Copy].
	Copy = writer.Copy
	// SpoolFile is [writer.SpoolFile].
	SpoolFile = writer.SpoolFile
)

// The constants of package writer.
const (
	MinOwnedBytes = writer.MinOwnedBytes
)

type (
	// Packer is [packer.Packer].
	Packer = packer.Packer
	// Body is [packer.Body].
	Body = packer.Body
)

// The constants of package packer.
const (
	MaxPackedBytes = packer.MaxPackedBytes
	MaxStagingAge  = packer.MaxStagingAge
)

type (
	// Maintainer is [rebuild.Maintainer].
	Maintainer = rebuild.Maintainer
	// DriveStatus is [rebuild.DriveStatus].
	DriveStatus = rebuild.DriveStatus
	// DriveInventory is [rebuild.DriveInventory].
	DriveInventory = rebuild.DriveInventory
	// RepairTask is [rebuild.RepairTask].
	RepairTask = rebuild.RepairTask
	// RepairResult is [rebuild.RepairResult].
	RepairResult = rebuild.RepairResult
	// RepairScope is [rebuild.RepairScope].
	RepairScope = rebuild.RepairScope
	// RepairPace is [rebuild.RepairPace].
	RepairPace = rebuild.RepairPace
)

// The constants of package rebuild.
const (
	RepairEnds           = rebuild.RepairEnds
	RepairAll            = rebuild.RepairAll
	MaxConcurrentRepairs = rebuild.MaxConcurrentRepairs
)

// FindIncompleteMembers returns the members that lack their shard of a closed extent. See [rebuild.FindIncompleteMembers].
func FindIncompleteMembers(descriptor Descriptor, listings []map[record.ExtentID]int64) MemberSet {
	return rebuild.FindIncompleteMembers(descriptor, listings)
}

// WithContinuation marks the reads of a body whose first bytes may have been sent. See [reader.WithContinuation].
func WithContinuation(ctx context.Context) context.Context { return reader.WithContinuation(ctx) }
