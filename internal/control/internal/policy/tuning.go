package policy

import (
	"time"
)

const (
	// AcknowledgementTimeout is how long every node has to fsync a pending map. It leaves a busy hard disk time.
	AcknowledgementTimeout = 5 * time.Second

	// VoterDownTimeout is how long a voter may be down before it loses its vote, if that is cheap or urgent.
	// It outlasts the restart of a process.
	VoterDownTimeout = 30 * time.Second
	// catalogVoterDownTimeout applies while a set has voters to spare. It outlasts the reboot
	// of a machine, because the new voter needs a copy of the whole catalog.
	catalogVoterDownTimeout = 10 * time.Minute

	// MaxSettingsBytes bounds the memory of every node. It allows 50 KiB for each of the largest number of buckets.
	MaxSettingsBytes = 512 << 20
	// MaxDocumentBytes replaces it at format version 4, and keeps one revision within one log entry.
	MaxDocumentBytes = 8 << 20
	// Operators may exceed either by an eighth, so that S3 requests cannot take the room for keys, tiers and imports.
	operatorReserveDivisor = 8
)
