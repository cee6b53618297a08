package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	firstPort = 9000
	// All servers have one address, so packet filters tell them apart by their group IDs.
	firstGroupID = 5000
	// deviceSize is that of a sparse file.
	deviceSize = 8 << 30
	// remoteIndex is that of the server outside the cluster, whose outages block no command.
	remoteIndex = 0
	faultExit   = "exit" // the server has ended by itself
)

// runTool returns an error with the output of a program that fails.
func runTool(arguments ...string) error {
	if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

// runOnEach calls step for all items at once.
func runOnEach[T any](items []T, step func(T) error) error {
	var group errgroup.Group
	for _, item := range items {
		group.Go(func() error { return step(item) })
	}
	return group.Wait()
}

// device is the mount point of an ext4 filesystem on a loop device.
type device string

func (d device) getImagePath() string    { return string(d) + ".image" }
func (d device) getSnapshotPath() string { return string(d) + ".snapshot" }
func (d device) getBallastPath() string  { return filepath.Join(string(d), "ballast") }

// unmount retries, because a child process holds this one's open files until its exec.
func (d device) unmount() error {
	for startTime := time.Now(); ; time.Sleep(pollInterval) {
		if err := runTool("umount", string(d)); err == nil || time.Since(startTime) > 5*time.Second {
			return err
		}
	}
}

func (d device) mount() error {
	return runTool("mount", "-o", "loop,discard,noinit_itable", d.getImagePath(), string(d))
}

func (d device) create() error {
	if err := errors.Join(os.MkdirAll(string(d), 0o755), os.WriteFile(d.getImagePath(), nil, 0o600), os.Truncate(d.getImagePath(), deviceSize)); err != nil {
		return err
	}
	if err := runTool("mkfs.ext4", "-q", "-m", "0", "-N", "50000", "-J", "size=8", "-E", "lazy_itable_init,lazy_journal_init", d.getImagePath()); err != nil {
		return err
	}
	return errors.Join(d.mount(), os.Remove(filepath.Join(string(d), "lost+found")))
}

func (d device) erase() error { return errors.Join(d.unmount(), d.create()) }

// losePower discards whatever the filesystem has not written to its device. It stays unusable until remount.
func (d device) losePower() error { return runTool("xfs_io", "-x", "-c", "shutdown", string(d)) }
func (d device) remount() error   { return errors.Join(d.unmount(), d.mount()) }

func (d device) takeSnapshot() error {
	return errors.Join(d.freeze(), runTool("cp", "--sparse=always", d.getImagePath(), d.getSnapshotPath()), d.thaw())
}

func (d device) freeze() error { return runTool("fsfreeze", "--freeze", string(d)) }
func (d device) thaw() error   { return runTool("fsfreeze", "--unfreeze", string(d)) }

// corrupt inverts one byte in each of some files, and remounts the filesystem to empty its cache.
func (d device) corrupt() error {
	const maxFileCount = 20
	var paths []string
	err := filepath.Walk(string(d), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
		}
		return err
	})
	paths = shuffleItems(paths)[:min(len(paths), 1+rand.IntN(maxFileCount))]
	log.Printf("corrupt %s", paths)
	return errors.Join(err, runOnEach(paths, func(path string) error { return invertByte(path, rand.Int64N) }), d.remount())
}

func invertByte(path string, chooseOffset func(fileSize int64) int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	size, seekErr := file.Seek(0, io.SeekEnd)
	offset, data := chooseOffset(max(size, 1)), []byte{0}
	if _, err = file.ReadAt(data, offset); err == nil {
		_, err = file.WriteAt([]byte{^data[0]}, offset)
	}
	return errors.Join(seekErr, err, file.Sync(), file.Close())
}

func (d device) restoreSnapshot() error {
	return errors.Join(d.unmount(), os.Rename(d.getSnapshotPath(), d.getImagePath()), d.mount())
}

func (d device) removeSnapshot() error { return os.Remove(d.getSnapshotPath()) }

// fill allocates all free space without writing it.
func (d device) fill() error {
	_ = runTool("fallocate", "--length", "1T", d.getBallastPath()) // It fails, and keeps what it has allocated.
	return nil
}

func (d device) removeBallast() error { return os.Remove(d.getBallastPath()) }

// server is a poolstore process whose devices can lose power. Only one goroutine at a time may use it.
type server struct {
	index    int
	options  *stressOptions
	recorder *recorder
	drives   []device
	ssd      device // empty without a catalog-dir

	process  *os.Process
	exited   chan struct{}
	isKilled atomic.Bool
	// isKeptOff makes start do nothing, and lets the outage last.
	isKeptOff bool
}

