package replication

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/settings"
)

// SyncRequest asks for a copy of this site's keys, roles, OIDC providers and bucket settings at another.
type SyncRequest struct {
	Site     string `json:"site"`
	IsDryRun bool   `json:"dry_run,omitempty"`
	// ShouldPrune removes what only the other site has, except its admin keys. A key that this site has revoked is always revoked.
	ShouldPrune     bool `json:"prune,omitempty"`
	AllowsPlaintext bool `json:"allow_plaintext,omitempty"`
}

// SyncAction is what a sync has done about one difference, or would do.
type SyncAction string

// The actions.
const (
	SyncCreated SyncAction = "created"
	SyncUpdated SyncAction = "updated"
	SyncRemoved SyncAction = "removed"
	SyncKept    SyncAction = "kept"   // only the other site has it
	SyncFailed  SyncAction = "failed" // it still differs
)

// SyncItem is one difference.
type SyncItem struct {
	Subject string     `json:"subject"`
	Action  SyncAction `json:"action"`
	Message string     `json:"message,omitempty"`
}

// IsChange reports whether a repetition of the sync would not list the item again.
func (i SyncItem) IsChange() bool { return i.Action != SyncKept && i.Action != SyncFailed }

// SyncResult lists the differences. If it is truncated, the request has to be repeated.
type SyncResult struct {
	Items       []SyncItem `json:"items"`
	IsTruncated bool       `json:"is_truncated,omitempty"`
}

// settingsCopy is what the sender has, or a part of it. A role's sealing secret stays there, so no session is valid at both sites.
type settingsCopy struct {
	IsDryRun      bool                    `json:"dry_run"`
	ShouldPrune   bool                    `json:"prune"`
	Keys          []clustermap.AccessKey  `json:"keys"`
	RevokedKeyIDs []string                `json:"revoked_keys"` // sorted
	Providers     []settings.ProviderSpec `json:"providers"`
	Roles         []settings.RoleSpec     `json:"roles"`
	Buckets       []clustermap.Bucket     `json:"buckets"` // the primaries whose replicas the receiver has

	// These need format version 6 at the receiver. IsPage means that the sender has further keys, roles and providers.
	IsPage bool `json:"is_page,omitempty"`
	// Subjects names all of those, which earlier pages have carried.
	Subjects []string `json:"subjects,omitempty"`
}

func formatKeySubject(id string) string        { return "key " + id }
func formatRoleSubject(name string) string     { return "role " + name }
func formatProviderSubject(name string) string { return "OIDC provider " + name }

// settingsSync applies a settingsCopy through the operators' own commands, so each change is checked, and is in the history, like theirs.
type settingsSync struct {
	*Service
	ctx      context.Context
	sent     *settingsCopy
	current  *settings.Settings // from before the first change
	deadline time.Time
	result   SyncResult
	err      error // ends the request
}

func (s *Service) receiveSettings(ctx context.Context, sent settingsCopy) (SyncResult, error) {
	if err := s.config.Agent.Sync(ctx); err != nil {
		return SyncResult{}, err
	}
	y := &settingsSync{Service: s, ctx: ctx, sent: &sent, current: s.config.Agent.GetSettings(), deadline: time.Now().Add(syncRequestDuration)}
	y.revokeKeys()
	y.copyKeys()
	y.copyRoles()
	for index := range sent.Buckets {
		y.copyBucket(&sent.Buckets[index])
	}
	if !sent.IsPage {
		y.pruneIdentities()
	}
	y.confirmChanges()
	return y.result, y.err
}

// confirmChanges fails the sync while a set lacks a change, such as that of an earlier sync, which the comparison with y.current has counted as done.
func (y *settingsSync) confirmChanges() {
	for _, kind := range []control.OperationKind{control.KindKeyRevoke, settings.RemoveRoleCommand, settings.RemoveProviderCommand, control.KindBucketUpdate} {
		if y.err != nil || y.result.IsTruncated {
			return
		}
		if y.err = y.config.Agent.ConfirmChanges(y.ctx, kind, ""); errors.Is(y.err, control.ErrChangePending) {
			y.addItem("pending changes", SyncFailed, y.err.Error())
			y.err = nil
			return
		}
	}
}

func (y *settingsSync) revokeKeys() {
	for _, id := range y.sent.RevokedKeyIDs {
		switch {
		case y.current.GetKey(id) == nil || slices.ContainsFunc(y.sent.Keys, func(key clustermap.AccessKey) bool { return key.ID == id }):
		case id == control.GetActor(y.ctx):
			y.addItem(formatKeySubject(id), SyncFailed, "it is revoked at the sending site, and signs its requests")
		default:
			y.executeRequest(formatKeySubject(id), SyncRemoved, control.Request{Kind: control.KindKeyRevoke, Name: id})
		}
	}
}

