// Package settings holds the cluster's buckets, keys, tiers and other configuration as keyed entries
// with revisions, and encodes the differences between revisions. It performs no I/O.
//
// A Kind defines the entries of one type, and a Command changes them. Each feature has a file with its own.
//
// A Settings value is immutable, and shares its unchanged entries with its predecessor. So the
// time, memory and bytes of a change depend only on the entries that it changes.
//
// Invariants:
//
//   - Equal Versions with a Digest have equal entries. A Revision alone does not, because it can
//     repeat after the control group has lost a part of its log.
//   - A Delta applies only to the Position that it names. Any other holder gets all entries, in pages.
//   - A set gets only the kinds with IsSentToSets, whose only secrets are wrapped encryption keys.
//   - An unknown kind or field is an error, and is never skipped.
package settings
