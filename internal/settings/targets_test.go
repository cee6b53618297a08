package settings

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestInvalidTargetsAreRefused(t *testing.T) {
	for reason, change := range map[string]func(*Target){
		"target name":           func(target *Target) { target.Name = "a/b" },
		"http:// or https://":   func(target *Target) { target.URL = "receiver.invalid:8080" },
		"user name or password": func(target *Target) { target.URL = "https://user:secret@receiver.invalid" },
		"one line":              func(target *Target) { target.Token = "secret\nsecond" },
		"no PEM certificate":    func(target *Target) { target.CACertificates = "text" },
		"the timeout":           func(target *Target) { target.Timeout = 0 },
		"the batch size":        func(target *Target) { target.BatchSize = 1001 },
		"the concurrency":       func(target *Target) { target.Concurrency = 0 },
		"the backlog limit":     func(target *Target) { target.MaxBacklog = 0 },
	} {
		target := NewTarget("hook", "http://receiver.invalid")
		change(&target)
		err := AddTarget{Target: target}.Apply(new(Settings).BeginChange(clustermap.FormatVersion5))
		require.ErrorContains(t, err, reason)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestTargetsNeedFormatVersion5AndAreLimited(t *testing.T) {
	change := new(Settings).BeginChange(clustermap.FormatVersion4)
	require.NoError(t, AddTarget{Target: NewTarget("hook", "http://receiver.invalid")}.Apply(change))
	_, err := change.Commit()
	require.ErrorContains(t, err, "poolstore cluster upgrade")

	change = new(Settings).BeginChange(clustermap.FormatVersion5)
	for index := range MaxTargets + 1 {
		require.NoError(t, AddTarget{Target: NewTarget(fmt.Sprint(index%MaxTargets), "http://receiver.invalid")}.Apply(change))
	}
	require.ErrorContains(t, AddTarget{Target: NewTarget("hook", "http://receiver.invalid")}.Apply(change), "maximum of 100 targets")
}

// A gateway checks the target too, but it can be removed before the control leader gets the rule.
func TestRuleNeedsItsTarget(t *testing.T) {
	change := new(Settings).BeginChange(clustermap.FormatVersion5)
	change.PutBucket(clustermap.Bucket{Name: "masters", ID: 1})
	updated := clustermap.Bucket{Notifications: []clustermap.NotificationRule{{ARN: clustermap.FormatTargetARN("us-east-1", "hook")}}}
	command := UpdateBucket{Name: "masters", Bucket: &updated, Expected: change.GetBucket("masters"), ExpectedRevision: change.Revision}
	require.ErrorIs(t, command.Apply(change), ErrNoSuchTarget)
}
