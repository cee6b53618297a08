package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

const (
	expiringBucket   = "expiring"
	noncurrentPrefix = expiringBucket + "/noncurrent/"
	currentPrefix    = expiringBucket + "/current/"
	keptCount        = 3 // the current version and NewerNoncurrentVersions
	expiringTag      = "expire"
	// lifecycleDay is POOLSTORE_LIFECYCLE_DAY in node.sh. An action is due after at most two, because days are rounded up.
	lifecycleDay = 5 * time.Second
)

const expirationRules = `<LifecycleConfiguration>
<Rule><ID>noncurrent</ID><Status>Enabled</Status><Filter><Prefix>noncurrent/</Prefix></Filter>
<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays><NewerNoncurrentVersions>2</NewerNoncurrentVersions></NoncurrentVersionExpiration></Rule>
<Rule><ID>current</ID><Status>Enabled</Status><Filter><And><Prefix>current/</Prefix><Tag><Key>tag</Key><Value>expire</Value></Tag></And></Filter>
<Expiration><Days>1</Days></Expiration></Rule>
</LifecycleConfiguration>`

// writeExpiringKeys sends one request at a time to the keys of one writer, so each key's order of writes is known.
// A key is abandoned after an unknown outcome. A key under currentPrefix is written once.
func (w *workload) writeExpiringKeys(ctx context.Context, writerIndex int) {
	const requestsPerSecond, keyCount = 10, 40
	var generations [keyCount]int
	for limiter := rate.NewLimiter(requestsPerSecond, 1); limiter.Wait(ctx) == nil; {
		index, writeID := rand.IntN(keyCount), w.lastWriteID.Add(1)
		o := &operation{
			Kind: kindPut, Endpoint: w.client.chooseEndpoint(), Key: fmt.Sprintf("%s%d/%d/%d/key", noncurrentPrefix, writerIndex, index, generations[index]),
			Versioning: versioningEnabled, Sent: version{WriteID: writeID, Size: 100, HasHold: rand.IntN(10) == 0, HasRetention: rand.IntN(10) == 0},
		}
		switch rand.IntN(5) {
		case 0:
			w.client.executeListing(&operation{Kind: kindListVersions, Endpoint: o.Endpoint, Key: o.Key}, 1000)
		case 1:
			o.Key, o.Sent.Tag = fmt.Sprintf("%s%d/key", currentPrefix, writeID), chooseOne(expiringTag, "keep")
			w.client.executeOperation(o)
		default:
			if w.client.executeOperation(o); o.isUnknown() && !o.IsUnsent {
				generations[index]++
			}
		}
	}
}

// finishExpiration returns when every expiration is due and a scan has had time to apply it.
func (s scenario) finishExpiration() error {
	time.Sleep(2 * lifecycleDay)
	err := s.requireCommands("lifecycle scan")
	time.Sleep(lifecycleDay)
	return err
}

// checkExpiration checks the listings of one key of expiringBucket. No version may be missing unless a rule
// allows that. At the audit, every version that a rule expires must be gone, or be behind exactly one marker.
func checkExpiration(operations []*operation) (found violations) {
	writes := slices.DeleteFunc(slices.Clone(operations), func(o *operation) bool { return !o.mayHaveApplied() })
	slices.SortFunc(writes, compareStartTimes)
	for _, o := range operations {
		if o.Kind != kindListVersions {
			continue
		}
		unexplained := map[int]entry{}
		maps.Insert(unexplained, slices.All(o.Entries))
		olderIndex := len(o.Entries)
		for index, write := range writes {
			created, _ := write.getCreatedVersion()
			listedIndex := slices.IndexFunc(o.Entries, func(e entry) bool { return created.matchesListed(e.version) })
			sentCount, acknowledgedCount := countNewerWrites(writes[index+1:], o)
			switch {
			case listedIndex < 0 && write.getDeadline() < o.Start && (created.isLocked() || sentCount < keptCount):
				found.addf("expired-too-much", o.Key, "the listing at %d lacks %+v, which has %d newer versions", o.Start, created, sentCount)
			case listedIndex >= 0 && o.IsAudit && !created.isLocked() && acknowledgedCount >= keptCount:
				found.addf("not-expired", o.Key, "the audit lists %+v, which has %d newer versions", created, acknowledgedCount)
			case listedIndex > olderIndex:
				found.addf("version-order", o.Key, "the listing at %d has %s below an older version", o.Start, created.ID)
			}
			if listedIndex >= 0 {
				olderIndex = listedIndex
				delete(unexplained, listedIndex)
			}
			if listedIndex < 0 || created.Tag != expiringTag {
				continue
			}
			if listedIndex == 1 && o.Entries[0].IsMarker {
				delete(unexplained, 0)
			} else if o.IsAudit {
				found.addf("not-expired", o.Key, "the audit lists %+v at index %d, not behind one marker", created, listedIndex)
			}
		}
		for _, listed := range unexplained {
			found.addf("unexpected-version", o.Key, "the listing at %d has %+v, which no client and no rule explains", o.Start, listed.version)
		}
	}
	return found
}

// countNewerWrites counts the writes that were sent before the listing ended, and those acknowledged before it began.
func countNewerWrites(writes []*operation, listing *operation) (sentCount, acknowledgedCount int) {
	for _, write := range writes {
		if write.Start <= listing.End {
			sentCount++
		}
		if write.getDeadline() < listing.Start {
			acknowledgedCount++
		}
	}
	return sentCount, acknowledgedCount
}

func isExpiringKey(key string) bool { return strings.HasPrefix(key, expiringBucket+"/") }
