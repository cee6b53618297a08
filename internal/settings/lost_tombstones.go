package settings

import "github.com/poolstore/poolstore/internal/clustermap"

// lostTombstones has at most one entry, with an empty name. It is never deleted.
var lostTombstones = DefineKind[bool](
	Definition{Number: 17, Name: "lost tombstones", MinFormat: clustermap.FormatVersion5, IsSentToSets: true}, nil)

// MayHaveLostTombstones reports whether a set has ever been abandoned, restored or overridden.
// A version that such a set had deleted or overwritten can be live again in another set.
func (s *Settings) MayHaveLostTombstones() bool { return lostTombstones.Count(s) > 0 }

// MarkTombstonesLost makes MayHaveLostTombstones true. It needs format version 5.
func (c *Change) MarkTombstonesLost() { lostTombstones.Put(c, "", true) }