func (y *settingsSync) addItem(subject string, action SyncAction, message string) {
	y.result.Items = append(y.result.Items, SyncItem{subject, action, message})
}

// applyChange records a refusal as a failed item.
func (y *settingsSync) applyChange(subject string, action SyncAction, apply func() error) {
	if time.Now().After(y.deadline) && !y.sent.IsDryRun {
		y.result.IsTruncated = y.result.IsTruncated || slices.ContainsFunc(y.result.Items, SyncItem.IsChange)
	}
	if y.err != nil || y.result.IsTruncated {
		return
	}
	var err error
	if !y.sent.IsDryRun {
		err = apply()
	}
	switch {
	case err == nil:
		y.addItem(subject, action, "")
	case y.ctx.Err() != nil || matchesAny(err, control.ErrUnavailable, control.ErrOutcomeUnknown):
		y.err = fmt.Errorf("%s: %w", subject, err)
	default:
		y.addItem(subject, SyncFailed, err.Error())
	}
}

func (y *settingsSync) executeRequest(subject string, action SyncAction, request control.Request) {
	y.applyChange(subject, action, func() error {
		request.ID, request.Actor = control.NewOperationID(), control.GetActor(y.ctx)
		operation, err := y.config.Agent.Execute(y.ctx, request)
		if err == nil && operation.State != control.OperationApplied {
			err = fmt.Errorf("%s: %s", operation.State, operation.Message)
		}
		return err
	})
}

func (y *settingsSync) executeCommand(subject string, action SyncAction, command settings.Command) {
	request, err := control.NewSettingsRequest(command)
	y.err = cmp.Or(y.err, err)
	y.executeRequest(subject, action, request)
}

// isEncodedAlike compares values that hold policies. An absent list equals an empty one.
func isEncodedAlike(a, b any) bool {
	encode := func(value any) string {
		encoded, _ := json.Marshal(value) // both were decoded from JSON
		return cmp.Or(map[string]string{"[]": "null"}[string(encoded)], string(encoded))
	}
	return encode(a) == encode(b)
}

func (y *settingsSync) copyKeys() {
	for _, key := range y.sent.Keys {
		switch subject, held := formatKeySubject(key.ID), y.current.GetKey(key.ID); {
		case held == nil && key.IsExpired(y.config.Now()):
		case held == nil:
			y.executeRequest(subject, SyncCreated, control.Request{Kind: control.KindKeyCreate, Key: key})
		case held.Secret != key.Secret || held.Permission != key.Permission || !held.ExpiryTime.Equal(key.ExpiryTime) ||
			!slices.Equal(held.Buckets, key.Buckets) || !slices.Equal(held.Prefixes, key.Prefixes):
			y.addItem(subject, SyncFailed, "the other site has a key with this ID, and another secret, permission, scope or expiry time")
		case !isEncodedAlike(held.Policy, key.Policy):
			y.executeCommand(subject, SyncUpdated, settings.SetKeyPolicy{ID: key.ID, Policy: key.Policy})
		}
	}
}

func (y *settingsSync) copyRoles() {
	differingProviders := map[string]bool{}
	for _, provider := range y.sent.Providers {
		switch subject, held := formatProviderSubject(provider.Name), settings.Providers.Get(y.current, provider.Name); {
		case held == nil:
			y.executeCommand(subject, SyncCreated, settings.AddProvider{ProviderSpec: provider})
		case held.ProviderSpec != provider:
			differingProviders[provider.Name] = held.Issuer != provider.Issuer || held.ClientID != provider.ClientID
			y.executeCommand(subject, SyncUpdated, settings.AddProvider{ProviderSpec: provider})
		}
	}
	for _, role := range y.sent.Roles {
		switch subject, held := formatRoleSubject(role.Name), settings.Roles.Get(y.current, role.Name); {
		case differingProviders[role.Provider]:
			y.addItem(subject, SyncFailed, "the other site's provider "+role.Provider+" would admit other users")
		case held == nil:
			y.executeCommand(subject, SyncCreated, settings.CreateRole{RoleSpec: role})
		case !isEncodedAlike(held.RoleSpec, role):
			y.executeCommand(subject, SyncUpdated, settings.UpdateRole{RoleSpec: role})
		}
	}
}

