package control

import (
	"fmt"
	"maps"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
)

// changeSettings performs one step, and prints the buckets and tiers afterwards:
//
//	create-bucket, freeze, delete-empty, keep-in-use   the steps of a bucket's creation and deletion
//	unfreeze                                           what a new leader does first
//	add-tier, add-rule tier=NAME, remove-rule          change a tier, or a bucket's rule
//	scan-tier, remove-tier                             find a tier unused, and remove it on that result
//	show                                               only print
func (c *scriptedCluster) changeSettings() {
	name, operation := c.getString("name"), controlstate.Operation{ID: fmt.Sprint("operation-", c.Version), State: controlstate.OperationApplied}
	request := controlstate.LeaderRequest{Request: controlstate.Request{Name: name}, Bucket: &clustermap.Bucket{Name: name},
		ExpectedBucket: c.Settings.GetBucket(name)}
	var entry controlstate.Command
	var err error
	switch step := c.data.CmdArgs[0].Key; step {
	case "freeze":
		entry, err = policy.DecideFreeze(c.State, controlstate.LeaderRequest{Request: controlstate.Request{Name: name}})
	case "delete-empty", "keep-in-use":
		entry, err = policy.DecideDeletion(c.State, name, step == "delete-empty", operation)
	case "unfreeze":
		entry, err = policy.DecideUnfreeze(c.State)
	case "scan-tier":
		c.scan = policy.TierScan{Revision: c.Settings.Revision}
	case "show":
	default:
		request.Kind = map[string]controlstate.OperationKind{"create-bucket": controlstate.KindBucketCreate, "add-tier": controlstate.KindTierAdd,
			"add-rule": controlstate.KindBucketUpdate, "remove-rule": controlstate.KindBucketUpdate, "remove-tier": controlstate.KindTierRemove}[step]
		request.Tier = clustermap.Tier{Name: name, Endpoint: "http://tier.invalid", Bucket: "b", AccessKey: "a", SecretKey: "s"}
		if tier := c.getString("tier"); tier != "" {
			request.Bucket.Lifecycle = []clustermap.LifecycleRule{{Transitions: []clustermap.LifecycleAction{{Tier: tier}}}}
		}
		entry, err = c.decider.DecideChange(c.State, request, c.scan, operation)
	}
	switch {
	case err != nil:
		c.printf("refused: %v", err)
	case entry.Settings != nil:
		c.commitEntry(entry)
	case entry.Operation != nil:
		c.printf("refused: %s", entry.Operation.Message)
	}
	for name, bucket := range c.Settings.ListBuckets() {
		c.printf("bucket %s: ID %d, frozen %t", name, bucket.ID, bucket.Frozen)
	}
	c.printf("tiers: %v", slices.Sorted(maps.Keys(maps.Collect(c.Settings.ListTiers()))))
}
