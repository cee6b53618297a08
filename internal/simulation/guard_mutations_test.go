package simulation

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// guardGroup lists checks in one package that guard a removal or a decoding, and the tests that must fail without each.
// If those are in another package, tests starts with its directory and a space.
type guardGroup struct {
	directory, tests string
	guards           [][2]string // the source text of a check, and what disables it
}

func listGuardGroups() []guardGroup {
	const sourceReadTests = "catalog/catalogserver DoesNotMiss|Follower|RemovalInItsRange"
	return []guardGroup{
		{"repair", "archive DroppedExtent", [][2]string{{"set.WaitUntilArchived(ctx)", "ctx.Err()"}}},
		{"lifecycle", "archive RemoteObjectStays", [][2]string{{"s.set.WaitUntilArchived(ctx)", "ctx.Err()"}}},
		{"lifecycle", "HasArchivedItsIntent", [][2]string{
			{"j.set.WaitUntilPositionArchived(ctx, position)", "ctx.Err()"},
			{"j.config.Reports.WaitUntilPositionArchived(ctx, j.owner, position)", "ctx.Err()"},
		}},
		{"migration", "archive RemoteObjectStays", [][2]string{{"set.WaitUntilArchived(ctx)", "ctx.Err()"}}},
		{"catalog/catalogclient", "archive SourceKeepsItsCopies", [][2]string{{"c.WaitUntilArchived(ctx, fence.Target, receipts)", "ctx.Err()"}}},
		{"catalog/catalogserver", "archive SourceStaysListed|RefusesTheReceipts|VotersKeep", [][2]string{
			{"s.WaitUntilArchived(ctx)", "ctx.Err()"},
			{"s.store.GetPositionSkips().IsSkipped(position)", "false"},
			{"if !s.HasArchive() {\n\t\treturn math.MaxUint64", "if s != nil {\n\t\treturn math.MaxUint64"},
		}},
		{"archive", "KnowsLaterSettings|BetterWayOut|RefusesTheReceipts", [][2]string{
			{"j.listAffectedSlots(store))", "nil)"},
			{"!log.IsBehind(archived)", "archived.Index == 0"},
			{"Count: catalogserver.ChooseRestoreSkip()", "Count: min(catalogserver.ChooseRestoreSkip(), 0)"},
		}},
		{"archive", "LateCheckpointOf|UnknownHigherLineage", [][2]string{
			{"highestLineage, err := l.set.GetArchiveLineage()", "highestLineage, err := uint64(0), error(nil)"},
			{"stored.getHighestLineage() > before.lineage", "false"},
		}},
		{"replica", "DoesNotKeepDeposing", [][2]string{{"!l.failedTransfers.isBackingOff(l.now)", "true"}}},
		{"drive", "ACopyHasReplacedIt", [][2]string{{"!bytes.Equal(stored, m.value)", "bytes.Equal(stored, nil)"}}},
		{"archive", "ItsSSDFills", [][2]string{{"cancel(errCatalogFull)", "_ = cancel"}}},
		{"archive", "WithFullSSDs", [][2]string{{"set == nil || !set.HasSpaceForSnapshot()", "set == nil"}}},
		{"catalog/catalogserver", "archive FilledLogSegment", [][2]string{{"<-s.group.SegmentStarted()", "<-ctx.Done()"}}},
		{"extent/internal/packer", "archive SlowStream", [][2]string{{"time.Since(e.stripeTimes[0].time) < MaxStagingAge", "e.length >= 0"}}},
		{"catalog", sourceReadTests, [][2]string{
			{"reached.Compare(receipt) >= 0", "reached.Epoch >= receipt.Epoch"},
			{"reached.Compare(receipt) >= 0", "receipt.Epoch != math.MaxUint32 && reached.Position >= receipt.Position"},
			{"if highest.IsZero() {", "if true {"},
		}},
		{"catalog", "catalog/statemachine Guards", [][2]string{
			{"reached.Position != 0 && ", ""},
			{"added.Sequence.Compare(b[index].Sequence) > 0", "true"},
		}},
		{"catalog/listing", sourceReadTests, [][2]string{
			{"source.round < page.round", "source.round <= page.round"},
			{" || !page.isSealedAt(state.Slots, source.SealEpoch)", ""},
			{"read.Status != catalog.SlotSealed || ", ""},
			{"return call.getCommonPrefix(row.key) != \"\" ||", "return call.getCommonPrefix(row.key) != \"\" || true ||"},
			{"copy(pageUpper[:1], lower)", ""},
		}},
		{"catalog/catalogserver", sourceReadTests, [][2]string{
			{"!q.set.store.HasReachedReceipts(&q.KeyOperation)", "false"},
			{"wait.Sleep(ctx, laggingReplyDelay)", "wait.Sleep(ctx, 0)"},
		}},
		{"catalog/statemachine", sourceReadTests, [][2]string{
			{"state.Epoch < request.sealEpoch", "false"},
			{"state.Status == catalog.SlotSealed && request.sealEpoch", "request.sealEpoch"},
			{"listed.Contains(header.Bucket, header.Key)", "false && listed.Contains(header.Bucket, header.Key)"},
			{" || !isInvisibleToListings(op)", ""},
		}},
		{"catalog/statemachine", "catalog/catalogserver UnreadDelete", [][2]string{
			{" && !k.bucket.ObjectLock.Enabled", ""},
			{" && !k.reader.state.settings.IsAppendOnlyKey(k.AccessKey)", ""},
			{"a.queueRemoteDelete(entry.Key, entry.Value, stored)", ""},
			{"key.Kind() == record.KindVersion && stored.IsLive()", "false"},
			{"a.advancePosition()\n\tmutable, err", "mutable, err"},
		}},
		{"catalog/catalogclient", "catalog/catalogserver UnreadDelete", [][2]string{{"len(deleted) == 0", "true"}}},
		{"catalog/statemachine", "catalog/catalogserver DistinctVersionIDs", [][2]string{{"a.skipPositions(getSetOffset(a.store.set))", "a.skipPositions(1)"}}},
		{"catalog/statemachine", "OffsetOfASet", [][2]string{{" && skip.Count != getSetOffset(s.set)", ""}}},
		{"catalog/statemachine", "GuardsOfLifecycle", [][2]string{
			{"revision != guard.SettingsRevision", "false"},
			{"newer == nil && err == nil", "false && newer == nil"},
		}},
		{"catalog/statemachine", "AbandonmentFence", [][2]string{
			{"slices.Contains(s.AbandonedSets, fence.Target)", "false"},
			{"s.AbandonmentEpoch != 0 && epoch <= s.AbandonmentEpoch", "false"},
			{"state.RetrySources = omitRetrySource(state.RetrySources, set)", ""},
			{"a.state.checkSettingsRevision(command.SettingsRevision); err != nil || command.Epoch", "error(nil); err != nil || command.Epoch"},
			{"if epoch != c.epoch {", "if false {"},
		}},
		{"catalog/statemachine", "NeverMarkedLost", [][2]string{{" || version.stored.HasLocation()", ""}}},
		{"objects", "control AcceptLoss", [][2]string{
			{"return ErrBodyNotLost", "return nil"},
			{"case ProvesDamage(err):", "case ProvesDamage(err) || errors.Is(err, catalog.ErrUnavailable) || errors.Is(err, extent.ErrUnavailable):"},
		}},
		{"control", "ResealsTheSources", [][2]string{{"state.Epoch < epoch {\n\t\t\t\tresets", "false {\nresets"}}},
		{"catalog/statemachine", "control TombstoneIsAbandoned", [][2]string{
			{"if selector.Null {\n\t\tif err := k.deleteOrphaned", "if false {\nif err := k.deleteOrphaned"},
			{"len(orphans) > 0 && ", "false && "},
		}},
		{"catalog/statemachine", "control DeletionHold", [][2]string{{"k.bucket.ObjectLock.Enabled && !version.value.IsMarker()", "false"}}},
		{"catalog/statemachine", "lifecycle DeletionHold", [][2]string{{"held.keyWrite = &write", ""}}},
		{"objects", "lifecycle StaleGateway", [][2]string{{"err == nil && applied > revision", "false"}}},
		{"lifecycle", "Undelete|DeletedDuringAnUpload", [][2]string{
			{"decided.newerVersion = h.oldestSurvivingVersion", ""},
			{"d.bucket != nil && !hasSameRules", "false && !hasSameRules"},
		}},
		{"catalog/catalogserver", "ALaterWrite|NotAppliedYet|QueuedWrites", [][2]string{
			{"m.inFlightCount == 0 && ", ""},
			{" && m.position <= position", ""},
			{" && t.queues[keyHash] == nil", ""},
			{"allKeys: writeMark{position: s.set.store.GetPosition()},", ""},
			{"s.proposeEntry(&t.allKeys, entry, done)", "s.proposeEntry(&writeMark{}, entry, done)"},
			{"s.dropQueuedWrites(catalog.ErrRequestExpired)", ""},
			{"term := s.set.group.GetLeaderTerm()", "term := s.set.group.GetLeaderTerm()\nif s.current != nil && term != 0 { s.current.term = term }"},
			{"statemachine.SetKeyWriteTime(w.entry, s.set.server.config.Now().UnixNano())", "_ = statemachine.SetKeyWriteTime"},
		}},
		{"settings", "node StaleGateway|RotationRefuses", [][2]string{
			{" || s.fenceRevision > revision", ""},
		}},
		{"control", "node RotationRefuses", [][2]string{
			{"a.RequestRefresh() // for MayUsePreviousKey", ""},
		}},
		{"catalog/catalogserver", "GivenAway", [][2]string{
			{"assignment.Owner != s.ID() && assignment.Epoch > s.store", "false && assignment.Epoch > s.store"},
		}},
		{"catalog/catalogserver", "s3api ItsClientsLaterWrite", [][2]string{
			{"t.history.MarkIncomplete(s.set.server.config.Now())", ""},
			{"q.storedChange.Time = changeTime", "q.storedChange.Time, _ = time.Time{}, changeTime"},
		}},
		{"catalog/statemachine", "catalog/catalogserver Retry|Retries", [][2]string{
			{"pending.MaySupersede(c.Attempt)", "false"},
			{"pending.MaySupersede(c.Attempt)", "true"},
			{"[]catalog.RetrySource{source}, state.RetrySources...)", "[]catalog.RetrySource{source})"},
			{"calls.WriteString(catalog.GetCallPrefix(retry.Call))", ""},
			{"if counts.isWithinLimits() {", "if true {"},
			{"err = a.state.checkRetriesCopied(fence)", ""},
			{"if command.IsLast {", "if true {"},
			{"attempt.CheckAge(time.Unix(0, k.now))", "error(nil)"},
			{"a.decodeRetry(value).MayBeForgotten(time.Unix(command.Time, 0))", "true"},
		}},
		{"catalog/statemachine", "Retry|Retries", [][2]string{
			{"len(attempt.listUncheckedSources(k.slotState)) > 0", "false"},
			{"state.Epoch < query.SealEpoch", "false && state.Epoch < query.SealEpoch"},
			{"a.retries[index] = a.state.RetryHorizon", "a.retries[index] = 0"},
			{" && hasRetrySource(state, command.Source)", ""},
		}},
		{"replica", "OverlappedRead", [][2]string{
			{" && g.published.Load().Term == sample.term", ""},
			{"storage.ListCachedEntries(storage.AppliedIndex, l.state.Commit)", "nil"},
		}},
		{"replica", "MajorityRead", [][2]string{
			{"missingCount > 0; pendingCount--", "missingCount > 1; pendingCount--"},
			{"entry.GetType() != raftpb.EntryNormal || g.config.HasConflict == nil {\n\t\treturn true", "entry.GetType() != raftpb.EntryNormal {\nreturn false"},
			{"return l.isRecovered() && l.state.Membership.IsVoter(l.state.ID) && ", "return "},
			{"request.Index < storage.GetEvictedIndex() {", "request.Index = max(request.Index, storage.GetEvictedIndex()); false {"},
		}},
		{"catalog/statemachine", "Guards", [][2]string{
			{"if query.IsForOwner() {", "if false {"},
			{"handoff.FormatVersion > a.formatVersion", "false"},
			{"bounds: bounds, olderBounds: bounds", "bounds: bounds"},
			{"history.olderBounds.AddBound(history.recent[0].ReceiptBound)", "nil"},
			{"a.set(encodeReceiptBoundsKey(), history.bounds.AppendTo(nil))", ""},
			{"!a.state.hasSlot(partition.Slots(), catalog.SlotOwned)", "true"},
			{"return a.state.hasSlot(partition.Slots(), catalog.SlotOwned)", "return false"},
		}},
		{"catalog", "Receipt", [][2]string{
			{"case !source.Value.IsIntact():", "case false:"},
			{"case r.status == receiptCorrupt:", "case false:"},
			{"case r.status != receiptLive:", "case false:"},
			{"case r.digest != record.ComputeDigest(source.Key, source.Value):", "case false:"},
			{"r.locatedBytes != source.Value.StoredSize()", "r.locatedBytes == 0"},
			{"order < 0 || order == 0", "order == 0"},
			{"r.mutableDigest != source.Value.ComputeMutableDigest()", "false"},
			{"case !stored.IsIntact():", "case false:"},
			{"storedDigest != digest", "false"},
			{"fence.Run != 0 && receipt", "receipt"},
			{"!r.needsBody && r.CheckCovers(source) == nil", "r.CheckCovers(source) == nil"},
			{"r.CheckCovers(source) == nil && r.revision", "r.revision"},
			{"receipt.CheckCovers(&entries[i]) == nil", "true"},
		}},
		{
			"catalog/statemachine",
			"Guards|Tombstones",
			[][2]string{
				{"a.state.checkRun(command.fence.Run)", "error(nil)"},
				{"a.state.checkSealed(command.fence)", "error(nil)"},
				{"state.Status == catalog.SlotSealed && state.Epoch == fence", "state.Epoch == fence"},
				{" && state.Epoch == fence.Source.SealEpoch", ""},
				{" || spanDigest != command.spanDigest", ""},
				{"skippedCount > 0 || len(command.keys) > 0", "len(command.keys) > 0"},
				{"skippedCount > 0 || len(command.keys) > 0", "skippedCount > 0"},
				{
					"hasOtherRecords || outcome == catalog.OutcomeKeep",
					"hasOtherRecords || false && outcome == catalog.OutcomeKeep",
				},
				{"s.checkRun(fence.Run)", "nil"},
				{"state.Status == catalog.SlotOwned && state.Epoch >= fence", "state.Epoch >= fence"},
				{" && state.Epoch >= fence.Source.SealEpoch", ""},
				{"slices.Contains(state.Sources, fence.Source)", "true"},
				{"a.state.checkTargetFence(fence, entries)", "a.state.checkTargetFence(fence, nil)"},
				{"view.state.checkTargetFence(fence, entries)", "view.state.checkTargetFence(fence, nil)"},
				{"a.state.checkSegmentFence(&request)", "error(nil)"},
				{"a.checkLocation(a.ranges)", "error(nil)"},
				{"a.checkLocation(segment.Location)", "error(nil)"},
				{"view.state.checkSealed(fence)", "error(nil)"},
				{"err = newNotEmptyError(fence)", "_ = fence"},
				{"a.state.checkOwnedSinceSeal(fence)", "error(nil)"},
				{"a.state.checkSealed(fence)", "error(nil)"},
				{"a.sumSlots(fence.Slots).Records != 0", "false"},
				{"slotCount != command.FailedSlotCount", "false"},
				{"!state.IsAtRest() || ", ""},
				{" || !a.state.Slots.GetState(stored.Slot()).IsAtRest()", ""},
				{"!stored.IsTombstone() || !a.state", "!stored.Exists() || !a.state"},
				{"descriptor.Closed && descriptor.LiveBytes == 0", "descriptor.Closed"},
				{"descriptor.Closed && descriptor.LiveBytes == 0", "descriptor.LiveBytes == 0"},
			},
		},
		{"catalog/statemachine", "lifecycle SkipsDeletedVersions", [][2]string{
			{"record.KindVersion && value.IsTombstone() && value.IsIntact()", "record.KindVersion && value.IsIntact()"},
			{"return b.Compare(a) }); isDeleted", "return a.Compare(b) }); isDeleted"},
		}},
		{"catalog", "migration Archive", [][2]string{
			{"receipts[index].status == receiptLive || ", ""},
			{" || receipts[index].IsTombstone() && !entries[index].Value.IsLive()", ""},
		}},
		{"catalog/statemachine", "PagesOfOneTransfer", [][2]string{
			{"page.payload[:transferIDBytes]):", "nil):"},
			{"case page.Index == 0:\n\t\ta.dropSettingsPages()", "case page.Index == 0:"},
		}},
		{"catalog/statemachine", "BulkWrite", [][2]string{
			{"a.check(a.batch.indexSpan(key, key))", ""},
			{"a.check(a.batch.indexSpan(lower, upper))", ""},
			{"r.check(r.batch.indexSpan(key, key))", ""},
			{"r.check(r.batch.indexSpan(lower, upper))", ""},
			{"b.newUnindexedBatch(), position-1", "b.newUnindexedBatch(), position"},
			{"joined.Apply(b.indexed, nil), joined.Apply(b.unindexed, nil)", "joined.Apply(b.unindexed, nil), joined.Apply(b.indexed, nil)"},
			{"return position < l.forgottenPosition", "return false"},
			{"t.spans.mayHaveWritten(afterPosition, prefix, key)", "false"},
		}},
		{"catalog/statemachine", "Alias", [][2]string{
			{"a.restoreImportedAliases(entries)", ""},
			{"key.Kind() == record.KindAlias && a.state.hasHadLoss()", "false"},
			{"if state.mayLackAliases() {", "if false {"},
			{"== record.KindAlias && s.mayLackAliases()", "== record.KindAlias && false"},
			{"first != nil { // unlike the scan", "first != nil && false { // unlike the scan"},
			{"sequences = append(sequences, entry.key.Sequence())", "_ = entry"},
			{", AbandonmentEpoch: s.AbandonmentEpoch}", "}"},
		}},
		{"catalog/statemachine", "PrefetchedMessage", [][2]string{
			{"key.Kind() == record.KindAlias || key.Kind() == record.KindFence) {", "key.Kind() == record.KindAlias) {"},
			{"(key.Kind() == record.KindAlias || key.Kind() == record.KindFence)", "key.Kind() == record.KindFence"},
		}},
		{"catalog/statemachine", "UnreadRemoval", [][2]string{
			{"a.state.checkRun(u.fence.Run), ", ""},
			{"a.recordSpanChange(bound.Slots, lower, upper)", ""},
			{"a.recordKeyChange(value.Slot(), key)", ""},
			{"a.recordKeyChange(command.Slot, key)", ""},
			{"\ta.invalidateAllScans()\n", ""},
			{"index == 0 || change.slots", "index < 0 || change.slots"},
			{"loadRemovalHistory(r), loadSpanChanges(r)", "loadRemovalHistory(r), nil"},
			{"isRange: !hasOtherRecords && ", "isRange: (!hasOtherRecords || true) && "},
			{" && !view.state.ownsNeighbour(command.fence.Slots)", ""},
			{"u.isRange && a.state.ownsNeighbour(u.fence.Slots)", "false"},
			{"reached.formatVersion < clustermap.FormatVersion5", "false"},
			{" || !a.coversTotals(&u.totals)", ""},
			{" || view.isListedAsUncounted(key, value)", ""},
			{"!catalog.MayRemoveUnread(entry) || ", ""},
			{" && view.getNullSequence(key.Prefix()) == key.Sequence()", ""},
		}},
		{"migration", "Verdict|Damaged|Overlapping|Differing", [][2]string{
			{"case !value.IsIntact():", "case false:"},
			{"location.Size() != value.StoredSize()", "false"},
			{"failure = checkBodyCRC(*body.value, crc)", "_ = crc"},
			{"m.moveFailures[0] = checkBodyCRC(value, crc)", "_ = crc"},
			{"cmp.Or(failure, c.mismatch)", "cmp.Or(failure)"},
			{"failure = newMoveFailure(clustermap.FailureUnreadable, err)", "_ = err"},
			{"if current[i].IsTombstone() {", "if true {"},
			{"if segment.Offset > end {", "if segment.Offset > end+100_000 {"},
		}},
		{"migration", "Verdict|Saved|Copies|Relocated|CopyIndex|IncompleteList|FormatVersion5", [][2]string{
			{"err != nil || crc != request.crcs[index]", "err != nil || crc != crc+0*request.crcs[index]"},
			{"cmp.Or(c.mismatch, failure)", "cmp.Or(failure)"},
			{"body == expected", "body.Range == expected.Range"},
			{"body == expected", "body.Fingerprint == expected.Fingerprint"},
			{"extent.ErrUnrecoverable) || errors.Is(err, extent.ErrDropped)", "extent.ErrUnrecoverable)"},
			{"w.cancel(errCopyDropped)", "_ = errCopyDropped"},
			{"referencedBytes >= descriptor.LiveBytes", "descriptor.LiveBytes >= 0"},
			{"w.hasFormat5 && w.set.CountRecords", "w.set.CountRecords"},
			{" || !w.hasFormat5", ""},
		}},
		{"catalog/statemachine", "migration Saved|Overlapping", [][2]string{
			{"a.dropCopiesOfEndedRun()", ""},
			{"segment.GetEnd()) > segment.Offset", "segment.GetEnd()) > segment.GetEnd()"},
			{"state.Status != catalog.SlotOwned || !slices.Contains(state.Sources, stored.source)", "false && slices.Contains(state.Sources, stored.source)"},
			{"a.state.checkTargetFence(fence, []catalog.WalkEntry{{Value: record.NewTombstone(saved.Slot)}})", "error(nil)"},
			{"a.checkLocation(saved.Location)", "error(nil)"},
			{" || a.get(stored.key) != nil", ""},
			{" || a.state.Run != fence.Run", ""},
		}},
		{"extent/internal/writer", "Verify", [][2]string{{"digest != s.syncedDigests[shard]", "digest != digest+0*s.syncedDigests[shard]"}}},
		{"extent/internal/stripeio", "extent/internal/writer Verify", [][2]string{{"if isAbsent {", "if isAbsent && false {"}}},
		{"catalog/statemachine", "Unknown|NewerFormat", [][2]string{
			{"operation.minFormat > s.GetFormatVersion()", "false"},
			{" || found.minFormat > version", " || false && found.minFormat > version"},
			{" || version > newest", ""},
			{"return nil, undecodableError{err}", "return nil, err"},
			{"err = operation.keyWrite.check(payload)", ""},
			{"err = operation.command.check(payload)", ""},
		}},
		{"control", "CannotApplyExactly|NewerRelease", [][2]string{
			{" || version > newest", ""},
			{"codec.DecodeJSON(body, value)", "func(any) error { return json.Unmarshal(body, value) }(codec.DecodeJSON)"},
		}},
		{"replica", "StoppedReplica|CorruptReplica|AbsentVoters", [][2]string{
			{"p.FindConfirmedLeader(); !hasLeader", "p.FindConfirmedLeader(); false && !hasLeader"},
			{"getNode(id) == s.Node && id != p.Reports[s.Node].ID", "false"},
			{"storedCount < copyCount", "false"},
			{"len(members.Voters) > len(t.nodes)", "true"},
			{"len(c.Stopped)+len(unfenced) > 0", "len(unfenced) > 0"},
			{"len(c.Stopped)+len(unfenced) > 0", "len(c.Stopped) > 0"},
			{"checkFenced(summary, p.Self.Fenced) != nil", "false"},
			{"limit && storage.GetLast().Index > 0", "limit"},
			{"p.StoppedReports = s.pollPeers", "_ = s.pollPeers"},
		}},
		{"replica", "NoSurvivingLog", [][2]string{
			{"c.Absent, c.Failed, c.Unknown", "c.Absent, c.Failed"},
		}},
		{"replica/recovery", "replica StoppedReplica|NoSurvivingLog|BehindAWitness", [][2]string{
			{"summary.Floor.Last.IsBehind(bestStopped)", "false"},
			{"len(c.Unknown) > 0", "false"},
			{"summary.Commit.Advance(r.StoredCommit)", ""},
			{"c.Commit.Advance(mark)", ""},
		}},
		{"replica/recovery", "", [][2]string{
			{"mustWait && leader.IsLogUnconfirmed", "mustWait && false"},
			{"firstGeneration, leader.History, ", "firstGeneration, "},
			{"assumedGeneration, p.Self.History)", "assumedGeneration)"},
			{"len(set.Replies) <= set.VoterCount/2", "len(set.Replies) == 0"},
			{"members.IsSettled && !p.isChanging()", "!p.isChanging()"},
			{"members.IsSettled && !p.isChanging()", "members.IsSettled"},
			{"len(members.Voters) == 2 && p.isChanging()", "false"},
		}},
		{"replica/recovery", "replica ReturnsLate", [][2]string{{"term != 0 && term != entry.Term", "false && term != 0"}}},
		{"repair", "ShortRollback|Quarantine", [][2]string{
			{" || kept.Deferred.Contains(descriptor.ID)", ""},
			{"w.hasFullDrive.Load() || summary.CatalogFull", "summary.CatalogFull"},
		}},
		{"catalog", "repair Quarantine", [][2]string{{" || k.Deferred.Contains(id)", ""}, {"deletion.NotBefore > time", "false"}}},
		{"replica", "OtherHistory", [][2]string{{"slices.ContainsFunc(l.unappliedMarks, history.Contradicts)", "false"}}},
		{"replica", "control ResumedCopy", [][2]string{{"set == nil || !recovery.IsMarkMissing(summary, mark)", "true"}}},
		{"replica", "AboveEveryMark", [][2]string{
			{"max(l.state.Membership.Generation, markedGeneration)", "l.state.Membership.Generation"},
		}},
		{"catalog/catalogserver", "LogIsRaised", [][2]string{
			{", q.set.checkFormatRaised())", ")"},
			{"err != nil && op != catalog.OpReadCopy", "false && err != nil"},
			{"err != nil && op != catalog.OpRaiseFormat", "false && err != nil"},
		}},
		{"control", "control OutdatedFormat", [][2]string{
			{"return errors.Is(err, rpc.ErrProtocolVersion)", "return false && errors.Is(err, rpc.ErrProtocolVersion)"},
			{"decodeDocument(p.Map, m) == nil && m.HasOutdatedFormat()", "decodeDocument(p.Map, m) == nil && false"},
			{"next.active.value.GetRecordedFormatVersion()", "next.active.value.GetFormatVersion()"},
		}},
		{"control", "node CannotReadItsMap", [][2]string{
			{" || drive.IsResourceError(err)", ""},
		}},
		{"control", "IsolatedNodeOverrides|AnyNodeReaches|FencedNodeThatAnswers|OnlyFencedNodesKnow|FailedOverride", [][2]string{
			{"attendance.AnsweringNodeCount <= attendance.NodeCount/2", "false"},
			{"len(reached[index]) > 0", "false"},
			{"_, hasAnswered := group.answers[node]", "hasAnswered := r.agent.pingNode(ctx, node) == nil"},
			{"len(keyIDs) == 0 || ", "true || "},
			{" || c.group.GetStatus().Generation <= scheduled.Generation", ""},
			{"stored.Generation < next.Generation", "true"},
		}},
		{"catalog/catalogserver", "node Diverged|Differs|Format3|DropsNoExtent|LossOfAVoter", [][2]string{
			{"format < clustermap.FormatVersion5 || !hasQuorum", "!hasQuorum"},
			{"offset != 0 && format >= clustermap.FormatVersion5", "offset != 0"},
			{"hasQuorum && len(c.awaited) == 0", "hasQuorum"},
			{"c.isDisputed || len(c.awaited) > 0", "c.isDisputed"},
			{"c.isDisputed || len(c.awaited) > 0", "len(c.awaited) > 0"},
			{" && !isEarly", " && (!isEarly || true)"},
			{"!c.isMatched || c.loadCount", "c.loadCount"},
			{"KeepsAllBodies: s.override.isChosen.Load()", "KeepsAllBodies: false"},
		}},
		{"catalog/catalogserver", "DisputedSet", [][2]string{{"set.checkUndisputed,", "nil,"}}},
		{"replica", "control Kept", [][2]string{
			{"g.config.KeepsSuperseded && g.host.mayHoldLostEntries", "false && g.host.mayHoldLostEntries"},
			{"h.recordFork(group, r.Fork)", ""},
		}},
		{"replica", "Superseded|DeletionKeeps|CopiesTheChosen", [][2]string{
			{"members.IsVoter(l.state.ID) {\n\t\t\tl.installSnapshot", "true {\nl.installSnapshot"},
			{"generation <= 1 || s.IsReleased", "true"},
			{"isContradicted && l.group.config.KeepsSuperseded", "false"},
			{"state.Membership.Generation = generation.(uint64)", "_ = generation"},
		}},
		{"control/internal/policy", "control NeedsForce|OnlyByForce", [][2]string{
			{"len(workingNodes) > 0 && !c.Force", "false"},
			{"set.CountCompleteDrives() < set.Pool.DataShards && ", "false && "},
			{"if len(incompleteNodes) > 0", "if false && len(incompleteNodes) > 0"},
		}},
		{"node", "SwappedDrivesLeave", [][2]string{
			{"status.IsChecking || len(status.IncompleteMembers)+status.UnrecoverableCount+status.PendingExtents > 0", "false && status.IsChecking"},
		}},
		{"node", "control StayWhileItsSet", [][2]string{
			{"case status.HasRetainedExtents:", "case false:"},
		}},
		{"node", "WithoutItsSSD", [][2]string{
			{"case isMissing && (", "case false && isMissing && ("},
			{"len(current.MountPoint) < len(recorded.MountPoint)", "false"},
		}},
		{"catalog/catalogserver", "WhoseVoteIsMoving|Override", [][2]string{
			{"append(voters, s.group.GetStatus().Voters...)", "voters"},
			{"voterCount > 0 && voterCount < requiredCount", "false"},
			{"m.acceptedCount.Store(1)", ""},
			{"totals.NextID > observedID", "totals.NextID < observedID"},
		}},
		{"settings", "HidesNoLostChange", [][2]string{
			{"AccessDigest{value, storedRevision}", "AccessDigest{value, c.Revision}"},
			{"next.getCreationRevision(id)", "keySummaries.GetRevision(next, id)"},
			{"digest.Revision = c.Revision", ""},
		}},
		{"settings", "s3api Policy|AuthorizedAgain", [][2]string{
			{"found.revision > revision", "false"},
			{"bucket.AccessRevision > revision", "false"},
		}},
		{"catalog/statemachine", "s3api StoredTags|Destruction", [][2]string{
			{"!allowed.Sequence.IsZero() && ", "false && "},
			{"k.grant.IsAppendOnly || ", ""},
		}},
		{"control/internal/policy", "control PolicyChange", [][2]string{{"request.AuthorizedRevision != 0", "false"}}},
		{"auth", "../test/access SignedHeaders", [][2]string{
			{"case !includesBucket(key, r.Bucket):", "case false:"},
			{"case ofSession.Allow == iam.NoMatch:", "case false:"},
			{"case !now.Before(session.ExpiryTime):", "case false:"},
		}},
		{"s3api", "../test/access Exactly", [][2]string{
			{"&readVersion, source.bucketName, source.key, source.versionID)", "&readVersion, source.bucketName, source.key, \"\")"},
			{"err := a.require(ctx, bypassGovernance)", "err := a.require(ctx, continueUpload)"},
		}},
		{"replication", "../test/access OutsideS3", [][2]string{{"identity.Key, auth.Administer)", "identity.Key, auth.Monitor)"}}},
		{"node", "../test/access OutsideS3", [][2]string{{"n.requirePermission(auth.Administer,", "n.requirePermission(auth.Monitor,"}}},
		{"admin", "../test/access Stale.*Other", [][2]string{{"if !route.needsSecret {", "if false {"}}},
		{"control", "archive RootKeyIsNe", [][2]string{
			{" && len(c.listNodesWithoutRevision(s, revision)) == 0", ""},
			{" && len(c.listUnarchivedSets(c.ctx, revision)) == 0", ""},
		}},
		{"usage", "Concurrent|EveryKind", [][2]string{
			{"request.ID == 0 || pendingBytes+request.Bytes <= roomBytes", "request.ID == 0 || pendingBytes >= 0"},
			{"l.countPendingBytes()+request.Bytes > shareBytes", "shareBytes < 0"},
		}},
		{"control/internal/controlstate", "usage CountedOnce", [][2]string{{"last.Sequence >= batch.Sequence", "false"}}},
		{"record", "Unknown", [][2]string{
			{"data[1]&^knownFlags != 0", "false"},
			{"byte(knownMutableFlags)", "byte(knownMutableFlags|255)"},
		}},
		{"codec", "", [][2]string{
			{"if len(r.data) > 0 {", "if false {"},
			{"decoder.DisallowUnknownFields()", ""},
			{"trailingCount > 0", "false"},
		}},
	}
}

func TestUnitTestsCatchEachDisabledGuard(t *testing.T) {
	for _, group := range listGuardGroups() {
		for _, guard := range group.guards {
			t.Run(group.directory+" "+guard[0], func(t *testing.T) {
				overlay := writeOverlay(t, t.TempDir(), []edit{{group.directory, regexp.QuoteMeta(guard[0]), guard[1]}})
				if !*mutationsFlag {
					t.Skip("the mutation applies; -mutations tests it")
				}
				t.Parallel()
				directory, tests, isOtherPackage := strings.Cut(group.tests, " ")
				if !isOtherPackage {
					directory, tests = group.directory, group.tests
				}
				output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-failfast", "-overlay", overlay,
					"-run", tests, "../"+directory).CombinedOutput()
				require.Contains(t, string(output), "--- FAIL", "no test fails with %q", guard[1])
			})
		}
	}
}
