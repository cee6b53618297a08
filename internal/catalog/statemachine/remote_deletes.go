package statemachine

import (
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// A pending delete says only that one set has stopped naming a remote object. If that set loses the change, a source's
// record is the version again. So the object stays until no set's record of the version names it.

// newPendingDeleteFields returns the immutable part of a pending delete. It names its version from format version 6 on.
func newPendingDeleteFields(format clustermap.FormatVersion, now int64, version record.Sequence) record.Immutable {
	if format < clustermap.FormatVersion6 {
		return record.Immutable{ModTime: now}
	}
	return record.Immutable{ModTime: now, Origin: version}
}

func evaluateCheckRemoteDelete(k *keyContext, payload []byte) ([]byte, error) {
	task, err := decodeTask(payload)
	if err != nil {
		return nil, err
	}
	verdict, err := k.decideRemoteDelete(&task)
	return []byte{byte(verdict)}, err
}

func (k *keyContext) decideRemoteDelete(task *catalog.Task) (catalog.RemoteDeleteVerdict, error) {
	if stored, err := k.findTask(task); stored == nil {
		return catalog.RemoteDeleteFinished, err
	}
	if isHeld := k.checkNoDeletionHold() != nil; isHeld {
		return catalog.RemoteDeleteDeferred, nil
	}
	if task.Version.IsZero() {
		return catalog.RemoteDeleteAllowed, nil
	}
	key := k.encodeKey(record.KindVersion, task.Version)
	version, err := k.getRecord(key)
	switch {
	case err != nil:
		return catalog.RemoteDeleteDeferred, err
	case version == nil:
	case !version.value.IsIntact():
		return catalog.RemoteDeleteDeferred, nil
	case mayNameObject(version.value, task.Remote):
		return catalog.RemoteDeleteCancelled, nil
	}
	if k.mayBeOnSource(task.Version) {
		page := k.sourceRecords.findPage(key) // getRecord has required it
		for _, entry := range page.entries[page.findEntry(key):page.findEntry(record.GetSuccessor(key))] {
			if mayNameObject(entry.value, task.Remote) {
				return catalog.RemoteDeleteDeferred, nil
			}
		}
	}
	return catalog.RemoteDeleteAllowed, nil
}

// mayNameObject reports whether value is a live record that points to remote, or that cannot be decoded.
func mayNameObject(value record.Value, remote record.Remote) bool {
	if !value.IsLive() {
		return false
	}
	mutable, err := value.DecodeMutable()
	return err != nil || mutable.Remote == remote
}
