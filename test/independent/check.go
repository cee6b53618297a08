package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
)

// violation is a part of the history that contradicts a guarantee.
type violation struct {
	rule   string
	key    string // empty for a command
	detail string
}

type violations []violation

func (v *violations) addf(rule, key, format string, arguments ...any) {
	*v = append(*v, violation{rule, key, fmt.Sprintf(format, arguments...)})
}

func (o *operation) String() string {
	text, err := json.Marshal(o)
	if err != nil {
		return err.Error()
	}
	return string(text)
}

// checkHistory applies every check.
func checkHistory(h *history, requiredFaults []string) violations {
	h.excuseOperations()
	return slices.Concat(checkCommands(h), checkAudit(h.operations), checkOperations(h.operations, h.disasters...), checkAvailability(h),
		checkCoverage(h, requiredFaults), checkAccess(h.operations), checkExits(h.marks), checkNotifications(h))
}

// checkOperations applies every check of single replies and of one key's history.
func checkOperations(operations []*operation, disasters ...*disaster) violations {
	found := checkStatuses(operations)
	var mutex sync.Mutex
	var workers sync.WaitGroup
	keyHistories := make(chan []*operation)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for keyHistory := range keyHistories {
				keyViolations := slices.Concat(checkContent(keyHistory), checkTimes(keyHistory), checkAcrossDisasters(keyHistory, disasters))
				mutex.Lock()
				found = append(found, keyViolations...)
				mutex.Unlock()
			}
		})
	}
	for _, keyHistory := range groupByKey(operations) {
		if len(keyHistory) > 0 {
			keyHistories <- keyHistory
		}
	}
	close(keyHistories)
	workers.Wait()
	return found
}

// checkVersionLists checks a history that begins with an empty key, and in which no change may be lost.
func checkVersionLists(operations []*operation, nextBaseline *operation) violations {
	switch {
	case len(operations) == 0:
		return nil
	case isExpiringKey(operations[0].Key):
		return checkExpiration(operations)
	case hasLongHistory(operations[0].Key):
		return checkLongHistory(operations)
	default:
		return slices.Concat(checkListings(operations), checkLinearizability(operations, nextBaseline), checkRestores(operations))
	}
}

// groupByKey returns each key's operations, without failed reads. A listing becomes one
// operation for each key under its prefix, including the keys that it omitted.
func groupByKey(operations []*operation) map[string][]*operation {
	byKey := map[string][]*operation{}
	for _, o := range operations {
		for _, listed := range o.Entries {
			if _, ok := byKey[listed.Key]; !ok {
				byKey[listed.Key] = nil
			}
		}
		if !o.isListing() && o.Kind != kindUploadStep && !o.isProbe() && (!o.isUnknown() || o.mayHaveApplied()) {
			byKey[o.Key] = append(byKey[o.Key], o)
		}
	}
	keys := slices.Sorted(maps.Keys(byKey))
	for _, o := range operations {
		if !o.isListing() || !o.isSuccess() {
			continue
		}
		entriesByKey := map[string][]entry{}
		for _, listed := range o.Entries {
			entriesByKey[listed.Key] = append(entriesByKey[listed.Key], listed)
		}
		for index, _ := slices.BinarySearch(keys, o.Key); index < len(keys) && strings.HasPrefix(keys[index], o.Key); index++ {
			projection := *o
			projection.Key, projection.Entries = keys[index], entriesByKey[keys[index]]
			byKey[projection.Key] = append(byKey[projection.Key], &projection)
		}
	}
	return byKey
}

// checkStatuses rejects replies that no state of the key justifies, such as NoSuchBucket or AccessDenied.
func checkStatuses(operations []*operation) (found violations) {
	expectedCodes := map[int][]string{ // a reply to HEAD has no code
		http.StatusNotFound:           {"", "NoSuchKey", "NoSuchVersion"},
		http.StatusMethodNotAllowed:   {"", "MethodNotAllowed"},
		http.StatusPreconditionFailed: {"PreconditionFailed"},
	}
	for _, o := range operations {
		isValid := o.isUnknown() || o.isSuccess() && (o.Error == "" || o.Kind == kindGet) || slices.Contains(expectedCodes[o.Status], o.Error)
		isValid = isValid || o.isProbe() || o.Kind == kindDeleteVersion && o.Error == "AccessDenied" || // the model decides
			o.Kind == kindRestore && (o.Error == "InvalidObjectState" || o.Error == "RestoreAlreadyInProgress")
		if !isValid {
			found.addf("unexpected-status", o.Key, "%s", o)
		}
		for index, listed := range o.Entries {
			if !strings.HasPrefix(listed.Key, o.Key) || index > 0 && listed.Key < o.Entries[index-1].Key {
				found.addf("key-order", listed.Key, "the listing of %s at %d has this key at index %d", o.Key, o.Start, index)
			}
		}
	}
	return found
}

// checkAudit requires that, after the last write, every bucket was listed and every listed body was read.
func checkAudit(operations []*operation) (found violations) {
	var lastWriteTime int64
	listings := map[string]*operation{}
	isRead, bucketNames := map[[2]string]bool{}, listBucketNames()
	if slices.ContainsFunc(operations, func(o *operation) bool { return hasLongHistory(o.Key) }) {
		bucketNames = append(bucketNames, historiesBucket)
	}
	for _, o := range operations {
		switch {
		case o.isWrite():
			lastWriteTime = max(lastWriteTime, o.End)
		case !o.IsAudit:
		case !o.isSuccess() || o.Error != "":
			found.addf("audit-failed", o.Key, "%s", o)
		case o.IsReplica:
		case o.Kind == kindListVersions:
			listings[o.Key] = o
		case o.Kind == kindGet || o.Kind == kindHead: // A HEAD follows only a failed GET.
			isRead[[2]string{o.Key, o.VersionID}] = true
		}
	}
	for _, bucket := range bucketNames {
		listing := listings[bucket+"/"]
		if listing == nil || listing.Start < lastWriteTime {
			found.addf("audit-missing", "", "bucket %s was not listed after the last write", bucket)
			continue
		}
		for _, listed := range listing.Entries {
			if !listed.IsMarker && !isRead[[2]string{listed.Key, listed.ID}] {
				found.addf("unreadable-version", listed.Key, "the audit listed version %s and did not read it", listed.ID)
			}
		}
	}
	return found
}
