// Package listing holds both halves of a bucket listing. ScanPage reads one set's page from its
// database, and a Lister merges the pages of all sets. Its callers do the I/O.
package listing