func newServer(index int, o *stressOptions, r *recorder) *server {
	s := &server{index: index, options: o, recorder: r}
	directory := filepath.Join(o.dataDirectory, s.getName())
	for driveIndex := range o.driveCount {
		s.drives = append(s.drives, device(filepath.Join(directory, fmt.Sprint("drive-", driveIndex))))
	}
	if o.hasSSDs {
		s.ssd = device(filepath.Join(directory, "ssd"))
	}
	return s
}

func (s *server) getName() string        { return fmt.Sprint("server-", s.index) }
func (s *server) getPort() int           { return firstPort + 2*s.index }
func (s *server) getPeerPort() int       { return s.getPort() + 1 }
func (s *server) getPeerAddress() string { return fmt.Sprint("127.0.0.1:", s.getPeerPort()) }
func (s *server) getEndpoint() string    { return fmt.Sprint("http://127.0.0.1:", s.getPort()) }
func (s *server) listDrives() []device   { return s.drives }

func (s *server) listSSDs() []device {
	if s.ssd == "" {
		return nil
	}
	return []device{s.ssd}
}

func (s *server) listDevices() []device { return append(s.listSSDs(), s.drives...) }

// markOutage records the start of a fault, or its end if fault is empty.
func (s *server) markOutage(fault string, isReachable bool) {
	if s.isKeptOff {
		return
	}
	s.recorder.appendEvent(event{Outage: &outageMark{Node: s.getName(), Fault: fault, Time: getTime(), IsReachable: isReachable || s.index == remoteIndex}})
}

func (s *server) isRunning() bool {
	select {
	case <-s.exited:
		return false
	default:
		return s.process != nil
	}
}

// start also resumes a paused server, and ends its outage.
func (s *server) start(peerAddresses []string) error {
	if s.isKeptOff {
		return nil
	}
	if s.markOutage("", false); s.isRunning() {
		return s.process.Signal(syscall.SIGCONT)
	}
	logFile, err := os.OpenFile(filepath.Join(s.options.outputDirectory, s.getName()+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	process := exec.Command(s.options.executable, "server", "--name", s.getName(), "--listen", fmt.Sprint("127.0.0.1:", s.getPort()),
		"--peer-listen", s.getPeerAddress(), "--join", strings.Join(peerAddresses, ","), "--cache-size", "64MiB")
	for _, drive := range s.drives {
		process.Args = append(process.Args, "--drives", string(drive))
	}
	if s.ssd != "" {
		process.Args = append(process.Args, "--catalog-dir", string(s.ssd))
	}
	process.Env = append(os.Environ(), "GOMAXPROCS=2", "POOLSTORE_LIFECYCLE_DAY="+lifecycleDay.String())
	for flag, path := range map[string]string{"--encryption-key-file": s.options.rootKeyFile, "--previous-encryption-key-file": s.options.previousRootKeyFile} {
		if path != "" {
			process.Args = append(process.Args, flag, path)
		}
	}
	process.Stdout, process.Stderr = logFile, logFile
	process.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: uint32(firstGroupID + s.index)}}
	if err := errors.Join(process.Start(), logFile.Close()); err != nil {
		return err
	}
	exited := make(chan struct{})
	s.process, s.exited = process.Process, exited
	s.isKilled.Store(false)
	go func() {
		defer close(exited)
		if err := process.Wait(); !s.isKilled.Load() {
			log.Printf("%s has exited: %v", s.getName(), err)
			s.markOutage(faultExit, false)
		}
	}()
	return nil
}

func (s *server) pause() {
	if s.isRunning() {
		_ = s.process.Signal(syscall.SIGSTOP) // If it has just exited, that is recorded.
	}
}

func (s *server) kill() {
	if s.isKilled.Store(true); s.isRunning() {
		_ = s.process.Kill() // If it has just exited, exited is closed.
		<-s.exited
	}
}

// destroy kills the server and deletes its devices.
func (s *server) destroy() error {
	s.kill()
	return errors.Join(runOnEach(s.listDevices(), device.unmount), os.RemoveAll(filepath.Dir(string(s.drives[0]))))
}

func mapItems[T, R any](items []T, convert func(T) R) (results []R) {
	for _, item := range items {
		results = append(results, convert(item))
	}
	return results
}

func joinNames(servers []*server) string {
	return strings.Join(mapItems(servers, (*server).getName), " ")
}
