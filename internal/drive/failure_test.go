package drive_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

func openDrive(t *testing.T, filesystem drive.FS) *drive.Drive {
	opened, err := drive.Open(filesystem)
	require.NoError(t, err)
	return opened
}

func TestDamagedIdentityIsRestoredFromItsCopy(t *testing.T) {
	filesystem := drivetest.NewFS()
	uuid := openDrive(t, filesystem).GetUUID()
	for _, name := range []string{"drive.id", "drive.id.copy", "drive.id"} {
		filesystem = filesystem.CrashClone(nil)
		require.True(t, filesystem.FlipBit(name, 10))
		require.Equal(t, uuid, openDrive(t, filesystem).GetUUID())
	}

	filesystem = filesystem.CrashClone(nil)
	running := openDrive(t, filesystem)
	require.True(t, filesystem.FlipBit("drive.id", 10) && filesystem.FlipBit("drive.id.copy", 10))
	_, err := drive.Open(filesystem.CrashClone(nil))
	require.ErrorContains(t, err, "erase the drive")
	running.VerifyIdentity()
	require.NoError(t, running.Err())
	require.Equal(t, uuid, openDrive(t, filesystem.CrashClone(nil)).GetUUID())

	require.NoError(t, filesystem.Remove("drive.id"))
	running.VerifyIdentity()
	require.ErrorIs(t, running.Err(), drive.ErrFailed)
	require.True(t, running.IsReplaced())
}

func TestUnreadableIdentityIsNoReasonToEraseTheDrive(t *testing.T) {
	filesystem := drivetest.NewFS()
	uuid := openDrive(t, filesystem).GetUUID()
	filesystem = filesystem.CrashClone(nil)
	filesystem.FailOperations(drivetest.OperationRead)
	_, err := drive.Open(filesystem)
	require.ErrorIs(t, err, syscall.EIO)
	require.NotContains(t, err.Error(), "erase")
	filesystem.SetFaultHook(nil)
	require.Equal(t, uuid, openDrive(t, filesystem).GetUUID())
}

func TestOnlyDeviceErrorsFailTheDrive(t *testing.T) {
	for errno, isDeviceError := range map[syscall.Errno]bool{
		syscall.EIO: true, syscall.ENODATA: true, syscall.EROFS: true,
		syscall.ENOSPC: false, syscall.EDQUOT: false, syscall.EMFILE: false, syscall.ENOMEM: false,
	} {
		filesystem := drivetest.NewFS()
		opened := openDrive(t, filesystem)
		filesystem.SetFaultHook(func(drivetest.Operation, string) error { return errno })
		require.ErrorIs(t, drive.WriteFile(opened, "file", 1, nil), errno)
		require.Equal(t, isDeviceError, opened.Err() != nil, "%v", errno)
	}
}

// watchDrive calls CheckProgress for duration, and reports whether the drive was ever hung.
func watchDrive(opened *drive.Drive, duration time.Duration) (wasHung bool) {
	for range duration / drive.WatchdogInterval {
		time.Sleep(drive.WatchdogInterval)
		opened.CheckProgress()
		wasHung = wasHung || opened.IsHung()
	}
	return wasHung
}

func TestFrozenIdleDriveIsHungUntilItThaws(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filesystem, thawed := drivetest.NewFS(), make(chan struct{})
		opened := openDrive(t, filesystem)
		require.False(t, watchDrive(opened, time.Minute))
		filesystem.SetFaultHook(func(operation drivetest.Operation, _ string) error {
			if operation != drivetest.OperationRead && operation != drivetest.OperationOpen {
				<-thawed
			}
			return nil
		})
		require.False(t, watchDrive(opened, drive.HangTimeout))
		_, err := opened.List(".") // Reads that succeed do not hide the hang.
		require.NoError(t, err)
		require.True(t, watchDrive(opened, 2*drive.WatchdogInterval))
		close(thawed)
		require.False(t, watchDrive(opened, time.Minute))
		require.NoError(t, opened.Err())
	})
}

func TestDriveWithALongQueueIsNotHung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filesystem, actuator := drivetest.NewFS(), make(chan struct{}, 1)
		opened := openDrive(t, filesystem)
		filesystem.SetFaultHook(func(drivetest.Operation, string) error {
			actuator <- struct{}{}
			time.Sleep(100 * time.Millisecond)
			<-actuator
			return nil
		})
		for range 300 {
			go func() { _, _ = opened.List(".") }() // The last one takes 30 s.
		}
		require.False(t, watchDrive(opened, 40*time.Second))
		time.Sleep(time.Second)
	})
}

func TestDriveWithShardsKeepsTheCopyOfItsLostIdentity(t *testing.T) {
	filesystem := drivetest.NewFS()
	uuid := openDrive(t, filesystem).GetUUID()
	require.NoError(t, filesystem.MkdirAll("extents"))
	require.NoError(t, filesystem.Remove("drive.id"))
	filesystem.SyncAll()
	filesystem = filesystem.CrashClone(nil)
	_, err := drive.Open(filesystem)
	require.ErrorContains(t, err, "rename drive.id.copy")
	require.NoError(t, filesystem.Rename("drive.id.copy", "drive.id"))
	require.Equal(t, uuid, openDrive(t, filesystem).GetUUID())
}
