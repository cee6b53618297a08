package settings

import (
	"reflect"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// A node can miss any change, so each is fenced unless this file says why it need not be:
//
//   - Its command returns only after every set has applied it, and until then nothing reports it.
//   - A set refuses a client's request that was decided before it. The gateway then gets the change, and decides again.

// NeedsEverySet reports whether command, which follows base, stays pending until every set has applied it.
func NeedsEverySet(command Command, base *Settings) bool {
	switch command := reflect.Indirect(reflect.ValueOf(command)).Interface().(type) {
	case CreateKey, CreateBucket: // A node asks the control leader before it denies that a name exists.
		return false
	case AddTier: // Only a change of a bucket, which waits, can use a new one.
		return base.GetTier(clustermap.NormalizeTierName(command.Tier.Name)) != nil
	case AddTarget:
		return Targets.Get(base, command.Target.Name) != nil
	case AddSite:
		return Sites.Get(base, command.Site.Name) != nil
	case AccessDefaults: // Only the control leader reads it.
		return false
	case CreateEncryptionKey, RotateKeys: // Their keys stay pending.
		return false
	case SetThrottle, SetPaused, SetWindow, StartLifecycleScan: // They only pace work, and must also do so while a set is down.
		return false
	case PlaceDeletionHold, ReleaseDeletionHold, AbandonRootKeys: // They are steps of a recovery, in which sets are down.
		return false
	}
	return true
}

// requestFences has at most one entry, with the empty name. Its revision is that of the last change of a fenced kind.
var requestFences = DefineKind[struct{}](
	Definition{Number: requestFenceKind, Name: "request fence", MinFormat: clustermap.FormatVersion6, IsSentToSets: true}, nil)

const requestFenceKind = 23

// isFenced reports whether a change of kind makes the sets refuse every request that was decided before it.
func isFenced(kind uint8) bool {
	switch kind {
	case Buckets.number, bucketSummaries.number, tierUsers.number,
		Keys.number, keySummaries.number, revokedKeys.number, Roles.number, Providers.number:
		return false // CheckAuthorization refuses the requests of that bucket or principal.
	case EncryptionKeys.number: // A node that lacks one fetches it.
		return false
	case endedSessions.number, accessDefaults.number, migrations.number, lifecycles.number, DeletionHolds.number, tombstoneLosses.number,
		Targets.number, backlogLimits.number, backlogDrops.number, Sites.number:
		return false // No gateway decides an object's request by them.
	}
	return true
}

// raiseFence must follow every other modification of c.
func (c *Change) raiseFence() {
	for _, key := range c.changedKeys {
		if c.format >= clustermap.FormatVersion6 && isFenced(key.Kind) {
			requestFences.Put(c, "", struct{}{})
			return
		}
	}
}

// isDecidedAlike reports whether a gateway that holds previous makes the same object requests as with next.
func isDecidedAlike(previous, next clustermap.Bucket, format clustermap.FormatVersion) bool {
	if isAlike := previous.Access.DecidesLike(&next.Access); !isAlike || format < clustermap.FormatVersion6 {
		return isAlike
	}
	previous.Access.Policy = next.Access.Policy                   // They have one text.
	previous.Tags, previous.Frozen = next.Tags, next.Frozen       // No such request reads them.
	previous.CORS, previous.Lifecycle = next.CORS, next.Lifecycle // It confirms its settings before it uses them.
	previous.CreationTime = next.CreationTime                     // Equal times can differ in their locations.
	return reflect.DeepEqual(previous, next)
}
