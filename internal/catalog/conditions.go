package catalog

import (
	"fmt"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

func (s Selector) appendTo(dst []byte) []byte {
	return record.AppendSequence(codec.AppendBool(dst, s.Null), s.Sequence)
}

func readSelector(r *codec.Reader) Selector { return Selector{r.Bool(), record.ReadSequence(r)} }

func (c *Conditions) isEmpty() bool { return *c == Conditions{} }

func (c *Conditions) appendTo(dst []byte) []byte {
	if dst = codec.AppendBool(dst, !c.isEmpty()); c.isEmpty() {
		return dst
	}
	dst = codec.AppendString(codec.AppendString(dst, c.IfMatch), c.IfNoneMatch)
	dst = appendOptional(appendOptional(dst, c.IfSize, codec.AppendVarint), c.IfModTime, codec.AppendVarint)
	dst = appendOptional(record.AppendSequence(dst, c.IfSequence), c.IfRevision, record.AppendSequence)
	return codec.AppendBool(codec.AppendUvarint(dst, c.MinNewerCount), c.IfOnlyVersion)
}

func readConditions(r *codec.Reader) (c Conditions) {
	if !r.Bool() {
		return c
	}
	c.IfMatch, c.IfNoneMatch = r.String(), r.String()
	if r.Bool() {
		c.IfSize = new(r.Varint())
	}
	if r.Bool() {
		c.IfModTime = new(r.Varint())
	}
	if c.IfSequence = record.ReadSequence(r); r.Bool() {
		c.IfRevision = new(record.ReadSequence(r))
	}
	c.MinNewerCount, c.IfOnlyVersion = int(r.Size()), r.Bool()
	return c
}

// appendOptional appends whether value is non-nil and, if it is, its encoding.
func appendOptional[T any](dst []byte, value *T, appendValue func([]byte, T) []byte) []byte {
	if dst = codec.AppendBool(dst, value != nil); value == nil {
		return dst
	}
	return appendValue(dst, *value)
}

// checkConditions tests conditions against the selected version. It reads nothing if there are none.
func (k *keyContext) checkConditions(selector Selector, conditions *Conditions) error {
	if conditions.isEmpty() {
		return nil
	}
	version, err := k.findVersion(selector)
	switch {
	case err != nil:
		return err
	case conditions.IfMatch != "" && (version == nil || selector.IsLatest() && version.value.IsMarker()):
		return ErrNoSuchKey
	case version == nil && *conditions == Conditions{IfNoneMatch: conditions.IfNoneMatch}:
		return nil
	case version == nil:
		return fmt.Errorf("%w: the version does not exist", ErrPreconditionFailed)
	}
	if name := conditions.findViolation(version); name != "" {
		return fmt.Errorf("%w: %s", ErrPreconditionFailed, name)
	}
	return k.checkHistoryConditions(version, conditions)
}

// findViolation names a condition on the version itself that does not hold, if any.
func (c *Conditions) findViolation(version *mergedRecord) string {
	summary, isMarker := version.value.DecodeSummary(), version.value.IsMarker()
	etag := string(record.AppendETag(nil, summary.MD5, summary.PartCount))
	switch {
	case c.IfMatch != "" && !matchesETag(c.IfMatch, etag):
		return "If-Match"
	case c.IfNoneMatch != "" && !isMarker && matchesETag(c.IfNoneMatch, etag):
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

func (k *keyContext) checkHistoryConditions(version *mergedRecord, conditions *Conditions) error {
	if conditions.MinNewerCount == 0 && !conditions.IfOnlyVersion {
		return nil
	}
	latest, err := k.requireVersion(Selector{})
	if err != nil {
		return err
	}
	if err := k.checkNewerCount(latest, version, conditions.MinNewerCount); err != nil || !conditions.IfOnlyVersion {
		return err
	}
	isLatest := latest.key.Sequence() == version.key.Sequence()
	older, err := k.findNewestVersion(getSuccessor(version.key))
	if err == nil && (!isLatest || older != nil) {
		return fmt.Errorf("%w: the key has other versions", ErrPreconditionFailed)
	}
	return err
}

// checkNewerCount fails unless at least minCount live versions, starting at latest, are newer than version.
func (k *keyContext) checkNewerCount(latest, version *mergedRecord, minCount int) (err error) {
	next := latest
	for count := range minCount {
		if count > 0 {
			if next, err = k.findNewestVersion(getSuccessor(next.key)); err != nil {
				return err
			}
		}
		if next == nil || next.key.Sequence() == version.key.Sequence() {
			return fmt.Errorf("%w: the key has %d newer versions, expected at least %d", ErrPreconditionFailed, count, minCount)
		}
	}
	return nil
}

// matchesETag reports whether a header's list of entity tags matches etag.
func matchesETag(list, etag string) bool {
	for candidate := range strings.SplitSeq(list, ",") {
		if candidate = strings.Trim(candidate, " \t\""); candidate == "*" || candidate == etag {
			return true
		}
	}
	return false
}
