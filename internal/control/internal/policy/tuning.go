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

	// MaxSettingsBytes keeps one revision within one log entry.
	MaxSettingsBytes = 8 << 20
	// operatorReserveBytes lies beyond MaxSettingsBytes, so that S3 requests cannot take the room for keys, tiers and imports.
	operatorReserveBytes = 1 << 20
)
