// Package hdd mounts real XFS filesystems on loop devices that have a hard disk's timing.
//
// Each loop device is backed by a FUSE file that keeps its data in memory and delays each request
// as the disk would. Programs use the filesystems unchanged, and pay for their metadata and journal too.
//
// The model has one actuator, a sequential rate that reads and writes share, a fixed seek time for
// each request that does not follow the last, and a write cache that yields to reads until it is
// full or flushed. It has no zones and no distance-dependent seeks, and loses nothing in a crash.
// Figures from different commits are comparable only while the model is unchanged.
package hdd

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

const (
	controlFileName = "control"
	readyLine       = "ready\n"
)

// Config describes the disks.
type Config struct {
	Directory    string
	Count        int
	GiB          int64 // the size of each disk; only written blocks take memory
	SeekTime     time.Duration
	MiBPerSecond float64
	Slowdown     float64 // multiplies every duration, so that the same data takes longer to move
	// SSDCount nodes each get a tmpfs of SSDBytes, in GetSSDDirectory. On a shared one, their staging would overcommit it.
	SSDCount int
	SSDBytes int64
}

// DefaultConfig describes a 7,200 rpm disk: 150 seeks or 150 MiB a second.
var DefaultConfig = Config{GiB: 32, SeekTime: 6700 * time.Microsecond, MiBPerSecond: 150, Slowdown: 1}

// ListMountPoints returns the root directory of each disk.
func (c Config) ListMountPoints() []string {
	mountPoints := make([]string, c.Count)
	for index := range mountPoints {
		mountPoints[index] = filepath.Join(c.Directory, fmt.Sprint("disk-", index+1))
	}
	return mountPoints
}

// GetSSDDirectory returns the parent of the SSDs, which have the names of a local cluster's nodes.
func (c Config) GetSSDDirectory() string { return filepath.Join(c.Directory, "ssds") }

func getControlPath(directory string) string {
	return filepath.Join(directory, "images", controlFileName)
}

// Emulator controls a child process that runs Serve.
type Emulator struct {
	command     *exec.Cmd
	controlPath string
}

// Start runs command, which must call Serve with the given directory, and waits until the disks are mounted.
func Start(command *exec.Cmd, directory string) (*Emulator, error) {
	command.SysProcAttr = getProcessAttributes()
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, err
	}
	line, _ := bufio.NewReader(output).ReadString('\n')
	if line != readyLine {
		return nil, errors.Join(errors.New("the disk emulator did not start"), command.Wait())
	}
	return &Emulator{command: command, controlPath: getControlPath(directory)}, nil
}

// SetTiming turns the delays and the statistics of all disks on or off.
func (e *Emulator) SetTiming(isOn bool) error {
	value := "off"
	if isOn {
		value = "on"
	}
	return os.WriteFile(e.controlPath, []byte(value), 0o600)
}

// ReadStats returns the statistics of each disk, in the order of the mount points.
func (e *Emulator) ReadStats() (stats []Stats, err error) {
	content, err := os.ReadFile(e.controlPath)
	if err == nil {
		err = json.Unmarshal(content, &stats)
	}
	return stats, err
}

// Close unmounts the disks, whose data is lost. It waits until no process uses them.
func (e *Emulator) Close() error {
	return errors.Join(e.command.Process.Signal(syscall.SIGTERM), e.command.Wait())
}
