package controlstate

import (
	"crypto/rand"
	"encoding/json"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/sdkattempt"
	"github.com/poolstore/poolstore/internal/settings"
)

// OperationKind names a command as an operator types it.
type OperationKind string

// The commands that change the map.
const (
	KindClusterInit       OperationKind = "cluster init"
	KindClusterUpgrade    OperationKind = "cluster upgrade"
	KindPoolAdd           OperationKind = "pool add"
	KindPoolRemove        OperationKind = "pool remove"
	KindRebalanceStart    OperationKind = "rebalance start"
	KindRebalanceStop     OperationKind = "rebalance stop"
	KindDecommissionStart OperationKind = "decommission start"
	KindDecommissionStop  OperationKind = "decommission stop"
	KindNodeEvict         OperationKind = "node evict"
	KindNodeReplace       OperationKind = "node replace"
	KindDriveReplace      OperationKind = "drive replace"
)

// The commands that change the settings.
const (
	KindKeyCreate     OperationKind = "key create"
	KindKeyRevoke     OperationKind = "key revoke"
	KindTierAdd       OperationKind = "tier add"
	KindTierRemove    OperationKind = "tier remove"
	KindThrottle      OperationKind = "migration throttle"
	KindPause         OperationKind = "migration pause"
	KindResume        OperationKind = "migration resume"
	KindWindow        OperationKind = "migration window"
	KindLifecycleScan OperationKind = "lifecycle scan"
	KindSessionEnd    OperationKind = "console sign-out"
	KindBucketCreate  OperationKind = "bucket create"
	KindBucketUpdate  OperationKind = "bucket update"
	KindBucketDelete  OperationKind = "bucket delete"
)

// The map changes that only the cluster itself makes.
const (
	KindRunEnd                OperationKind = "run end"
	KindFullSetHandoff        OperationKind = "full set handoff"
	KindAbandonedSlotsHandoff OperationKind = "abandoned slots handoff"
	KindSlotReturn            OperationKind = "slot return"
	KindRebalanceCorrection   OperationKind = "rebalance correction"
	KindVoterChange           OperationKind = "control voter change"
	KindCatalogVoterChange    OperationKind = "catalog voter change"
	KindAddressChange         OperationKind = "node location change"
)

// The commands that are executed elsewhere, and only added to the history here.
const (
	KindStagingDrain   OperationKind = "staging drain"
	KindReleaseExtents OperationKind = "cluster release-extents"
	KindImportStart    OperationKind = "import start"
	KindImportStop     OperationKind = "import stop"
	KindImportFinish   OperationKind = "import finish"
	KindImportAbort    OperationKind = "import abort"
	KindScrubStart     OperationKind = "scrub start"
	KindForcedRecovery OperationKind = "cluster recover"
)

// KindCancelled is the record that keeps a command from being executed, after an operator was told that it had not been.
const KindCancelled OperationKind = "operation status"

// ActsOnGateway reports whether a command of kind k takes effect on the node that receives it, and not in the control group's log.
func (k OperationKind) ActsOnGateway() bool {
	return k == KindScrubStart || k == KindStagingDrain || k == KindReleaseExtents
}

// IsImportCommand reports whether k is a command of `poolstore import`.
func (k OperationKind) IsImportCommand() bool { return strings.HasPrefix(string(k), "import ") }

// IsBucketChange reports whether k comes from an S3 request, and not from an operator.
func (k OperationKind) IsBucketChange() bool { return strings.HasPrefix(string(k), "bucket ") }

// getSubjectType returns what commands of kind k change, such as "key" or "role".
func (k OperationKind) getSubjectType() string {
	if k == settings.PublicAccessCommand || k == settings.QuotaCommand {
		k = KindBucketUpdate
	}
	subjectType, _, _ := strings.Cut(string(k), " ")
	return subjectType
}

// ClusterActor is the Actor of automatic changes.
const ClusterActor = "(cluster)"

// PoolRequest describes a pool to create from waiting servers. Zero fields select defaults.
type PoolRequest struct {
	Name string `json:"name,omitempty"`
	// Nodes selects servers by name or node-to-node address. Empty means every waiting server.
	Nodes []string `json:"nodes,omitempty"`
	// NodeCount, if positive, is how many servers must be selected.
	NodeCount int `json:"node_count,omitempty"`
	SetSize   int `json:"set_size,omitempty"`
	Parity    int `json:"parity,omitempty"`
}

// Request is a command with its arguments. Sending the same ID again returns the
// first outcome instead of executing the command twice.
type Request struct {
	ID    string        `json:"operation_id"`
	Kind  OperationKind `json:"command"`
	Actor string        `json:"actor,omitempty"` // the access key ID
	// Name is the pool, node, drive ID, key ID or tier that the command acts on.
	Name  string   `json:"name,omitempty"`
	Nodes []string `json:"nodes,omitempty"` // node evict
	// Force accepts a loss of redundancy or data in an eviction or replacement. In `tier add`, the gateway
	// sets it if it has found the cluster's objects at the URL. Otherwise only an unused tier gets a new URL.
	Force       bool                 `json:"force,omitempty"`
	Replacement string               `json:"replacement,omitempty"` // a waiting server, or [NODE:]PATH of a spare drive
	Pool        PoolRequest          `json:"pool,omitzero"`
	Key         clustermap.AccessKey `json:"key,omitzero"`
	Tier        clustermap.Tier      `json:"tier,omitzero"`
	Throttle    clustermap.Throttle  `json:"throttle,omitzero"`
	Window      clustermap.Window    `json:"window,omitzero"`
	// Drain replaces Name in a decommission of several pools, or with targets. It, Abandon and LostBodies need format version 5.
	Drain      clustermap.Drain   `json:"drain,omitzero"`
	Abandon    AbandonmentTargets `json:"abandon,omitzero"`
	LostBodies []LostBody         `json:"lost_bodies,omitempty"`
	// Arguments holds a command of settings.DefineCommand, which uses none of the fields above. It needs format version 5.
	Arguments json.RawMessage `json:"arguments,omitempty"`
}

