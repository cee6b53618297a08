package main

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const searchTimeout = 30 * time.Second

// versionList is the sequential model of one S3 key: its versions, newest first. It is immutable.
// A version whose write got no reply has an empty ID until a read reveals it.
type versionList []version

// checkLinearizability searches for one order of a key's operations that respects real time and
// explains every reply. A write with an unknown outcome may apply at any later time, or never.
// Version listings take part unless a write overlapped them; checkListings covers those.
//
// nextBaseline is the listing after a disaster that follows the operations, or nil.
func checkLinearizability(operations []*operation, nextBaseline *operation) (found violations) {
	var calls []porcupine.Operation
	var finalListing *operation
	for _, o := range operations {
		if o.Kind == kindListVersions && o.IsAudit {
			finalListing = o
		}
		if o.Kind != kindListVersions || !slices.ContainsFunc(operations, func(write *operation) bool { return write.isWriteDuring(o) }) {
			calls = append(calls, porcupine.Operation{Input: o, Call: o.Start, Return: o.getDeadline()})
		}
	}
	model := porcupine.Model{
		Init: func() any { return versionList(nil) },
		Step: func(state, input, _ any) (bool, any) {
			o := input.(*operation)
			next, ok := state.(versionList).applyOperation(o)
			if ok && o.isWrite() && (finalListing != nil && !next.canLeadTo(finalListing.Entries) || nextBaseline != nil && !next.hasOrderOf(nextBaseline.Entries)) {
				return o.isUnknown(), state // an unknown write that does not fit here counts as never applied
			}
			return ok, next
		},
		Equal: func(a, b any) bool { return slices.Equal(a.(versionList), b.(versionList)) },
	}
	// Without a final listing, nothing prunes the writes with unknown outcomes. Most were never applied, and that search is short.
	if nextBaseline != nil && porcupine.CheckOperationsTimeout(model, slices.DeleteFunc(slices.Clone(calls), func(call porcupine.Operation) bool {
		return call.Input.(*operation).isUnknown()
	}), searchTimeout) == porcupine.Ok {
		return nil
	}
	switch porcupine.CheckOperationsTimeout(model, calls, searchTimeout) {
	case porcupine.Illegal:
		found.addf("not-linearizable", operations[0].Key, "no order of the %d operations explains the replies", len(calls))
	case porcupine.Unknown:
		found.addf("search-timeout", operations[0].Key, "the search over %d operations exceeded %s", len(calls), searchTimeout)
	}
	return found
}

// canLeadTo reports whether the versions of l that survive are the oldest entries of the final listing.
// It only prunes the search, which would otherwise learn the order of concurrent writes at the very end.
// A version without an ID survives, because the workload deletes only acknowledged IDs.
func (l versionList) canLeadTo(final []entry) bool {
	index := len(final) - 1
	for _, v := range slices.Backward(l) {
		if index >= 0 && final[index].ID == nullID {
			index--
		}
		switch {
		case v.ID == nullID:
		case index >= 0 && v.matchesListed(final[index].version):
			index--
		case v.ID == "" || slices.ContainsFunc(final, func(e entry) bool { return e.ID == v.ID }):
			return false
		}
	}
	return true
}

// hasOrderOf reports whether the versions that are both in l and in entries have the same order. Like canLeadTo, it only prunes the search.
func (l versionList) hasOrderOf(entries []entry) bool {
	newerIndex := -1
	for _, v := range l {
		if index := slices.IndexFunc(entries, func(e entry) bool { return e.ID == v.ID }); index >= 0 && v.ID != nullID {
			if index < newerIndex {
				return false
			}
			newerIndex = index
		}
	}
	return true
}

// applyOperation returns the list after o, and whether o's reply is correct for l.
func (l versionList) applyOperation(o *operation) (versionList, bool) {
	switch o.Kind {
	case kindPut, kindMultipart, kindCopy, kindDelete, kindDeleteVersion:
		return l.applyWrite(o)
	case kindRestore:
		return l, (o.Status != http.StatusNotFound) == slices.ContainsFunc(l, func(v version) bool { return v.ID == o.VersionID })
	case kindCopySource:
		return l, o.isSuccess() == slices.ContainsFunc(l, func(v version) bool { return v.ID == o.VersionID })
	case kindListVersions:
		return l.applyListing(o.Entries)
	case kindListLatest:
		if !l.hasObject() {
			return l, len(o.Entries) == 0
		}
		return l, len(o.Entries) == 1 && o.Entries[0].ETag == l[0].ETag && o.Entries[0].Size == l[0].Size
	default:
		return l.applyVersionAccess(o)
	}
}

