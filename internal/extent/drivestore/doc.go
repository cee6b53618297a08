// Package drivestore serves the shard files and journals of a node's drives to the extent clients.
//
// A drive knows no layout and no other drive. It accepts an append only at the end of a file that it has created
// since it was attached, checks every frame that it returns as data, and counts a shard as present only
// up to the prefix that it has recorded as synced (see syncTable).
package drivestore
