package format

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
)

// The files on a drive.
const (
	RootDirectory    = drive.ExtentsDirectory
	VersionName      = "v1"
	ShardsDirectory  = RootDirectory + "/" + VersionName + "/shards"
	JournalDirectory = RootDirectory + "/" + VersionName + "/journal"
	SyncedDirectory  = RootDirectory + "/" + VersionName + "/synced"
	CheckpointPath   = RootDirectory + "/" + VersionName + "/scrub"
	// ExtentsPerDirectory bounds the size of a directory.
	ExtentsPerDirectory = 4096
)

// GetShardDirectory returns the directory of an extent's shard file.
func GetShardDirectory(id record.ExtentID) string {
	return fmt.Sprintf("%s/%d", ShardsDirectory, id/ExtentsPerDirectory)
}

// GetShardPath returns the path of an extent's shard file.
func GetShardPath(id record.ExtentID) string { return fmt.Sprintf("%s/%d", GetShardDirectory(id), id) }

// Page numbers the ranges of extent IDs that share a directory on each drive. It is the unit of an inventory.
type Page uint64

// GetPage returns the page of an extent.
func GetPage(id record.ExtentID) Page { return Page(id / ExtentsPerDirectory) }

// GetFirstID returns the lowest ID that an extent of the page can have.
func (p Page) GetFirstID() record.ExtentID { return max(record.ExtentID(p)*ExtentsPerDirectory, 1) }

// GetLastID returns the highest ID of the page.
func (p Page) GetLastID() record.ExtentID { return record.ExtentID(p+1)*ExtentsPerDirectory - 1 }
