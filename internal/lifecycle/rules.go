package lifecycle

import (
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
)

type actionKind uint8

const (
	actionNone             actionKind = iota
	actionExpireCurrent               // add a marker or, without versioning, delete the version
	actionExpireNoncurrent            // delete the version
	actionExpireMarker                // delete a marker that is the key's only version
	actionTransition
)

type action struct {
	kind actionKind
	tier string // for actionTransition
	// postponesMarker means that actionExpireCurrent is due too, and waits for the transition unless that is delayed.
	postponesMarker bool
}

// versionState is what the rules need to know about one version.
type versionState struct {
	key      string
	sequence record.Sequence
	modTime  int64
	size     int64
	isMarker bool
	isNull   bool
	record.Mutable

	newerCount       int   // newer versions and markers of the key; 0 for the current one
	successorModTime int64 // when a noncurrent version became noncurrent
	isOldest         bool
	isBodyElsewhere  bool // another set holds the body, and its scan transitions it
}

// policy evaluates a bucket's rules at one time. It performs no I/O.
type policy struct {
	bucket    *clustermap.Bucket
	rules     []clustermap.LifecycleRule
	now       time.Time
	dayLength time.Duration
	// nextDueTime is the earliest time at which any version seen so far can get another result from selectAction.
	nextDueTime time.Time
}

func (p *policy) lowerNextDueTime(dueTime time.Time) {
	if dueTime.Before(p.nextDueTime) {
		p.nextDueTime = dueTime
	}
}

// selectAction returns the action that is due. As in S3, a permanent delete
// precedes a transition, which precedes the creation of a marker.
func (p *policy) selectAction(version *versionState, versioning clustermap.Versioning) action {
	expiration := actionNone
	var tier string
	var tierDueTime, presentTierDueTime time.Time
	for index := range p.rules {
		rule := &p.rules[index]
		if !matchesVersion(rule, version) {
			continue
		}
		expiration = max(expiration, p.selectExpiration(rule, version))
		transitions := rule.Transitions
		if version.newerCount > 0 {
			transitions = rule.NoncurrentTransitions
		}
		for _, transition := range transitions {
			dueTime, isDue := p.checkDue(&transition, version)
			if isDue && dueTime.After(tierDueTime) && version.size >= rule.GetMinTransitionBytes(transition.Tier) {
				tier, tierDueTime = transition.Tier, dueTime
			}
			if transition.Tier == version.Remote.Tier && dueTime.After(presentTierDueTime) {
				presentTierDueTime = dueTime
			}
		}
	}
	addsMarker := expiration == actionExpireCurrent && versioning != clustermap.VersioningOff &&
		(versioning == clustermap.VersioningEnabled || !version.isNull) // A null marker replaces a null version.
	// A version goes to the last tier that is due, unless the rules schedule its present tier no earlier.
	if tierDueTime.After(presentTierDueTime) && !version.isMarker && (expiration == actionNone || addsMarker) {
		return action{kind: actionTransition, tier: tier, postponesMarker: addsMarker}
	}
	return action{kind: expiration}
}

func (p *policy) selectExpiration(rule *clustermap.LifecycleRule, version *versionState) actionKind {
	if version.newerCount > 0 {
		isRetained := version.RetainUntil > p.now.UnixMilli()
		if isRetained {
			p.lowerNextDueTime(time.UnixMilli(version.RetainUntil))
		}
		isLocked := version.LegalHold || isRetained
		if _, isDue := p.checkDue(rule.NoncurrentExpiration, version); isDue && !isLocked {
			return actionExpireNoncurrent
		}
		return actionNone
	}
	_, isDue := p.checkDue(rule.Expiration, version)
	switch {
	case !version.isMarker && isDue:
		return actionExpireCurrent
	case version.isMarker && version.isOldest && (isDue || rule.ExpireDeleteMarkers):
		return actionExpireMarker
	}
	return actionNone
}

// getMinNewerCount returns the fewest newer versions with which the rules still select
// due for version. The catalog checks it at apply, because clients may delete newer versions.
func (p *policy) getMinNewerCount(version *versionState, due action) int {
	minCount := version.newerCount
	lowerMinCount := func(configured *clustermap.LifecycleAction) {
		if _, isDue := p.checkDue(configured, version); isDue {
			minCount = min(minCount, 1+configured.NewerNoncurrentVersions)
		}
	}
	for index := range p.rules {
		switch rule := &p.rules[index]; {
		case !matchesVersion(rule, version):
		case due.kind == actionExpireNoncurrent:
			lowerMinCount(rule.NoncurrentExpiration)
		case due.kind == actionTransition:
			for _, transition := range rule.NoncurrentTransitions {
				if transition.Tier == due.tier {
					lowerMinCount(&transition)
				}
			}
		}
	}
	return minCount
}

