// Package listing holds both halves of a bucket listing. ScanPage reads one set's page from its
// database, and a Lister merges the pages of all sets. Its callers do the I/O.
//
// # Why this is safe
//
// The sets are read at different instants, while slots change owners and records move. A Lister therefore trusts
// the slot tables that come with the pages, and uses the map only to know whom to ask. It merges a round of pages only if:
//
//   - the owners' pages cover every slot exactly once;
//   - every source that an owner lists was read at that seal epoch; and
//   - each owner's page includes what those sources had removed when they were read.
//
// A record that moves meanwhile is then in at least one page, and an owner's tombstone hides its copy on a source.
// Otherwise the Lister reads the offending sets again, and fails if it cannot. It returns only the rows up to the
// smallest end of a truncated page, because beyond that a set may have rows that it has not sent.
package listing
