package control

import (
	"time"

	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/settings"
)

// The types of commands and runs, which controlstate documents.
//
//nolint:revive // Each alias has the documentation of its type.
type (
	AbandonmentTargets = controlstate.AbandonmentTargets
	LostBody           = controlstate.LostBody
	LostBodies         = controlstate.LostBodies
	OperationKind      = controlstate.OperationKind
	PoolRequest        = controlstate.PoolRequest
	Request            = controlstate.Request
	OperationState     = controlstate.OperationState
	Operation          = controlstate.Operation
	RunState           = controlstate.RunState
	RunRecord          = controlstate.RunRecord
	Counts             = controlstate.Counts
	RunAccount         = controlstate.RunAccount
	DrainAccount       = controlstate.DrainAccount
	DrainRun           = controlstate.DrainRun
	RunStatus          = controlstate.RunStatus
	RunLimit           = controlstate.RunLimit
	FlowStatus         = controlstate.FlowStatus
)

// The types of the status, which clusterhealth documents.
//
//nolint:revive // Each alias has the documentation of its type.
type (
	ShardHealth     = clusterhealth.ShardHealth
	ShardComparison = clusterhealth.ShardComparison
	Evidence        = clusterhealth.Evidence
	Build           = clusterhealth.Build
	Severity        = clusterhealth.Severity
	DataSafety      = clusterhealth.DataSafety
	RunEffect       = clusterhealth.RunEffect
	Problem         = clusterhealth.Problem
	Health          = clusterhealth.Health
	Age             = clusterhealth.Age
	PoolStatus      = clusterhealth.PoolStatus
	SetStatus       = clusterhealth.SetStatus
	NodeStatus      = clusterhealth.NodeStatus
	DriveStatus     = clusterhealth.DriveStatus
	WaitingServer   = clusterhealth.WaitingServer
	ClusterStatus   = clusterhealth.ClusterStatus
)

// The kinds and outcomes of commands, and the states of runs.
const (
	KindClusterInit       = controlstate.KindClusterInit
	KindClusterUpgrade    = controlstate.KindClusterUpgrade
	KindPoolAdd           = controlstate.KindPoolAdd
	KindPoolRemove        = controlstate.KindPoolRemove
	KindRebalanceStart    = controlstate.KindRebalanceStart
	KindRebalanceStop     = controlstate.KindRebalanceStop
	KindDecommissionStart = controlstate.KindDecommissionStart
	KindDecommissionStop  = controlstate.KindDecommissionStop
	KindNodeEvict         = controlstate.KindNodeEvict
	KindNodeReplace       = controlstate.KindNodeReplace
	KindDriveReplace      = controlstate.KindDriveReplace
	KindKeyCreate         = controlstate.KindKeyCreate
	KindSessionEnd        = controlstate.KindSessionEnd
	KindBucketUpdate      = controlstate.KindBucketUpdate
	KindKeyRevoke         = controlstate.KindKeyRevoke
	KindTierAdd           = controlstate.KindTierAdd
	KindTierRemove        = controlstate.KindTierRemove
	KindThrottle          = controlstate.KindThrottle
	KindPause             = controlstate.KindPause
	KindResume            = controlstate.KindResume
	KindWindow            = controlstate.KindWindow
	KindLifecycleScan     = controlstate.KindLifecycleScan
	KindStagingDrain      = controlstate.KindStagingDrain
	KindReleaseExtents    = controlstate.KindReleaseExtents
	KindImportStart       = controlstate.KindImportStart
	KindImportStop        = controlstate.KindImportStop
	KindImportFinish      = controlstate.KindImportFinish
	KindImportAbort       = controlstate.KindImportAbort
	KindForcedRecovery    = controlstate.KindForcedRecovery
	KindAcceptLoss        = controlstate.KindAcceptLoss
	KindScrubStart        = controlstate.KindScrubStart
	ClusterActor          = controlstate.ClusterActor
	OperationPending      = controlstate.OperationPending
	OperationApplied      = controlstate.OperationApplied
	OperationRefused      = controlstate.OperationRefused
	RunRunning            = controlstate.RunRunning
	RunPaused             = controlstate.RunPaused
	RunStalled            = controlstate.RunStalled
	RunStopped            = controlstate.RunStopped
	RunCompleted          = controlstate.RunCompleted
	RunFailed             = controlstate.RunFailed
)

// The states and problems in a ClusterStatus.
const (
	ProblemCatalogLost     = clusterhealth.ProblemCatalogLost
	ProblemExtentsLost     = clusterhealth.ProblemExtentsLost
	ProblemSetUnavailable  = clusterhealth.ProblemSetUnavailable
	ProblemSetUnchecked    = clusterhealth.ProblemSetUnchecked
	ProblemSetNearlyFull   = clusterhealth.ProblemSetNearlyFull
	ProblemNodeDown        = clusterhealth.ProblemNodeDown
	ProblemNodeEvicted     = clusterhealth.ProblemNodeEvicted
	ProblemMapNotStored    = clusterhealth.ProblemMapNotStored
	ProblemDriveFailed     = clusterhealth.ProblemDriveFailed
	ProblemDriveRecovering = clusterhealth.ProblemDriveRecovering
	ProblemControlAtRisk   = clusterhealth.ProblemControlAtRisk
	ProblemSlotsDiverted   = clusterhealth.ProblemSlotsDiverted
	ProblemRackLayout      = clusterhealth.ProblemRackLayout
	ProblemRunStalled      = clusterhealth.ProblemRunStalled
	ProblemRunFailed       = clusterhealth.ProblemRunFailed
	ProblemDeletionsHeld   = clusterhealth.ProblemDeletionsHeld
	ProblemPolicyLost      = clusterhealth.ProblemPolicyLost
	SeverityCritical       = clusterhealth.SeverityCritical
	SeverityWarning        = clusterhealth.SeverityWarning
	SeverityAdvice         = clusterhealth.SeverityAdvice
	DataSafe               = clusterhealth.DataSafe
	DataAtRisk             = clusterhealth.DataAtRisk
	DataUnavailable        = clusterhealth.DataUnavailable
	DataLost               = clusterhealth.DataLost
	DataUnknown            = clusterhealth.DataUnknown
	RunContinues           = clusterhealth.RunContinues
	RunWaits               = clusterhealth.RunWaits
	Healthy                = clusterhealth.Healthy
	Degraded               = clusterhealth.Degraded
	Unavailable            = clusterhealth.Unavailable
	HealthUp               = clusterhealth.HealthUp
	HealthDown             = clusterhealth.HealthDown
	HealthFailed           = clusterhealth.HealthFailed
	HealthRecovering       = clusterhealth.HealthRecovering
	HealthUnknown          = clusterhealth.HealthUnknown
	HealthSpare            = clusterhealth.HealthSpare
	HealthEvicted          = clusterhealth.HealthEvicted
	HealthRetired          = clusterhealth.HealthRetired
)

// The limits of the settings.
const (
	MaxBuckets = settings.MaxBuckets
)

// Refusals of a change of the settings.
var (
	ErrBucketExists     = settings.ErrBucketExists
	ErrNoSuchBucket     = settings.ErrNoSuchBucket
	ErrNoSuchTier       = settings.ErrNoSuchTier
	ErrSettingsTooLarge = settings.ErrTooLarge
	ErrTooManyBuckets   = settings.ErrTooManyBuckets
)

// NewOperationID returns a random operation ID.
func NewOperationID() string { return controlstate.NewDatedOperationID(time.Now()) }