// checkDue returns when a nil or configured action applies to version, and whether that time has come.
func (p *policy) checkDue(configured *clustermap.LifecycleAction, version *versionState) (dueTime time.Time, isDue bool) {
	if configured == nil {
		return time.Time{}, false
	}
	startTime := version.modTime
	if version.newerCount > 0 {
		if version.newerCount-1 < configured.NewerNoncurrentVersions {
			return time.Time{}, false
		}
		startTime = version.successorModTime
	}
	if dueTime = configured.Date; dueTime.IsZero() {
		dueTime = objects.AddDays(time.Unix(0, startTime), configured.Days, p.dayLength)
	}
	if dueTime.After(p.now) {
		p.lowerNextDueTime(dueTime)
	}
	// Days 0 must not depend on the clock skew between the writer and the scanner.
	return dueTime, configured.Date.IsZero() && configured.Days == 0 || !dueTime.After(p.now)
}

// findRule returns the ID of the first rule that matches.
func (p *policy) findRule(matches func(*clustermap.LifecycleRule) bool) (ruleID string, isFound bool) {
	for index := range p.rules {
		if matches(&p.rules[index]) {
			return p.rules[index].ID, true
		}
	}
	return "", false
}

// findExpirationRule returns the ID of a rule by which the expiration kind is due for version.
func (p *policy) findExpirationRule(version *versionState, kind actionKind) string {
	ruleID, _ := p.findRule(func(rule *clustermap.LifecycleRule) bool {
		return matchesVersion(rule, version) && p.selectExpiration(rule, version) == kind
	})
	return ruleID
}

// findAbortRule returns the ID of a rule that aborts an upload that was created at modTime.
func (p *policy) findAbortRule(key string, modTime int64) (ruleID string, isFound bool) {
	return p.findRule(func(rule *clustermap.LifecycleRule) bool {
		return matchesKey(rule, key) && rule.AbortUploadDays != nil &&
			!objects.AddDays(time.Unix(0, modTime), *rule.AbortUploadDays, p.dayLength).After(p.now)
	})
}

// listPrefixes returns the fewest key prefixes that cover all enabled rules.
func (p *policy) listPrefixes() (prefixes []string) {
	var sorted []string
	for _, rule := range p.rules {
		if rule.Enabled {
			sorted = append(sorted, rule.Prefix)
		}
	}
	slices.Sort(sorted)
	for _, prefix := range sorted {
		if len(prefixes) == 0 || !strings.HasPrefix(prefix, prefixes[len(prefixes)-1]) {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

func matchesKey(rule *clustermap.LifecycleRule, key string) bool {
	return rule.Enabled && strings.HasPrefix(key, rule.Prefix)
}

func matchesVersion(rule *clustermap.LifecycleRule, version *versionState) bool {
	if !matchesKey(rule, version.key) ||
		rule.SizeGreaterThan != nil && version.size <= *rule.SizeGreaterThan ||
		rule.SizeLessThan != nil && version.size >= *rule.SizeLessThan {
		return false
	}
	return !slices.ContainsFunc(rule.Tags, func(tag clustermap.Pair) bool { return !slices.Contains(version.Tags, tag) })
}

// PredictExpiration returns the earliest time at which rules expire a key's current
// version, and the ID of that rule, for the x-amz-expiration header.
func PredictExpiration(rules []clustermap.LifecycleRule, current *record.Record) (expiry time.Time, ruleID string, ok bool) {
	version := versionState{key: current.Key, modTime: current.ModTime, size: current.Size, Mutable: current.Mutable}
	for index := range rules {
		if rule := &rules[index]; rule.Expiration != nil && matchesVersion(rule, &version) {
			if dueTime, _ := new(policy).checkDue(rule.Expiration, &version); !ok || dueTime.Before(expiry) {
				expiry, ruleID, ok = dueTime, rule.ID, true
			}
		}
	}
	return expiry, ruleID, ok
}
