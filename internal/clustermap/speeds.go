package clustermap

// NodeSpeeds is what a node's link and drives would give to a run.
type NodeSpeeds struct {
	HasClients bool `json:"HasClients,omitempty"`
	// LinkBytesPerSecond is the budget of each direction, which applies while there are clients.
	LinkBytesPerSecond float64 `json:"LinkBytesPerSecond"`
	// These are the drive.VolumeLimit of each drive.
	DriveReadsPerSecond  float64 `json:"DriveReadsPerSecond,omitempty"`
	DriveWritesPerSecond float64 `json:"DriveWritesPerSecond,omitempty"`
	IsDriveLimitShared   bool    `json:"IsDriveLimitShared,omitempty"`
	// HardDiskShare is the part of their time that the node's hard disks have recently been busy, on average.
	HardDiskShare float64 `json:"HardDiskShare,omitempty"`
}
