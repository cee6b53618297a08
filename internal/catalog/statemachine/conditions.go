package statemachine

import (
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

// checkConditions tests conditions against the selected version. It reads nothing if there are none.
func (k *keyContext) checkConditions(selector catalog.Selector, conditions *catalog.Conditions) error {
	if conditions.IsEmpty() {
		return nil
	}
	version, err := k.findVersion(selector)
	switch {
	case err != nil:
		return err
	case conditions.IfMatch != "" && (version == nil || selector.IsLatest() && version.value.IsMarker()):
		return catalog.ErrNoSuchKey
	case version == nil && *conditions == catalog.Conditions{IfNoneMatch: conditions.IfNoneMatch}:
		return nil
	case version == nil:
		return fmt.Errorf("%w: the version does not exist", catalog.ErrPreconditionFailed)
	}
	if name := findViolation(conditions, version); name != "" {
		return fmt.Errorf("%w: %s", catalog.ErrPreconditionFailed, name)
	}
	return k.checkHistoryConditions(version, conditions)
}

// findViolation names a condition on the version itself that does not hold, if any.
func findViolation(c *catalog.Conditions, version *mergedRecord) string {
	summary, isMarker := version.value.DecodeSummary(), version.value.IsMarker()
	etag := string(summary.AppendETag(nil))
	switch {
	case c.IfMatch != "" && !catalog.MatchesETag(c.IfMatch, etag):
		return "If-Match"
	case c.IfNoneMatch != "" && !isMarker && catalog.MatchesETag(c.IfNoneMatch, etag):
		return "If-None-Match"
	case c.IfSize != nil && *c.IfSize != summary.Size:
		return "size"
	case c.IfModTime != nil && *c.IfModTime != summary.ModTime/int64(time.Second):
		return "modification time"
	case !c.IfSequence.IsZero() && c.IfSequence != version.key.Sequence():
		return "sequence"
	case c.IfRevision != nil && *c.IfRevision != version.value.Revision():
		return "revision"
	}
	return ""
}

func (k *keyContext) checkHistoryConditions(version *mergedRecord, conditions *catalog.Conditions) error {
	if conditions.MinNewerCount == 0 && !conditions.IfOnlyVersion {
		return nil
	}
	latest, err := k.requireVersion(catalog.Selector{})
	if err != nil {
		return err
	}
	if err := k.checkNewerCount(latest, version, conditions.MinNewerCount); err != nil || !conditions.IfOnlyVersion {
		return err
	}
	isLatest := latest.key.Sequence() == version.key.Sequence()
	older, err := k.findNewestVersion(record.GetSuccessor(version.key))
	if err == nil && (!isLatest || older != nil) {
		return fmt.Errorf("%w: the key has other versions", catalog.ErrPreconditionFailed)
	}
	return err
}

// findVersionWithNewerCount returns the only version that q can change, if q counts the newer ones. Otherwise it returns zero.
func (q *KeyOperation) findVersionWithNewerCount() record.Sequence {
	var conditions catalog.Conditions
	switch q = q.removeGuard(); q.Op {
	case catalog.OpDeleteVersion:
		if request, err := decodeDelete(q.Header.Payload); err == nil && request.Version.Sequence == request.Conditions.IfSequence {
			conditions = request.Conditions
		}
	case catalog.OpBeginTransition, catalog.OpCommitTransition:
		if request, err := decodeTransition(q.Header.Payload); err == nil && request.Intent.Version == request.Conditions.IfSequence {
			conditions = request.Conditions
		}
	}
	if conditions.MinNewerCount == 0 {
		return record.Sequence{}
	}
	return conditions.IfSequence
}

// checkNewerCount fails unless at least minCount live versions, starting at latest, are newer than version.
func (k *keyContext) checkNewerCount(latest, version *mergedRecord, minCount int) (err error) {
	next := latest
	for count := range minCount {
		if count > 0 {
			if next, err = k.findNewestVersion(record.GetSuccessor(next.key)); err != nil {
				return err
			}
		}
		if next == nil || next.key.Sequence() == version.key.Sequence() {
			return fmt.Errorf("%w: the key has %d newer versions, expected at least %d", catalog.ErrPreconditionFailed,
				count, minCount)
		}
	}
	return nil
}
