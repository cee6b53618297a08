package replication

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/settings"
)

// A sync without a failed item leaves the other site with this one's decisions. It sends the revocations, then the keys and roles,
// and last the buckets, whose policies name those. Each is sent in pages. It withholds an item that would decide otherwise at the other site.

var errSyncTruncated = errors.New("the sync has to be repeated")

// settingsSender is one pass over this site's settings.
type settingsSender struct {
	ctx     context.Context
	request SyncRequest
	current *settings.Settings
	client  *siteClient
	// hasPages means that the other site accepts settingsCopy.IsPage and settingsCopy.Subjects.
	hasPages bool
	// peerNames has the name at the other site of each replicated bucket whose names differ.
	peerNames map[string]string

	startTime, deadline time.Time // the latter is zero until the first change
	items               []SyncItem
	actions             map[string]SyncAction // of items, by subject
}

// SyncSettings sends this site's settings. It needs current ones.
func (s *Service) SyncSettings(ctx context.Context, request SyncRequest) (SyncResult, error) {
	current := s.config.Agent.GetSettings()
	site := settings.Sites.Get(current, request.Site)
	if site == nil {
		return SyncResult{}, fmt.Errorf("site %.100q does not exist; `poolstore site list` shows the sites", request.Site)
	}
	for _, text := range site.URLs {
		if parsed, err := url.Parse(text); err != nil || !settings.IsSecureURL(parsed) && !request.AllowsPlaintext {
			return SyncResult{}, fmt.Errorf("the secrets of all keys would travel to %s without TLS; use https, or --allow-plaintext on a network that you trust", text)
		}
	}
	client, err := s.getSiteClient(site.ClusterID)
	if err != nil {
		return SyncResult{}, err
	}
	peer, err := callSite[description](ctx, client, routeDescribe, describeRequest{})
	if err != nil {
		return SyncResult{}, err
	}
	y := &settingsSender{
		ctx: ctx, request: request, current: current, client: client, hasPages: peer.hasFormat6(),
		peerNames: map[string]string{}, startTime: time.Now(), actions: map[string]SyncAction{},
	}
	for _, name := range current.ListSiteBuckets(site) {
		if peerName := current.GetBucket(name).Replication.Peer.Name; peerName != name {
			y.peerNames[name] = peerName
		}
	}
	for _, send := range []func() error{y.sendRevocations, y.sendIdentities, y.sendBuckets} {
		switch err := send(); {
		case errors.Is(err, errSyncTruncated):
			return SyncResult{y.items, true}, nil
		case err != nil && !slices.ContainsFunc(y.items, SyncItem.IsChange):
			return SyncResult{}, err
		case err != nil: // an error would hide the changes
			return SyncResult{Items: append(y.items, SyncItem{"the remaining settings", SyncFailed, err.Error()})}, nil
		}
	}
	return SyncResult{Items: y.items}, nil
}

// addItem keeps the first item of a subject, which several requests can report.
func (y *settingsSender) addItem(item SyncItem) {
	if item.Action == SyncKept && strings.HasPrefix(item.Subject, formatKeySubject("")) && y.current.MayHaveForgottenRevocations() {
		item.Action, item.Message = SyncFailed, "only the other site has it, and this site has revoked too many keys to tell whether it is one of them; "+
			"--prune revokes it there, or create it here with the same secret"
	}
	if earlier, isListed := y.actions[item.Subject]; !isListed || item.Action == SyncFailed && earlier != SyncFailed {
		y.items, y.actions[item.Subject] = append(y.items, item), item.Action
	}
}

// sendCopy repeats sent until the other site has finished it. Only a complete copy tells what that site alone has.
func (y *settingsSender) sendCopy(sent settingsCopy, isComplete bool) error {
	sent.IsDryRun, sent.ShouldPrune, sent.IsPage = y.request.IsDryRun, y.request.ShouldPrune && isComplete, y.hasPages && !isComplete
	for result := (SyncResult{IsTruncated: true}); result.IsTruncated; {
		startTime := time.Now()
		if !y.deadline.IsZero() && startTime.After(y.deadline) {
			return errSyncTruncated
		}
		var err error
		if result, err = callSite[SyncResult](y.ctx, y.client, routeSettings, sent); err != nil {
			return err
		}
		for _, item := range result.Items {
			if item.Action != SyncKept || isComplete {
				y.addItem(item)
			}
			if item.IsChange() && y.deadline.IsZero() && !y.request.IsDryRun { // The next pass repeats the time before this change.
				y.deadline = startTime.Add(max(syncRequestDuration, resyncWorkRatio*startTime.Sub(y.startTime)))
			}
		}
	}
	return nil
}

// sendPages sends values in copies of up to requestBytes, or of one larger value.
func sendPages[T any](y *settingsSender, values []T, newCopy func(page []T) settingsCopy) error {
	for len(values) > 0 {
		count := 0
		for byteCount := 0; count < len(values); count++ {
			encoded, err := json.Marshal(values[count])
			if err != nil {
				return err
			}
			if byteCount += len(encoded); byteCount > requestBytes && count > 0 {
				break
			}
		}
		if err := y.sendCopy(newCopy(values[:count]), false); err != nil {
			return err
		}
		values = values[count:]
	}
	return nil
}

