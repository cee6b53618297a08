package cli

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestHungDriveDoesNotBlockTheChecksAtStartUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options, errSectorSize := serverOptions{}, errors.New("sector size")
		check := func(directory string) (bool, error) {
			switch directory {
			case "hung":
				<-t.Context().Done()
			case "refused":
				return false, errSectorSize
			}
			return true, nil
		}
		options.Drives = []string{"hung", "working"}
		require.NoError(t, options.checkDirectIO(slog.New(slog.DiscardHandler), check))
		options.Drives = []string{"hung", "refused"}
		require.ErrorIs(t, options.checkDirectIO(slog.New(slog.DiscardHandler), check), errSectorSize)
	})
}
