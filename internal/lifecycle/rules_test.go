package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

type (
	rule     = clustermap.LifecycleRule
	schedule = clustermap.LifecycleAction
)

func TestSelectAction(t *testing.T) {
	now := time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC)
	subtractHours := func(hours time.Duration) int64 { return now.Add(-hours * time.Hour).UnixNano() }
	const minimum = clustermap.MinTransitionSize128K
	oneDay, toCold := &schedule{Days: 1}, []schedule{{Tier: "COLD"}}
	tags := []clustermap.Pair{{Name: "class", Value: "proxy"}}
	none, expired, deleted, transitioned := action{}, action{kind: actionExpireCurrent}, action{kind: actionExpireNoncurrent}, action{kind: actionTransition, tier: "COLD"}
	for name, test := range map[string]struct {
		rule     rule
		version  versionState
		expected action
	}{
		"days round up to midnight":    {rule{Expiration: oneDay}, versionState{modTime: subtractHours(35)}, none},
		"midnight has passed":          {rule{Expiration: oneDay}, versionState{modTime: subtractHours(37)}, expired},
		"future date":                  {rule{Expiration: &schedule{Date: now.Add(time.Hour)}}, versionState{}, none},
		"past date":                    {rule{Expiration: &schedule{Date: now.Add(-time.Hour)}}, versionState{modTime: now.UnixNano()}, expired},
		"zero days ignores clock skew": {rule{Transitions: toCold}, versionState{modTime: subtractHours(-1)}, transitioned},
		"other prefix":                 {rule{Prefix: "logs/", Expiration: oneDay}, versionState{key: "log"}, none},
		"missing tag":                  {rule{Tags: tags, Expiration: oneDay}, versionState{}, none},
		"matching tag":                 {rule{Tags: tags, Expiration: oneDay}, versionState{Mutable: record.Mutable{Tags: tags}}, expired},
		"lower size bound is excluded": {rule{SizeGreaterThan: new(int64(5)), Expiration: oneDay}, versionState{size: 5}, none},
		"upper size bound is excluded": {rule{SizeLessThan: new(int64(5)), Expiration: oneDay}, versionState{size: 5}, none},
		"below the minimum size":       {rule{MinTransitionSize: minimum, Transitions: toCold}, versionState{size: 128<<10 - 1}, none},
		"at the minimum size":          {rule{MinTransitionSize: minimum, Transitions: toCold}, versionState{size: 128 << 10}, transitioned},
		"size filter sets no minimum":  {rule{MinTransitionSize: minimum, SizeLessThan: new(int64(5)), Transitions: toCold}, versionState{}, transitioned},
		"already tiered":               {rule{Transitions: toCold}, versionState{Mutable: record.Mutable{Remote: record.Remote{Tier: "COLD"}}}, none},
		"marker does not transition":   {rule{Transitions: toCold}, versionState{isMarker: true}, none},
		"last due tier":                {rule{Transitions: []schedule{{Days: 9, Tier: "COLD"}, {Days: 1, Tier: "WARM"}}}, versionState{}, transitioned},
		"second tier":                  {rule{Transitions: []schedule{{Days: 1, Tier: "WARM"}, {Days: 9, Tier: "COLD"}}}, versionState{Mutable: record.Mutable{Remote: record.Remote{Tier: "WARM"}}}, transitioned},
		"no return to an earlier tier": {rule{Transitions: []schedule{{Tier: "WARM"}, {Days: 9, Tier: "COLD"}}}, versionState{modTime: now.UnixNano(), Mutable: record.Mutable{Remote: record.Remote{Tier: "COLD"}}}, none},
		"transition precedes marker":   {rule{Transitions: toCold, Expiration: oneDay}, versionState{}, action{kind: actionTransition, tier: "COLD", postponesMarker: true}},
		"delete precedes transition":   {rule{NoncurrentTransitions: toCold, NoncurrentExpiration: oneDay}, versionState{newerCount: 1}, deleted},
		"current rule, old version":    {rule{Transitions: toCold, Expiration: oneDay}, versionState{newerCount: 1}, none},
		"age counts from successor":    {rule{NoncurrentExpiration: oneDay}, versionState{newerCount: 1, successorModTime: subtractHours(1)}, none},
		"among the newest noncurrent":  {rule{NoncurrentExpiration: &schedule{Days: 1, NewerNoncurrentVersions: 2}}, versionState{newerCount: 2}, none},
		"beyond the newest noncurrent": {rule{NoncurrentExpiration: &schedule{Days: 1, NewerNoncurrentVersions: 2}}, versionState{newerCount: 3}, deleted},
		"legal hold":                   {rule{NoncurrentExpiration: oneDay}, versionState{newerCount: 1, Mutable: record.Mutable{LegalHold: true}}, none},
		"marker above a version":       {rule{ExpireDeleteMarkers: true, Expiration: oneDay}, versionState{isMarker: true}, none},
		"only a marker":                {rule{ExpireDeleteMarkers: true}, versionState{isMarker: true, isOldest: true}, action{kind: actionExpireMarker}},
	} {
		t.Run(name, func(t *testing.T) {
			test.rule.Enabled = true
			evaluator := policy{rules: []rule{test.rule}, now: now}
			require.Equal(t, test.expected, evaluator.selectAction(&test.version, clustermap.VersioningEnabled))
			evaluator.rules[0].Enabled = false
			require.Equal(t, none, evaluator.selectAction(&test.version, clustermap.VersioningEnabled))
		})
	}
}