func (y *settingsSender) sendRevocations() error {
	revokedIDs, signerID := y.current.ListRevokedKeyIDs(), y.client.site.AccessKey
	if slices.Contains(revokedIDs, signerID) {
		y.addItem(SyncItem{formatKeySubject(signerID), SyncFailed,
			"it is revoked here, and signs this site's requests; give `poolstore site add` another key of the other site, and sync again"})
	}
	return sendPages(y, revokedIDs, func(page []string) settingsCopy { return settingsCopy{RevokedKeyIDs: page} })
}

// checkBucketNames adds a failed item and returns false unless a key's or role's policy and buckets treat both names of each replicated bucket alike.
func (y *settingsSender) checkBucketNames(subject string, policy *iam.Policy, buckets []string) bool {
	for name, peerName := range y.peerNames {
		if slices.Contains(buckets, name) != slices.Contains(buckets, peerName) || !policy.TreatsBucketsAlike(name, peerName) {
			y.addItem(SyncItem{subject, SyncFailed, fmt.Sprintf("bucket %s is %s at the other site; its buckets, and each statement "+
				"of its policy, must name both alike", name, peerName)})
			return false
		}
	}
	return true
}

func (y *settingsSender) sendIdentities() error {
	var sent settingsCopy
	subjects := []string{}
	for _, key := range y.current.ListKeys() {
		if subjects = append(subjects, formatKeySubject(key.ID)); y.checkBucketNames(formatKeySubject(key.ID), key.Policy, key.Buckets) {
			sent.Keys = append(sent.Keys, *key)
		}
	}
	for name, provider := range settings.Providers.List(y.current) {
		subjects, sent.Providers = append(subjects, formatProviderSubject(name)), append(sent.Providers, provider.ProviderSpec)
	}
	for name, role := range settings.Roles.List(y.current) {
		if subjects = append(subjects, formatRoleSubject(name)); y.checkBucketNames(formatRoleSubject(name), role.Policy, nil) {
			sent.Roles = append(sent.Roles, role.RoleSpec)
		}
	}
	if !y.hasPages { // That site takes each request for all identities, and so would prune one that is withheld.
		if isWithheld := len(sent.Keys)+len(sent.Providers)+len(sent.Roles) < len(subjects); isWithheld && y.request.ShouldPrune {
			y.request.ShouldPrune = false
			y.addItem(SyncItem{"--prune", SyncFailed, "with a failed key or role, it needs `poolstore cluster upgrade` at the other site"})
		}
		return y.sendCopy(sent, true)
	}
	err := sendPages(y, sent.Keys, func(page []clustermap.AccessKey) settingsCopy { return settingsCopy{Keys: page} })
	if err == nil {
		err = sendPages(y, sent.Providers, func(page []settings.ProviderSpec) settingsCopy { return settingsCopy{Providers: page} })
	}
	roles := slices.DeleteFunc(sent.Roles, func(role settings.RoleSpec) bool {
		isFailed := y.actions[formatProviderSubject(role.Provider)] == SyncFailed
		if isFailed {
			y.addItem(SyncItem{formatRoleSubject(role.Name), SyncFailed, "the other site's provider " + role.Provider + " would admit other users"})
		}
		return isFailed
	})
	if err == nil {
		err = sendPages(y, roles, func(page []settings.RoleSpec) settingsCopy { return settingsCopy{Roles: page} })
	}
	if err == nil {
		err = y.sendCopy(settingsCopy{Subjects: subjects}, true)
	}
	return err
}

// findNamesake returns the subject of a key or role that policy names, and that is another one at the other site, or "".
func (y *settingsSender) findNamesake(policy *iam.Policy) string {
	if policy == nil {
		return ""
	}
	for _, principal := range policy.ListPrincipals() {
		for _, subject := range []string{formatKeySubject(principal.KeyID), formatRoleSubject(principal.RoleName)} {
			if action := y.actions[subject]; action == SyncFailed || action == SyncKept {
				return subject
			}
		}
	}
	// A condition can name one too.
	for word := range strings.FieldsFuncSeq(policy.GetText(), func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`"/:*`, r) }) {
		for _, subject := range []string{formatKeySubject(word), formatRoleSubject(word)} {
			if y.actions[subject] == SyncFailed {
				return subject
			}
		}
	}
	return ""
}

func (y *settingsSender) sendBuckets() error {
	var buckets []clustermap.Bucket
	for _, name := range y.current.ListSiteBuckets(y.client.site) {
		bucket := y.current.GetBucket(name)
		if !bucket.Replication.Role.IsSending() {
			continue
		}
		if namesake := y.findNamesake(bucket.Access.Policy); namesake != "" {
			y.addItem(SyncItem{"bucket " + bucket.Replication.Peer.Name, SyncFailed, "its policy names " + namesake + ", which differs between the sites"})
		} else {
			buckets = append(buckets, selectCopiedFields(bucket))
		}
	}
	return sendPages(y, buckets, func(page []clustermap.Bucket) settingsCopy { return settingsCopy{Buckets: page} })
}

// selectCopiedFields returns only fields that format version 5 defines, because a site refuses a request with an unknown one.
func selectCopiedFields(bucket *clustermap.Bucket) clustermap.Bucket {
	return clustermap.Bucket{
		Name: bucket.Name, Replication: &clustermap.Replication{Role: bucket.Replication.Role, Peer: bucket.Replication.Peer, Link: bucket.Replication.Link},
		Access: bucket.Access, ObjectLock: bucket.ObjectLock, Tags: bucket.Tags, CORS: bucket.CORS, Lifecycle: bucket.Lifecycle, Notifications: bucket.Notifications,
	}
}
