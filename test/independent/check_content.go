package main

import "hash/crc32"

// checkContent compares the bodies, headers and ETags in one key's replies with those that were sent.
func checkContent(operations []*operation) (found violations) {
	isAssigned := map[string]bool{"": true, nullID: true}
	for _, o := range operations {
		if !o.isSuccess() {
			continue
		}
		if created, ok := o.getCreatedVersion(); ok && o.Versioning == versioningEnabled {
			if isAssigned[created.ID] {
				found.addf("version-id", o.Key, "missing or reused version ID: %s", o)
			}
			isAssigned[created.ID] = true
		}
		if o.isUpload() && o.Received.ETag != o.Sent.ETag {
			found.addf("etag", o.Key, "%s", o)
		}
		if (o.Kind == kindGet || o.Kind == kindHead) && o.Headers != formatHeaders(generateHeaders(o.Received.WriteID)) {
			found.addf("metadata", o.Key, "%s", o)
		}
		if o.Kind == kindGet {
			end := o.Offset + o.BodyLength
			if o.Error == "" && end != o.Received.Size || o.BodyCRC != crc32.ChecksumIEEE(generateBody(o.Received.WriteID, end)[o.Offset:]) {
				found.addf("body", o.Key, "%s", o)
			}
		}
	}
	return found
}

// checkTimes requires that all replies agree on each version's modification time.
func checkTimes(operations []*operation) (found violations) {
	type identity struct{ id, etag, unit string }
	nullWriteCounts := map[string]int{} // by ETag, which is all that distinguishes listed null versions
	for _, o := range operations {
		if created, ok := o.getCreatedVersion(); ok && o.mayHaveApplied() && created.ID == nullID {
			nullWriteCounts[created.ETag]++
		}
	}
	times := map[identity]int64{}
	observeTime := func(o *operation, v version, unit string, modifiedTime int64) {
		if v.ID == nullID && nullWriteCounts[v.ETag] > 1 {
			return
		}
		if previous, ok := times[identity{v.ID, v.ETag, unit}]; ok && previous != modifiedTime {
			found.addf("modification-time", o.Key, "version %s has the times %d and %d %s", v.ID, previous, modifiedTime, unit)
		}
		times[identity{v.ID, v.ETag, unit}] = modifiedTime
	}
	for _, o := range operations {
		if o.isSuccess() && (o.Kind == kindGet || o.Kind == kindHead) {
			observeTime(o, o.Received, "s", o.ModifiedTime)
		}
		if o.Kind == kindListVersions {
			for _, listed := range o.Entries {
				observeTime(o, listed.version, "ms", listed.ModifiedTime)
				observeTime(o, listed.version, "s", listed.ModifiedTime/1000)
			}
		}
	}
	return found
}
