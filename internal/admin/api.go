// Package admin serves the operator's JSON API on the S3 port, and is its Go client.
//
// Every route is a POST with a JSON body under PathPrefix, signed with SigV4 by a
// key that has the admin permission on the whole cluster. Before a cluster exists
// there is no such key, so `cluster init` is signed with one derived from the cluster
// secret. So is `cluster create-key`, for when every admin key is lost, and each command
// that must work when no quorum can tell whether an access key was revoked.
package admin

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

// PathPrefix cannot collide with a path-style S3 request, because no bucket name starts with an underscore.
const PathPrefix = "/_poolstore/admin/"

const (
	versionedPrefix = PathPrefix + "v1/"
	// maxRequestBytes holds the largest request, a chunk of an import's key list.
	maxRequestBytes    = 1 << 20
	bootstrapAccessKey = "cluster-secret"
	// accessKeyAdvice ends the refusal of a signature on a route that takes an access key.
	accessKeyAdvice = "check POOLSTORE_ACCESS_KEY and POOLSTORE_SECRET_KEY"
)

// The routes, relative to versionedPrefix.
const (
	routeInit            = "init"
	routeCreateKey       = "create-key"
	routeExecute         = "execute"
	routePlan            = "plan"
	routePlanPool        = "plan-pool"
	routeStatus          = "status"
	routeRuns            = "runs"
	routeOperations      = "operations"
	routeOperationStatus = "operation-status"
	routeFailures        = "failures"
	routeKeys            = "keys"
	routeTiers           = "tiers"
	routeCheckNodes      = "check-nodes"
	routeResume          = "resume"
	routeAbandon         = "abandon"
	routePlanAbandon     = "plan-abandon"
	routeRecover         = "recover"
	routeScrub           = "scrub"
	routeUsage           = "usage"
	routeLostVersions    = "lost-versions"
	routeInspect         = "inspect"
)

// The types of the control plane that callers of Client need most.
type (
	// PoolRequest describes a pool to create from waiting servers.
	PoolRequest = control.PoolRequest
	// RunStatus describes a rebalance or decommission.
	RunStatus = control.RunStatus
)

// ErrorCode classifies an Error.
type ErrorCode string

// The error codes. Only after CodeOutcomeUnknown may a command have taken effect.
const (
	CodeRefused        ErrorCode = "Refused"
	CodeAccessDenied   ErrorCode = "AccessDenied"
	CodeInvalidRequest ErrorCode = "InvalidRequest"
	CodeNotJoined      ErrorCode = "NotJoined"
	CodeUnavailable    ErrorCode = "Unavailable"
	CodeOutcomeUnknown ErrorCode = "OutcomeUnknown"
)

// Error is the body of every failed response, and the error type of Client.
type Error struct {
	Code        ErrorCode `json:"code"`
	Message     string    `json:"error"`
	OperationID string    `json:"operation_id,omitempty"`
}

// Error implements error.
func (e *Error) Error() string { return e.Message }

// ExitCode returns the exit status of a command that fails with e.
func (e *Error) ExitCode() int {
	if e.Code == CodeOutcomeUnknown {
		return 3
	}
	return 1
}

// isTransient reports whether another node, or a later attempt, may succeed.
func (e *Error) isTransient() bool {
	return e.Code == CodeUnavailable || e.Code == CodeOutcomeUnknown || e.Code == CodeNotJoined
}

// KeyInfo describes an access key without its secret.
type KeyInfo struct {
	AccessKey    string     `json:"access_key"`
	Permission   string     `json:"permission"`
	Buckets      []string   `json:"buckets"`            // empty means every bucket
	Prefixes     []string   `json:"prefixes,omitempty"` // empty means every object
	CreationTime time.Time  `json:"creation_time"`
	ExpiryTime   *time.Time `json:"expiry_time,omitempty"` // nil means never

	Policy json.RawMessage `json:"policy,omitempty"`
}

// DescribeKey returns all of key except its secret.
func DescribeKey(key *clustermap.AccessKey) KeyInfo {
	info := KeyInfo{
		AccessKey: key.ID, Permission: key.Permission.String(), CreationTime: key.CreationTime,
		Buckets: append([]string{}, key.Buckets...), Prefixes: key.Prefixes,
	}
	if key.Policy != nil {
		info.Policy = json.RawMessage(key.Policy.GetText())
	}
	if !key.ExpiryTime.IsZero() {
		info.ExpiryTime = new(key.ExpiryTime)
	}
	return info
}

// GenerateCredentials returns a random access key ID and secret.
func GenerateCredentials() (accessKey, secretKey string) {
	return "PS" + rand.Text()[:18], (rand.Text() + rand.Text())[:40]
}

func deriveBootstrapKey(clusterSecret string) *clustermap.AccessKey {
	mac := hmac.New(sha256.New, []byte(clusterSecret))
	mac.Write([]byte("poolstore admin bootstrap key v1"))
	return &clustermap.AccessKey{ID: bootstrapAccessKey, Secret: hex.EncodeToString(mac.Sum(nil)),
		Permission: clustermap.PermissionAdmin}
}