func TestListPrefixesOmitsNestedAndDisabled(t *testing.T) {
	evaluator := policy{rules: []rule{{Enabled: true, Prefix: "b/c"}, {Enabled: true, Prefix: "b/"}, {Enabled: true, Prefix: "a"}, {}}}
	require.Equal(t, []string{"a", "b/"}, evaluator.listPrefixes())
}

func TestPredictExpirationSelectsEarliestRule(t *testing.T) {
	rules := []rule{{ID: "late", Enabled: true, Expiration: &schedule{Days: 9}}, {ID: "early", Enabled: true, Expiration: &schedule{Days: 2}}}
	version := record.Record{Immutable: record.Immutable{ModTime: time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC).UnixNano()}}
	expiry, ruleID, ok := PredictExpiration(rules, &version)
	require.True(t, ok)
	require.Equal(t, "early", ruleID)
	require.Equal(t, time.Date(2027, 1, 13, 0, 0, 0, 0, time.UTC), expiry)
}

func TestActionRequiresTheNewerVersionsOfItsRule(t *testing.T) {
	p := policy{now: time.Unix(0, 0), rules: []clustermap.LifecycleRule{
		{Enabled: true, NoncurrentExpiration: &clustermap.LifecycleAction{NewerNoncurrentVersions: 5}},
		{Enabled: true, NoncurrentExpiration: &clustermap.LifecycleAction{NewerNoncurrentVersions: 3}},
		{Enabled: true, NoncurrentExpiration: &clustermap.LifecycleAction{Days: 30}},
		{Enabled: true, Prefix: "other/", NoncurrentExpiration: &clustermap.LifecycleAction{}},
		{Enabled: true, NoncurrentTransitions: []clustermap.LifecycleAction{{Tier: "COLD", NewerNoncurrentVersions: 1}}},
	}}
	for newerCount, expected := range map[int]int{0: 0, 2: 2, 3: 2, 4: 4, 9: 4} {
		version := &versionState{key: "key", newerCount: newerCount}
		due := p.selectAction(version, clustermap.VersioningEnabled)
		require.Equal(t, expected, p.getMinNewerCount(version, due), "newerCount %d", newerCount)
	}
}

func TestNullVersionThatAMarkerReplacesIsNotUploadedFirst(t *testing.T) {
	evaluator := policy{rules: []rule{{Enabled: true, Transitions: []schedule{{Tier: "COLD"}}, Expiration: &schedule{Days: 1}}}, now: time.Now()}
	require.Equal(t, actionExpireCurrent, evaluator.selectAction(&versionState{isNull: true}, clustermap.VersioningSuspended).kind)
	require.Equal(t, actionTransition, evaluator.selectAction(&versionState{isNull: true}, clustermap.VersioningEnabled).kind)
}