// GetDrain returns the pools that a start or stop of a decommission names.
func (r Request) GetDrain() clustermap.Drain {
	if len(r.Drain.Pools) == 0 {
		r.Drain.Pools = []string{r.Name}
	}
	return r.Drain
}

// CheckFormat refuses a request with arguments that a control leader below format version 5 would not understand.
func (r Request) CheckFormat(m *clustermap.Map) error {
	if m == nil || len(r.Drain.Pools)+len(r.Drain.Targets) == 0 {
		return nil
	}
	return m.RequireFormatVersion5("a decommission of several pools, or with --to,")
}

// LeaderRequest extends Request with the arguments that only gateways may send.
type LeaderRequest struct {
	Request
	Bucket         *clustermap.Bucket `json:"Bucket,omitempty"`
	ExpectedBucket *clustermap.Bucket `json:"ExpectedBucket,omitempty"` // an update applies only to this value, a deletion to its ID
	// ExpectedRevision is that of ExpectedBucket's entry, in an update. It is zero before format version 5.
	ExpectedRevision uint64 `json:"ExpectedRevision,omitempty"`
	// CheckedRevision, in the creation or deletion of a bucket, is a revision of the settings that the gateway held
	// before it checked its client. It and Attempt are zero before format version 5.
	CheckedRevision uint64             `json:"CheckedRevision,omitempty"`
	Attempt         sdkattempt.Attempt `json:"Attempt,omitzero"`
	// Write describes a client's bucket change, from format version 6.
	Write sdkattempt.Write `json:"Write,omitzero"`
	// AuthorizedRevision is that of the settings which allow an S3 request's bucket change, and
	// Issuer is that of its session. Both are zero before format version 5.
	AuthorizedRevision uint64 `json:"AuthorizedRevision,omitempty"`
	Issuer             string `json:"Issuer,omitempty"`
	// IsBeginning records a command that ActsOnGateway as pending, and Refusal ends it as refused. Both need format version 6.
	IsBeginning bool   `json:"IsBeginning,omitempty"`
	Refusal     string `json:"Refusal,omitempty"`
}

// OperationState is the outcome of a command.
type OperationState string

// The outcomes. A refused command has changed nothing.
const (
	OperationPending OperationState = "pending"
	OperationApplied OperationState = "applied"
	OperationRefused OperationState = "refused"
)

// Operation is the durable record of a command.
type Operation struct {
	ID      string           `json:"operation_id"`
	Kind    OperationKind    `json:"command"`
	Subject string           `json:"subject,omitempty"`
	Actor   string           `json:"access_key"`
	Time    time.Time        `json:"time"`
	State   OperationState   `json:"outcome"`
	Message string           `json:"message,omitempty"` // the reason for a refusal, or a note
	RunID   clustermap.RunID `json:"run_id,omitempty"`
	// Digest identifies the command's arguments.
	Digest string `json:"digest,omitempty"`
	// BaseRevision is the revision of the settings that a bucket change has replaced. It and Attempt need format version 5.
	BaseRevision uint64             `json:"base_revision,omitempty"`
	Attempt      sdkattempt.Attempt `json:"attempt,omitzero"`
}

// The limits of an operation's texts, in bytes of JSON. They keep a full history within one reply of 8 MB.
const (
	maxKindBytes    = 64
	maxSubjectBytes = 512
	maxMessageBytes = 3072
)

// Truncate shortens the texts that may repeat a request's arguments.
func (o *Operation) Truncate() {
	o.Kind = OperationKind(truncateText(string(o.Kind), maxKindBytes))
	o.Subject, o.Message = truncateText(o.Subject, maxSubjectBytes), truncateText(o.Message, maxMessageBytes)
}

func truncateText(text string, maxBytes int) string {
	for length := maxBytes; ; length /= 2 {
		if encoded, _ := json.Marshal(text); len(encoded) <= maxBytes { // a string always has an encoding
			return text
		}
		text = strings.ToValidUTF8(text[:min(len(text), length/2)], "") + "..."
	}
}

// Refuse returns the record of the operation as refused for reason.
func (o Operation) Refuse(reason error) *Operation {
	o.State, o.Message, o.RunID = OperationRefused, reason.Error(), 0
	return &o
}

// unconfirmedMessage marks a pending change of the settings. Its State is not OperationPending, which
// a leader of a release without such changes would never end.
const unconfirmedMessage = "not every set had confirmed it when this was recorded"

// MarkUnconfirmed records a change of the settings that some set may not have applied yet.
func (o *Operation) MarkUnconfirmed() { o.State, o.Message = OperationApplied, unconfirmedMessage }

// IsUnconfirmed reports whether the record is that of MarkUnconfirmed. Operators see it as pending.
func (o *Operation) IsUnconfirmed() bool { return o.Message == unconfirmedMessage }

const operationIDLength = 20

// NewOperationID returns a random operation ID.
func NewOperationID() string { return strings.ToLower(rand.Text()[:operationIDLength]) }

// IsPauseChange reports whether k changes when runs may move data.
func (k OperationKind) IsPauseChange() bool {
	return k == KindPause || k == KindResume || k == KindWindow
}
