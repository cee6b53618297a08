package s3api

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const minTransitionSizeHeader = "X-Amz-Transition-Default-Minimum-Object-Size"

type lifecycleXML struct {
	Rules []lifecycleRuleXML `xml:"Rule"`
}

type lifecycleRuleXML struct {
	ID                             string
	Prefix                         *string
	Filter                         *lifecycleFilterXML
	Status                         string
	Expiration                     []lifecycleActionXML
	Transition                     []lifecycleActionXML
	NoncurrentVersionExpiration    []lifecycleActionXML
	NoncurrentVersionTransition    []lifecycleActionXML
	AbortIncompleteMultipartUpload *abortUploadXML
}

type abortUploadXML struct{ DaysAfterInitiation int }

type lifecycleFilterXML struct {
	lifecyclePredicatesXML
	And *lifecyclePredicatesXML
}

type lifecyclePredicatesXML struct {
	Prefix                *string
	Tag                   []tagXML
	ObjectSizeGreaterThan *int64
	ObjectSizeLessThan    *int64
}

func (p *lifecyclePredicatesXML) countPredicates() int {
	count := len(p.Tag)
	for _, isSet := range []bool{p.Prefix != nil, p.ObjectSizeGreaterThan != nil, p.ObjectSizeLessThan != nil} {
		if isSet {
			count++
		}
	}
	return count
}

// lifecycleActionXML has the elements of all expirations and transitions.
type lifecycleActionXML struct {
	Days                      *int
	Date                      string `xml:",omitempty"`
	ExpiredObjectDeleteMarker *bool
	NoncurrentDays            *int
	NewerNoncurrentVersions   int    `xml:",omitempty"`
	StorageClass              string `xml:",omitempty"`
}

func (h *Handler) getBucketLifecycle(r *request) error {
	if len(r.bucket.Lifecycle) == 0 {
		return errNoSuchLifecycle
	}
	r.setMinTransitionSizeHeader(r.bucket.Lifecycle)
	return r.writeXML("LifecycleConfiguration", newLifecycleXML(r.bucket.Lifecycle))
}

func (h *Handler) putBucketLifecycle(r *request) error {
	var document lifecycleXML
	if err := h.readXML(r, maxLifecycleDocumentBytes, "LifecycleConfiguration", &document); err != nil {
		return err
	}
	rules, err := convertLifecycle(&document, maps.Collect(r.settings.ListTiers()))
	if err != nil {
		return err
	}
	minSize := clustermap.MinTransitionSize(r.getHeader(minTransitionSizeHeader))
	if minSize != "" && minSize != clustermap.MinTransitionSize128K && minSize != clustermap.MinTransitionSizeVaries {
		return errInvalidArgument.withMessage("%s must be %s or %s, not %q.", strings.ToLower(minTransitionSizeHeader),
			clustermap.MinTransitionSize128K, clustermap.MinTransitionSizeVaries, minSize)
	}
	for index := range rules {
		rules[index].MinTransitionSize = minSize
	}
	r.setMinTransitionSizeHeader(rules)
	return h.storeLifecycleRules(r, http.StatusOK, rules)
}

func (r *request) setMinTransitionSizeHeader(rules []clustermap.LifecycleRule) {
	if minSize := rules[0].MinTransitionSize; minSize != "" {
		r.setHeader(minTransitionSizeHeader, string(minSize))
	}
}

func (h *Handler) deleteBucketLifecycle(r *request) error {
	return h.storeLifecycleRules(r, http.StatusNoContent, nil)
}

func (h *Handler) storeLifecycleRules(r *request, status int, rules []clustermap.LifecycleRule) error {
	return h.updateBucket(r, status, func(bucket *clustermap.Bucket) error {
		bucket.Lifecycle = rules
		return nil
	})
}

func newLifecycleXML(rules []clustermap.LifecycleRule) *lifecycleXML {
	document := &lifecycleXML{}
	for _, rule := range rules {
		element := lifecycleRuleXML{
			ID:                          rule.ID,
			Status:                      "Disabled",
			Transition:                  newActionsXML(false, rule.Transitions...),
			NoncurrentVersionTransition: newActionsXML(true, rule.NoncurrentTransitions...),
		}
		if rule.Enabled {
			element.Status = "Enabled"
		}
		predicates := lifecyclePredicatesXML{nil, newTagsXML(rule.Tags), rule.SizeGreaterThan, rule.SizeLessThan}
		if rule.Prefix != "" || rule.Spelling.HasEmptyPrefix {
			predicates.Prefix = &rule.Prefix
		}
		switch {
		case rule.LegacyPrefix:
			element.Prefix = &rule.Prefix
		case predicates.countPredicates() > 1 || rule.Spelling.HasAnd:
			element.Filter = &lifecycleFilterXML{And: &predicates}
		default:
			element.Filter = &lifecycleFilterXML{lifecyclePredicatesXML: predicates}
		}
		if rule.Expiration != nil {
			element.Expiration = newActionsXML(false, *rule.Expiration)
		}
		if rule.ExpireDeleteMarkers || rule.Spelling.HasFalseMarkerExpiration {
			element.Expiration = append(element.Expiration, lifecycleActionXML{})[:1]
			element.Expiration[0].ExpiredObjectDeleteMarker = &rule.ExpireDeleteMarkers
		}
		if rule.NoncurrentExpiration != nil {
			element.NoncurrentVersionExpiration = newActionsXML(true, *rule.NoncurrentExpiration)
		}
		if rule.AbortUploadDays != nil {
			element.AbortIncompleteMultipartUpload = &abortUploadXML{*rule.AbortUploadDays}
		}
		document.Rules = append(document.Rules, element)
	}
	return document
}

