package admin

import (
	"cmp"
	"encoding/json"
	"net/http"
	"net/url"
	"time"

	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

// auditedArguments are the arguments of commands that the audit log shows. It lists
// them, instead of the secret ones, so that a new argument cannot leak.
type auditedArguments struct {
	Name             string   `json:"name,omitempty"`
	Nodes            []string `json:"nodes,omitempty"`
	Replacement      string   `json:"replacement,omitempty"`
	Set              *uint32  `json:"set,omitempty"`
	Fence            []string `json:"fence,omitempty"`
	Keep             string   `json:"keep,omitempty"`
	IsPoweredOff     bool     `json:"powered_off,omitempty"`
	IsDryRun         bool     `json:"dry_run,omitempty"`
	Step             string   `json:"step,omitempty"`
	Force            bool     `json:"force,omitempty"`
	AcceptsUnchecked bool     `json:"accept_unchecked,omitempty"`
	Pool             struct {
		Name string `json:"name"`
	} `json:"pool,omitzero"`
	Key struct {
		ID         string            `json:"ID"`
		Permission auditedPermission `json:"Permission"`
		Buckets    []string          `json:"Buckets,omitempty"`
		Prefixes   []string          `json:"Prefixes,omitempty"`
		ExpiryTime time.Time         `json:"ExpiryTime,omitzero"`
	} `json:"key,omitzero"`
	Source struct {
		Bucket string       `json:"bucket"`
		URLs   []auditedURL `json:"urls"`
	} `json:"source,omitzero"`
	Tier struct {
		Name   string `json:"Name"`
		Bucket string `json:"Bucket"`
		Prefix string `json:"Prefix"`
	} `json:"tier,omitzero"`
	Throttle clustermap.Throttle        `json:"throttle,omitzero"`
	Window   clustermap.Window          `json:"window,omitzero"`
	Drain    clustermap.Drain           `json:"drain,omitzero"`
	Versions []VersionName              `json:"versions,omitempty"`
	Abandon  control.AbandonmentTargets `json:"abandon,omitzero"`
	// Arguments are those of a settings command.
	Arguments struct {
		ID                 string            `json:"id,omitempty"`
		Name               string            `json:"name,omitempty"`
		Bucket             string            `json:"bucket,omitempty"`
		Provider           string            `json:"provider,omitempty"`
		Claims             map[string]string `json:"claims,omitempty"`
		Issuer             auditedURL        `json:"issuer,omitempty"`
		Bytes              *int64            `json:"bytes,omitempty"`
		IsAllowed          *bool             `json:"is_allowed,omitempty"`
		AllowsPublicAccess *bool             `json:"allows_public_access,omitempty"`
	} `json:"arguments,omitzero"`
}

// auditedPermission is decoded from its number and encoded as its name.
type auditedPermission clustermap.Permission

// MarshalText implements encoding.TextMarshaler.
func (p auditedPermission) MarshalText() ([]byte, error) {
	return []byte(clustermap.Permission(p).String()), nil
}

// auditedURL is encoded without the credentials that a refused URL may hold.
type auditedURL string

// MarshalText implements encoding.TextMarshaler.
func (u auditedURL) MarshalText() ([]byte, error) {
	parsed, err := url.Parse(string(u))
	if err != nil {
		return nil, nil
	}
	return []byte(parsed.Scheme + "://" + parsed.Host), nil
}

// auditRequest logs a command or a refused credential. key is nil unless the signature
// was verified, and arguments unless the route has decoded them.
func (h *Handler) auditRequest(
	request *http.Request, routeName string, key *clustermap.AccessKey, arguments, reply any, err error,
) {
	result := audit.ResultOK
	operation, _ := reply.(control.Operation)
	if err != nil {
		result = string(classifyError(err).Code)
	} else if operation.State == control.OperationRefused {
		result = string(CodeRefused)
	}
	log, route := h.config.AuditLog, h.routes[routeName]
	isCommand := route.serve != nil && !route.isQuery
	// Clients probe each endpoint without a credential.
	isRefused := result == string(CodeAccessDenied) && request.Header.Get("Authorization") != ""
	if log == nil || !isCommand && !isRefused && !log.IncludesReads() {
		return
	}
	var command struct {
		ID     string `json:"operation_id"`
		Kind   string `json:"command"`
		Bucket string `json:"bucket"`
		auditedArguments
	}
	// The route's own value is the source: another parse of the body could disagree with it.
	encoded, _ := json.Marshal(arguments)
	_ = json.Unmarshal(encoded, &command) // every route's fields have these types
	entry := audit.NewRequestEntry(request, "admin:"+cmp.Or(command.Kind, routeName))
	if key != nil {
		entry.AccessKey = key.ID
	} else {
		entry.AccessKey = auth.RedactKeyID(h.config.Agent.GetSettings(), auth.ParseClaimedKeyID(request))
	}
	entry.Bucket, entry.Result, entry.RequestID = command.Bucket, result, command.ID
	if detail, _ := json.Marshal(command.auditedArguments); string(detail) != "{}" {
		entry.Detail = string(detail)
	}
	log.WriteEntry(entry)
}
