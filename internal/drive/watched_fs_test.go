package drive_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

func openPebbleFile(t *testing.T, opened *drive.Drive) vfs.File {
	require.NoError(t, drive.WriteFile(opened, "table", 1, []byte("block")))
	filesystem, name := opened.GetPebbleFS("table")
	file, err := filesystem.Open(name)
	require.NoError(t, err)
	return file
}

func TestDriveIsHungWhileAPebbleReadBlocks(t *testing.T) {
	for name, read := range map[string]func(vfs.File){
		"Read":   func(file vfs.File) { _, _ = file.Read(make([]byte, 1)) },
		"ReadAt": func(file vfs.File) { _, _ = file.ReadAt(make([]byte, 1), 0) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				filesystem := drivetest.NewFS()
				opened := openDrive(t, filesystem)
				file := openPebbleFile(t, opened)
				filesystem.SetFaultHook(func(operation drivetest.Operation, _ string) error {
					if operation == drivetest.OperationRead {
						time.Sleep(2 * time.Hour)
					}
					return nil
				})
				go read(file)
				time.Sleep(time.Hour) // without ticks, as in a paused process
				wasHungEarly := watchDrive(opened, drive.HangTimeout)
				wasHung := watchDrive(opened, 2*drive.WatchdogInterval)
				time.Sleep(time.Hour)
				require.False(t, wasHungEarly)
				require.True(t, wasHung)
				require.False(t, watchDrive(opened, time.Minute))
			})
		})
	}
}

func TestLongQueueOfPebbleReadsIsNoHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filesystem, actuator := drivetest.NewFS(), make(chan struct{}, 1)
		opened := openDrive(t, filesystem)
		file := openPebbleFile(t, opened)
		filesystem.SetFaultHook(func(drivetest.Operation, string) error {
			actuator <- struct{}{}
			time.Sleep(100 * time.Millisecond)
			<-actuator
			return nil
		})
		for range 300 {
			go func() { _, _ = file.ReadAt(make([]byte, 1), 0) }() // The last one takes 30 s.
		}
		require.False(t, watchDrive(opened, 40*time.Second))
		time.Sleep(time.Second)
	})
}