func newActionsXML(noncurrent bool, actions ...clustermap.LifecycleAction) (elements []lifecycleActionXML) {
	for _, action := range actions {
		element := lifecycleActionXML{NewerNoncurrentVersions: action.NewerNoncurrentVersions, StorageClass: action.Tier}
		switch {
		case noncurrent:
			element.NoncurrentDays = &action.Days
		case action.Date.IsZero():
			element.Days = &action.Days
		default:
			element.Date = action.Date.UTC().Format(xmlTimeLayout)
		}
		elements = append(elements, element)
	}
	return elements
}

func convertLifecycle(document *lifecycleXML, tiers map[string]*clustermap.Tier) ([]clustermap.LifecycleRule, error) {
	if len(document.Rules) == 0 || len(document.Rules) > maxLifecycleRules {
		return nil, errMalformedXML.withMessage("A lifecycle configuration must have 1 to %d rules.", maxLifecycleRules)
	}
	var rules []clustermap.LifecycleRule
	for index, element := range document.Rules {
		converter := ruleConverter{tiers: tiers, ruleNumber: index + 1}
		rule := converter.convertRule(&element)
		isDuplicate := slices.ContainsFunc(rules, func(other clustermap.LifecycleRule) bool { return other.ID == rule.ID })
		converter.require(!isDuplicate, errInvalidArgument, "the ID %q is not unique", rule.ID)
		if converter.err != nil {
			return nil, converter.err
		}
		rules = append(rules, rule)
	}
	return rules, nil
}

// ruleConverter converts one lifecycle rule and keeps the first violation in err.
type ruleConverter struct {
	tiers      map[string]*clustermap.Tier
	ruleNumber int
	err        error
}

func (c *ruleConverter) require(condition bool, response apiError, format string, arguments ...any) {
	if !condition && c.err == nil {
		c.err = response.withMessage("Lifecycle rule %d: %s.", c.ruleNumber, fmt.Sprintf(format, arguments...))
	}
}

func (c *ruleConverter) convertRule(element *lifecycleRuleXML) clustermap.LifecycleRule {
	rule := clustermap.LifecycleRule{ID: cmp.Or(element.ID, rand.Text()), Enabled: element.Status == "Enabled"}
	c.require(len(rule.ID) <= maxRuleIDLength, errInvalidArgument, "the ID is longer than %d bytes", maxRuleIDLength)
	c.require(rule.Enabled || element.Status == "Disabled", errMalformedXML, "Status must be Enabled or Disabled, not %q", element.Status)
	c.require((element.Prefix == nil) != (element.Filter == nil), errMalformedXML,
		"it needs either Filter or Prefix; an empty Filter selects every key")
	c.require(len(element.Expiration) <= 1 && len(element.NoncurrentVersionExpiration) <= 1, errMalformedXML, "an expiration occurs twice")
	if element.Prefix != nil {
		rule.Prefix, rule.LegacyPrefix = *element.Prefix, true
	} else if element.Filter != nil {
		c.convertFilter(element.Filter, &rule)
	}
	for _, action := range element.Expiration {
		if marker := action.ExpiredObjectDeleteMarker; marker != nil {
			rule.ExpireDeleteMarkers, rule.Spelling.HasFalseMarkerExpiration = *marker, !*marker
		}
		action.ExpiredObjectDeleteMarker = nil
		if action != (lifecycleActionXML{}) {
			c.require(!rule.ExpireDeleteMarkers, errMalformedXML, "ExpiredObjectDeleteMarker excludes Days and Date")
			rule.Expiration = c.convertExpiration(action, false)
		}
	}
	for _, action := range element.NoncurrentVersionExpiration {
		rule.NoncurrentExpiration = c.convertExpiration(action, true)
	}
	rule.Transitions = c.convertTransitions(element.Transition, false)
	rule.NoncurrentTransitions = c.convertTransitions(element.NoncurrentVersionTransition, true)
	if abort := element.AbortIncompleteMultipartUpload; abort != nil {
		rule.AbortUploadDays = &abort.DaysAfterInitiation
		c.require(abort.DaysAfterInitiation > 0 && abort.DaysAfterInitiation <= maxDays, errInvalidArgument, "DaysAfterInitiation must be from 1 to %d", maxDays)
	}
	if rule.ExpireDeleteMarkers || rule.AbortUploadDays != nil {
		c.require(len(rule.Tags) == 0 && rule.SizeGreaterThan == nil && rule.SizeLessThan == nil, errInvalidRequest,
			"ExpiredObjectDeleteMarker and AbortIncompleteMultipartUpload exclude tag and size filters")
	} else {
		c.require(rule.Expiration != nil || rule.NoncurrentExpiration != nil || len(rule.Transitions)+len(rule.NoncurrentTransitions) > 0,
			errInvalidRequest, "it has no action")
	}
	return rule
}

