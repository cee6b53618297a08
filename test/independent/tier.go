package main

import (
	"context"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

const (
	tieredPrefix = "0001"
	remoteBucket = "cold"
)

// formatTransitionRules transitions every version under prefix at the next scan. That must change no reply that the checks read.
func formatTransitionRules(prefix string) string {
	return `<LifecycleConfiguration><Rule><ID>cold</ID><Status>Enabled</Status><Filter><Prefix>` + prefix + `</Prefix></Filter>
<Transition><Days>0</Days><StorageClass>COLD</StorageClass></Transition>
<NoncurrentVersionTransition><NoncurrentDays>0</NoncurrentDays><StorageClass>COLD</StorageClass></NoncurrentVersionTransition>
</Rule></LifecycleConfiguration>`
}

// listWorkloadRules returns the lifecycle rules of the workload's buckets, by name.
func listWorkloadRules() map[string]string {
	rules := map[string]string{expiringBucket: expirationRules}
	for _, bucket := range buckets {
		rules[bucket.name] = formatTransitionRules(tieredPrefix)
	}
	return rules
}

func (c *client) connectToTier(endpoint string) *client {
	return newClient([]string{endpoint}, c.credentials.AccessKeyID, c.credentials.SecretAccessKey, nil)
}

// configureTier adds the store at endpoint as a tier, and gives buckets their lifecycle rules.
// The CLI reads the tier's credentials from POOLSTORE_TIER_ACCESS_KEY and POOLSTORE_TIER_SECRET_KEY.
func (o operator) configureTier(endpoint string, rules map[string]string) error {
	if err := o.client.connectToTier(endpoint).configureBucket(remoteBucket, versioningOff); err != nil {
		return err
	}
	if err := o.requireCommands("tier add COLD --bucket " + remoteBucket + " --url " + endpoint); err != nil {
		return err
	}
	for bucket, document := range rules {
		if _, err := o.client.requireSuccess(buildVersionRequest(http.MethodPut, bucket, "", "lifecycle", document)); err != nil {
			return err
		}
	}
	return nil
}

// tierImports transitions about a quarter of the imported versions, and returns when the listings show that.
func (o operator) tierImports(endpoint string) error {
	const prefix, timeout = "1", time.Minute
	rules := map[string]string{}
	for bucket := range importBuckets {
		rules[bucket] = formatTransitionRules(prefix)
	}
	if err := o.configureTier(endpoint, rules); err != nil {
		return err
	}
	isLocal := func(v listedVersion) bool { return v.Size > 0 && v.StorageClass != "COLD" }
	return forEachImport(func(bucket string) error {
		for startTime := time.Now(); time.Since(startTime) < timeout; time.Sleep(time.Second) {
			if versions, err := o.client.listVersions(bucket, prefix, 1000); err != nil || !slices.ContainsFunc(versions, isLocal) {
				return err
			}
		}
		return fmt.Errorf("bucket %s has local versions under %q after %s", bucket, prefix, timeout)
	})
}

// requestScans starts a lifecycle scan periodically, so that transitions overlap moves and faults.
func (s scenario) requestScans(ctx context.Context) {
	for limiter := rate.NewLimiter(rate.Every(7*time.Second), 1); limiter.Wait(ctx) == nil; {
		s.runCommand("lifecycle scan")
	}
}

// restoreVersions asks for local copies of random versions under tieredPrefix, until ctx ends.
func (w *workload) restoreVersions(ctx context.Context) {
	keys := slices.DeleteFunc(slices.Clone(w.keys), func(key *keyState) bool { return !strings.Contains(key.prefix, "/"+tieredPrefix) })
	for limiter := rate.NewLimiter(5, 1); len(keys) > 0 && limiter.Wait(ctx) == nil; {
		if o := w.buildOperation(chooseOne(keys...), kindRestore, w.client.chooseEndpoint()); o.VersionID != nullID {
			w.client.executeOperation(o)
		}
	}
}

// isRestoredBriefly reports whether every restore of the version asks for one day. The others outlast the run.
func isRestoredBriefly(versionID string) bool { return crc32.ChecksumIEEE([]byte(versionID))%2 == 0 }

// checkRestores requires that the audit finds a local copy of a version after an accepted long restore, and none after a brief one.
func checkRestores(operations []*operation) (found violations) {
	isAccepted := map[string]bool{}
	for _, o := range operations {
		if o.Kind == kindRestore && o.isSuccess() {
			isAccepted[o.VersionID] = true
		}
		if o.Kind == kindGet && o.IsAudit && !o.IsReplica && o.isSuccess() && isAccepted[o.VersionID] && o.IsRestored == isRestoredBriefly(o.VersionID) {
			found.addf("restore", o.Key, "after a restore (brief: %t): %s", isRestoredBriefly(o.VersionID), o)
		}
	}
	return found
}
