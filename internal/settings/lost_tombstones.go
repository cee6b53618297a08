package settings

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// tombstoneLosses has an entry for each set that was abandoned, restored or overridden. Its name is the set's ID in decimal.
// A version that such a set had deleted or overwritten can be live again in another set. No entry is ever deleted.
var tombstoneLosses = DefineKind[TombstoneLoss](
	Definition{Number: 17, Name: "lost tombstones", MinFormat: clustermap.FormatVersion5, IsSentToSets: true}, nil)

// TombstoneLoss describes the last time that a set has lost changes.
type TombstoneLoss struct {
	// Epoch is at least the cluster's at that time. A set has this entry before it acquires a slot at a later one.
	Epoch clustermap.Epoch `json:"epoch"`
	// Generation is the highest of the set that the entry covers, or zero.
	Generation uint64 `json:"generation,omitempty"`
}

// GetTombstoneLoss returns the zero value if set has lost nothing.
func (s *Settings) GetTombstoneLoss(set clustermap.SetID) TombstoneLoss {
	return tombstoneLosses.GetOrZero(s, fmt.Sprint(set))
}

// GetTombstoneLossEpoch returns the highest TombstoneLoss.Epoch, or zero if no set has lost changes.
func (s *Settings) GetTombstoneLossEpoch() (epoch clustermap.Epoch) {
	if tombstoneLosses.Count(s) == 0 {
		return 0
	}
	for _, loss := range tombstoneLosses.List(s) {
		epoch = max(epoch, loss.Epoch)
	}
	return epoch
}

// GetTombstoneLossRevision returns the revision that has recorded the last loss, or zero if no set has lost changes.
func (s *Settings) GetTombstoneLossRevision() (revision uint64) {
	if tombstoneLosses.Count(s) == 0 {
		return 0
	}
	for name := range tombstoneLosses.List(s) {
		revision = max(revision, tombstoneLosses.GetRevision(s, name))
	}
	return revision
}

// MarkTombstonesLost records a loss of set at c.Epoch. It needs format version 5.
func (c *Change) MarkTombstonesLost(set clustermap.SetID, generation uint64) {
	previous := c.GetTombstoneLoss(set)
	tombstoneLosses.Put(c, fmt.Sprint(set), TombstoneLoss{max(previous.Epoch, c.Epoch), max(previous.Generation, generation)})
}