func (c *ruleConverter) convertFilter(filter *lifecycleFilterXML, rule *clustermap.LifecycleRule) {
	c.require(filter.And == nil || filter.countPredicates() == 0, errMalformedXML, "a Filter with And has no other element")
	c.require(filter.And == nil || filter.And.countPredicates() > 0, errMalformedXML, "And is empty")
	predicates := cmp.Or(filter.And, &filter.lifecyclePredicatesXML)
	_, err := convertTags(predicates.Tag, maxObjectTags)
	c.err = cmp.Or(c.err, err)
	for _, tag := range predicates.Tag { // in the client's order
		rule.Tags = append(rule.Tags, clustermap.Pair{Name: tag.Key, Value: tag.Value})
	}
	lower, upper := predicates.ObjectSizeGreaterThan, predicates.ObjectSizeLessThan
	c.require((lower == nil || *lower >= 0) && (upper == nil || *upper > 0) && (lower == nil || upper == nil || *lower < *upper),
		errInvalidArgument, "sizes must satisfy 0 <= ObjectSizeGreaterThan < ObjectSizeLessThan")
	if predicates.Prefix != nil {
		rule.Prefix, rule.Spelling.HasEmptyPrefix = *predicates.Prefix, *predicates.Prefix == ""
	}
	rule.Spelling.HasAnd = filter.And != nil
	rule.SizeGreaterThan, rule.SizeLessThan = lower, upper
}

func (c *ruleConverter) convertExpiration(element lifecycleActionXML, noncurrent bool) *clustermap.LifecycleAction {
	action := c.convertAction(element, noncurrent)
	c.require(action.Tier == "", errMalformedXML, "an expiration has no StorageClass")
	c.require(action.Days > 0 || !action.Date.IsZero(), errInvalidArgument, "the days of an expiration must be positive")
	return &action
}

func (c *ruleConverter) convertTransitions(elements []lifecycleActionXML, noncurrent bool) (actions []clustermap.LifecycleAction) {
	for _, element := range elements {
		// mc omits days that are zero.
		if noncurrent {
			element.NoncurrentDays = cmp.Or(element.NoncurrentDays, new(0))
		} else if element.Date == "" {
			element.Days = cmp.Or(element.Days, new(0))
		}
		actions = append(actions, c.convertAction(element, noncurrent))
		c.require(c.tiers[element.StorageClass] != nil, errInvalidStorageClass, "there is no tier %q; see 'poolstore tier list'", element.StorageClass)
	}
	return actions
}

func (c *ruleConverter) convertAction(element lifecycleActionXML, noncurrent bool) clustermap.LifecycleAction {
	action := clustermap.LifecycleAction{NewerNoncurrentVersions: element.NewerNoncurrentVersions, Tier: element.StorageClass}
	if noncurrent {
		c.require(element.NoncurrentDays != nil && element.Days == nil && element.Date == "", errMalformedXML, "an action on noncurrent versions needs NoncurrentDays")
		c.require(action.NewerNoncurrentVersions >= 0 && action.NewerNoncurrentVersions <= maxNewerVersions,
			errInvalidArgument, "NewerNoncurrentVersions must be from 0 to %d", maxNewerVersions)
	} else {
		c.require((element.Days == nil) != (element.Date == "") && element.NoncurrentDays == nil && action.NewerNoncurrentVersions == 0,
			errMalformedXML, "an action on current versions needs either Days or Date")
	}
	if days := cmp.Or(element.Days, element.NoncurrentDays); days != nil {
		action.Days = *days
		c.require(action.Days >= 0 && action.Days <= maxDays, errInvalidArgument, "days must be from 0 to %d, not %d", maxDays, action.Days)
		return action
	}
	date, err := time.Parse(time.RFC3339, element.Date)
	c.require(err == nil && date.Unix() > 0 && date.UnixMilli() <= maxDateMilliseconds && date.Truncate(24*time.Hour).Equal(date), errInvalidArgument, "Date must be an ISO 8601 time at midnight UTC, not %q", element.Date)
	action.Date = date.UTC()
	return action
}
