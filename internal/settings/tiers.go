package settings

import (
	"fmt"
	"iter"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

// ErrNoSuchTier refuses a lifecycle rule.
var ErrNoSuchTier = rpc.NewError("control.no_such_tier", "tier does not exist")

var (
	// Tiers has the tiers by name, which is also the S3 storage class.
	Tiers = DefineKind[clustermap.Tier](Definition{Number: 6, Name: "tier"}, nil).
		withSecrets(func(tier *clustermap.Tier) []*string { return []*string{&tier.SecretKey} })
	// tierUsers has, for each tier that a lifecycle rule names, the number of buckets with such a rule.
	tierUsers = DefineKind[int](Definition{Number: 7, Name: "tier's bucket count", IsSentToSets: true}, nil)
)

// GetTier returns the named tier, or nil.
func (s *Settings) GetTier(name string) *clustermap.Tier { return Tiers.Get(s, name) }

// ListTiers returns the tiers in the order of their names.
func (s *Settings) ListTiers() iter.Seq2[string, *clustermap.Tier] { return Tiers.List(s) }

// AllowsTransition reports whether a lifecycle rule names tier, and it is not
// suspended. It also works on a set's copy of the settings.
func (s *Settings) AllowsTransition(tier string) bool {
	return tierUsers.Get(s, tier) != nil && tier != s.GetLifecycle().SuspendedTier
}

func (c *Change) countTierUsers(bucket *clustermap.Bucket, addend int) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(bucket.ListTransitionTiers()))) {
		if count := tierUsers.GetOrZero(c.Settings, name) + addend; count > 0 {
			tierUsers.Put(c, name, count)
		} else {
			tierUsers.Delete(c, name)
		}
	}
}

// PutTier creates or replaces a tier without any check.
func (c *Change) PutTier(tier clustermap.Tier) { Tiers.Put(c, tier.Name, tier) }

// AddTier validates and adds a tier. Adding the same bucket and prefix again replaces its other fields.
type AddTier struct{ Tier clustermap.Tier }

// Apply implements Command.
func (command AddTier) Apply(c *Change) error {
	tier := command.Tier
	c.Subject = clustermap.NormalizeTierName(tier.Name)
	if err := clustermap.ValidateTier(tier); err != nil {
		return err
	}
	tier.Name = c.Subject
	old := c.GetTier(tier.Name)
	if old == nil && (tier.Name == "GLACIER" || tier.Name == "DEEP_ARCHIVE") {
		return fmt.Errorf("S3 clients skip objects of the class %s, and `s5cmd sync --delete` deletes their local copies; "+
			"choose another name, such as GLACIER_IR", tier.Name)
	}
	if old != nil && (old.Bucket != tier.Bucket || old.Prefix != tier.Prefix) && old.FormatObjectURL("") != tier.FormatObjectURL("") {
		return fmt.Errorf("tier %s already exists with another bucket or prefix; choose another name", tier.Name)
	}
	tier.IsPaused = old != nil && old.IsPaused
	c.PutTier(tier)
	return nil
}

// PauseTier stops the transitions to a tier and its remote deletes. Once every set has applied it, no version begins
// to name an object there, and no remote delete is finished.
type PauseTier struct {
	Name string `json:"name"`
}

// ResumeTier ends a PauseTier.
type ResumeTier struct {
	Name string `json:"name"`
}

func init() {
	DefineCommand[PauseTier]("tier pause")
	DefineCommand[ResumeTier]("tier resume")
}

// Apply implements Command.
func (command PauseTier) Apply(c *Change) error { return c.setTierPaused(command.Name, true) }

// Apply implements Command.
func (command ResumeTier) Apply(c *Change) error {
	if err := c.setTierPaused(command.Name, false); err != nil {
		return err
	}
	return StartLifecycleScan{}.Apply(c)
}

func (c *Change) setTierPaused(name string, isPaused bool) error {
	c.Subject = clustermap.NormalizeTierName(name)
	tier := Tiers.GetOrZero(c.Settings, c.Subject)
	if c.format < clustermap.FormatVersion6 {
		return fmt.Errorf("the pause of a tier needs format version 6, and the cluster has %d; run `poolstore cluster upgrade`", c.format)
	} else if tier.Name == "" {
		return fmt.Errorf("tier %q does not exist; `poolstore tier list` shows the tiers", c.Subject)
	}
	tier.IsPaused = isPaused
	c.PutTier(tier)
	return nil
}

// IsTierPaused reports whether the named tier exists and is paused.
func (s *Settings) IsTierPaused(name string) bool {
	tier := s.GetTier(name)
	return tier != nil && tier.IsPaused
}

// RemoveTier removes a tier that no lifecycle rule names.
type RemoveTier struct{ Name string }

// Apply implements Command.
func (command RemoveTier) Apply(c *Change) error {
	name := clustermap.NormalizeTierName(command.Name)
	if c.Subject = name; c.GetTier(name) == nil {
		return fmt.Errorf("tier %q does not exist; `poolstore tier list` shows the tiers", name)
	}
	if tierUsers.Get(c.Settings, name) == nil {
		Tiers.Delete(c, name)
		return nil
	}
	for _, bucket := range c.ListBuckets() {
		for _, rule := range bucket.Lifecycle {
			if slices.ContainsFunc(slices.Concat(rule.Transitions, rule.NoncurrentTransitions),
				func(action clustermap.LifecycleAction) bool { return action.Tier == name }) {
				return fmt.Errorf("tier %s is used by lifecycle rule %q of bucket %s; remove that rule first", name,
					rule.ID, bucket.Name)
			}
		}
	}
	return fmt.Errorf("tier %s is used by a lifecycle rule", name)
}
