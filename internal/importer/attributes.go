package importer

import (
	"cmp"
	"reflect"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/source"
)

// updateAttributes gives versions that were not copied the source's tags and locks.
func (k *keyReconciler) updateAttributes(kept []versionPair) error {
	var unknown []*source.Version
	for _, pair := range kept {
		if listed := pair.original.Attributes; listed != nil && len(listed.Tags) == 0 && len(pair.stored.attributes.Tags) > 0 {
			pair.original.Attributes = nil // a listing may omit tags, so only a request can prove their removal
		}
		switch {
		case pair.stored.isMarker || pair.original.Attributes != nil:
		case pair.stored.external.Pass == k.id.Pass: // an interrupted step of this pass has just read them
		case k.bucket.Import.SkipsAttributes:
			k.result.Counts.UncomparedVersions++
		default:
			unknown = append(unknown, pair.original)
		}
	}
	attributes := make(map[string]*source.Attributes, len(unknown))
	for _, original := range unknown {
		attributes[original.ID] = &source.Attributes{}
	}
	errs := k.requestConcurrently(len(unknown), func(index int) (err error) {
		id := unknown[index].ID
		*attributes[id], err = k.source.ReadAttributes(k.ctx, k.target.Key, id, &k.stored[id].attributes)
		return err
	})
	for index, err := range errs {
		if err != nil {
			delete(attributes, unknown[index].ID)
		}
		if err := k.handleSourceError(unknown[index], err); err != nil {
			return err
		}
	}
	var changes []clustermap.ImportChange
	var outdated []*storedVersion
	for _, pair := range kept {
		current := cmp.Or(pair.original.Attributes, attributes[pair.original.ID])
		if current != nil && !reflect.DeepEqual(current, &pair.stored.attributes) {
			attributes[pair.stored.id] = current
			changes, outdated = append(changes, identifyUpdate(k.target.Key, pair.stored)), append(outdated, pair.stored)
		}
	}
	return k.reporter.makeChanges(k.ctx, changes, func(index int) (bool, error) {
		k.result.Counts.UpdatedVersions++ // counted first, because a change whose reply is lost may have been made
		err := k.changeVersion(outdated[index], attributes[outdated[index].id])
		return err == nil, err
	})
}