func (l versionList) hasObject() bool { return len(l) > 0 && !l[0].IsMarker }

func (l versionList) replaceVersion(index int, v version) versionList {
	if l[index] == v {
		return l
	}
	next := slices.Clone(l)
	next[index] = v
	return next
}

func (l versionList) applyWrite(o *operation) (versionList, bool) {
	switch {
	case o.IfMatch != "" && !l.hasObject():
		return l, o.isUnknown() || o.Status == http.StatusNotFound
	case o.IfMatch != "" && l[0].ETag != o.IfMatch, o.IfNoneMatch && l.hasObject():
		return l, o.isUnknown() || o.Status == http.StatusPreconditionFailed
	case slices.ContainsFunc(l, func(v version) bool { return v.isLocked() && o.removesVersion(v.ID) }):
		return l, o.isUnknown() || o.Status == http.StatusForbidden
	}
	next := make(versionList, 0, len(l)+1)
	if created, ok := o.getCreatedVersion(); ok {
		next = append(next, created)
	}
	for _, v := range l {
		if !o.removesVersion(v.ID) {
			next = append(next, v)
		}
	}
	return next, o.mayHaveApplied() && (!o.isSuccess() || l.matchesDeleteReply(o))
}

// matchesDeleteReply reports whether the reply to o, if it is a delete, says correctly that it has added or removed a marker.
func (l versionList) matchesDeleteReply(o *operation) bool {
	switch o.Kind {
	case kindDelete:
		return o.Received.IsMarker == (o.Versioning != versioningOff)
	case kindDeleteVersion:
		removesMarker := slices.ContainsFunc(l, func(v version) bool { return v.ID == o.VersionID && v.IsMarker })
		return o.Received.IsMarker == removesMarker && o.Received.ID == o.VersionID
	default:
		return true
	}
}

func (l versionList) applyListing(entries []entry) (versionList, bool) {
	if len(entries) != len(l) {
		return l, false
	}
	for index, listed := range entries {
		v := l[index]
		if !v.matchesListed(listed.version) || listed.IsLatest != (index == 0) {
			return l, false
		}
		v.ID = listed.ID
		l = l.replaceVersion(index, v)
	}
	return l, true
}

// applyVersionAccess applies a read or an update of the latest version or of o.VersionID.
func (l versionList) applyVersionAccess(o *operation) (versionList, bool) {
	index := slices.IndexFunc(l, func(v version) bool { return o.VersionID == "" || v.ID == o.VersionID })
	if index < 0 {
		return l, o.isUnknown() || o.Status == http.StatusNotFound && !o.Received.IsMarker
	}
	v := l[index]
	isTagging := o.Kind == kindPutTag || o.Kind == kindGetTag
	switch {
	case v.IsMarker && (isTagging || o.isUpdate()):
		return l, !o.isSuccess()
	case v.IsMarker && o.VersionID != "":
		return l, o.Status == http.StatusMethodNotAllowed
	case isTagging && o.isSuccess() && v.ID != "" && v.ID != cmp.Or(o.Received.ID, nullID):
		return l, false
	case o.Kind == kindPutTag:
		v.Tag = o.Sent.Tag
		return l.replaceVersion(index, v), o.mayHaveApplied()
	case o.Kind == kindPutHold:
		v.HasHold = o.Sent.HasHold
		return l.replaceVersion(index, v), o.mayHaveApplied()
	case o.Kind == kindPutRetention:
		v.HasRetention = true
		return l.replaceVersion(index, v), o.mayHaveApplied()
	case o.Kind == kindGetTag:
		return l, o.isSuccess() && o.Received.Tag == v.Tag
	}
	isCorrect := o.isSuccess() != v.IsMarker && v.matchesListed(o.Received) && v.WriteID == o.Received.WriteID &&
		v.HasHold == o.Received.HasHold && v.HasRetention == o.Received.HasRetention &&
		(o.Kind == kindHead || o.HasTag == (v.Tag != ""))
	v.ID = o.Received.ID
	return l.replaceVersion(index, v), isCorrect
}
