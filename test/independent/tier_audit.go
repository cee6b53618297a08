package main

import (
	"errors"
	"fmt"
	"time"
)

const (
	// The object of an interrupted transition may stay for 30 s plus 16 s per MiB.
	// So only bodies below maxAuditedSize, which are never multipart, must match within tierAuditTimeout.
	maxAuditedSize   = 1 << 20
	tierAuditTimeout = time.Minute
)

// runTierAudit requires that, some time after the last write, the tier has exactly one object for each tiered version.
func runTierAudit(o options, c *client) error {
	if o.tierEndpoint == "" {
		return errors.New("--tier is required")
	}
	remote := c.connectToTier(o.tierEndpoint)
	for startTime := time.Now(); ; time.Sleep(2 * time.Second) {
		var tiered []listedVersion
		for _, bucket := range buckets {
			versions, err := c.listVersions(bucket.name, tieredPrefix, 1000)
			if err != nil {
				return err
			}
			for _, v := range versions {
				if v.StorageClass == "COLD" {
					v.Key = bucket.name + "/" + v.Key
					tiered = append(tiered, v)
				}
			}
		}
		objects, err := remote.listVersions(remoteBucket, "", 1000)
		if err != nil {
			return err
		}
		if len(tiered) == 0 {
			return fmt.Errorf("no version under the prefix %s is tiered", tieredPrefix)
		}
		if found := compareRemoteObjects(tiered, objects); len(found) == 0 || time.Since(startTime) > tierAuditTimeout {
			printTable("Tier", map[string]int64{"tiered versions": int64(len(tiered)), "remote objects": int64(len(objects))})
			return reportViolations(found)
		}
	}
}

// compareRemoteObjects pairs versions with objects by ETag, because an object's name is random.
func compareRemoteObjects(tiered, objects []listedVersion) (found violations) {
	reportUnpaired := func(rule string, versions, counterparts []listedVersion) {
		unpairedCounts := map[string]int{}
		for _, v := range counterparts {
			unpairedCounts[v.ETag]++
		}
		for _, v := range versions {
			if unpairedCounts[v.ETag]--; unpairedCounts[v.ETag] < 0 && v.Size < maxAuditedSize {
				found.addf(rule, v.Key, "version %s with ETag %s and %d bytes, written at %s", v.VersionID, v.ETag, v.Size, v.LastModified)
			}
		}
	}
	reportUnpaired("missing-remote-object", tiered, objects)
	reportUnpaired("leaked-remote-object", objects, tiered)
	return found
}