// copyBucket changes each setting by itself, so that a missing tier, target or encryption key holds up no other.
func (y *settingsSync) copyBucket(primary *clustermap.Bucket) {
	isReplica := func(bucket *clustermap.Bucket) bool {
		return bucket != nil && bucket.Replication != nil && bucket.Replication.Role == clustermap.RoleReplica && bucket.Replication.Link == primary.Replication.Link
	}
	if primary.Replication == nil {
		y.err = errors.New("the request has a bucket that is not replicated")
		return
	}
	name := primary.Replication.Peer.Name
	held := y.current.GetBucket(name)
	if !isReplica(held) {
		y.addItem("bucket "+name, SyncFailed, "it is not the replica of "+primary.Name+"; see `poolstore replication status`")
		return
	}
	lock := primary.ObjectLock
	lock.Enabled = lock.Enabled || held.ObjectLock.Enabled // S3 never disables it
	access := primary.Access
	access.Encryption = held.Access.Encryption
	for _, part := range []struct {
		name       string
		held, sent any
		copyTo     func(*clustermap.Bucket)
	}{
		{"policy, public access block and quota", held.Access, access, func(b *clustermap.Bucket) {
			access.Encryption = b.Access.Encryption
			b.Access = access
		}},
		{"default encryption", held.Access.Encryption, primary.Access.Encryption, func(b *clustermap.Bucket) { b.Access.Encryption = primary.Access.Encryption }},
		{"Object Lock configuration", held.ObjectLock, lock, func(b *clustermap.Bucket) { b.ObjectLock = lock }},
		{"tags", held.Tags, primary.Tags, func(b *clustermap.Bucket) { b.Tags = primary.Tags }},
		{"CORS rules", held.CORS, primary.CORS, func(b *clustermap.Bucket) { b.CORS = primary.CORS }},
		{"lifecycle rules", held.Lifecycle, primary.Lifecycle, func(b *clustermap.Bucket) { b.Lifecycle = primary.Lifecycle }},
		{"notification rules", held.Notifications, primary.Notifications, func(b *clustermap.Bucket) { b.Notifications = primary.Notifications }},
	} {
		if isEncodedAlike(part.held, part.sent) {
			continue
		}
		y.applyChange(part.name+" of bucket "+name, SyncUpdated, func() error {
			return y.updateBucket(y.ctx, primary.Replication.Peer, func(bucket *clustermap.Bucket) error {
				if !isReplica(bucket) {
					return errStateChanged
				}
				if part.copyTo(bucket); bucket.Access.Policy == nil {
					return nil
				}
				if err := bucket.Access.Policy.CheckForBucket(bucket.Name); err != nil { // it may name the primary's bucket
					return err
				}
				if bucket.Access.Policy == primary.Access.Policy && !bucket.Access.Policy.TreatsBucketsAlike(primary.Name, bucket.Name) {
					return fmt.Errorf("the policy treats the names %s and %s differently", primary.Name, bucket.Name)
				}
				return nil
			})
		})
	}
}

func (y *settingsSync) pruneIdentities() {
	isSent := map[string]bool{}
	for _, subject := range y.sent.Subjects {
		isSent[subject] = true
	}
	for _, key := range y.sent.Keys {
		isSent[formatKeySubject(key.ID)] = true
	}
	for _, role := range y.sent.Roles {
		isSent[formatRoleSubject(role.Name)] = true
	}
	for _, provider := range y.sent.Providers {
		isSent[formatProviderSubject(provider.Name)] = true
	}
	mayRemove := func(subject string) bool {
		if !isSent[subject] && !y.sent.ShouldPrune {
			y.addItem(subject, SyncKept, "only the other site has it; --prune removes it")
		}
		return !isSent[subject] && y.sent.ShouldPrune
	}
	for id, key := range y.current.ListKeys() {
		_, isRevoked := slices.BinarySearch(y.sent.RevokedKeyIDs, id)
		// The other site's own admin keys, like the one that signs this request, are no difference.
		if !isRevoked && key.Permission != clustermap.PermissionAdmin && mayRemove(formatKeySubject(id)) {
			y.executeRequest(formatKeySubject(id), SyncRemoved, control.Request{Kind: control.KindKeyRevoke, Name: id})
		}
	}
	for name := range settings.Roles.List(y.current) {
		if mayRemove(formatRoleSubject(name)) {
			y.executeCommand(formatRoleSubject(name), SyncRemoved, settings.RemoveRole{Name: name})
		}
	}
	for name := range settings.Providers.List(y.current) {
		if mayRemove(formatProviderSubject(name)) {
			y.executeCommand(formatProviderSubject(name), SyncRemoved, settings.RemoveProvider{Name: name})
		}
	}
}
