package node

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/poolstore/poolstore/internal/control"
)

func TestRecoveryWaitsOnlyForOwnDrivesThatCanCatchUp(t *testing.T) {
	newDrive := func(path string, state control.Health) control.DriveStatus {
		return control.DriveStatus{Node: "self", Path: path, State: state}
	}
	for name, test := range map[string]struct {
		drives      []control.DriveStatus
		isRecovered bool
	}{
		"up":                  {[]control.DriveStatus{newDrive("a", control.HealthUp), {Node: "other", State: control.HealthDown}}, true},
		"failed with a spare": {[]control.DriveStatus{newDrive("a", control.HealthFailed), newDrive("b", control.HealthSpare)}, true},
		"swapped":             {[]control.DriveStatus{newDrive("a", control.HealthFailed), newDrive("a", control.HealthSpare)}, false},
		"recovering":          {[]control.DriveStatus{newDrive("a", control.HealthUp), newDrive("b", control.HealthRecovering)}, false},
		"not yet polled":      {[]control.DriveStatus{newDrive("a", control.HealthDown)}, false},
		"unconfirmed":         {[]control.DriveStatus{{Node: "self", State: control.HealthUp, IsUnconfirmed: true}}, false},
	} {
		assert.Equal(t, test.isRecovered, checkDrivesRecovered(test.drives, "self") == nil, name)
	}
}
