package cli

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// Below these limits, the largest background transfers would not end within their timeouts.
	minLinkSpeed linkSpeedFlag = 250e6
	minDriveIOPS float64       = 50
	// Higher values are taken for a mistake in the unit.
	maxLinkSpeed linkSpeedFlag = 10e12
	maxDriveIOPS float64       = 10_000_000
	// loopbackSpeed is for a cluster on one machine.
	loopbackSpeed linkSpeedFlag = 10e9
	// processorSpeed keeps one core busy with a move's transfers in both directions. It bounds a detected speed,
	// so that background work takes at most half of the cores too.
	processorSpeed linkSpeedFlag = 1.5e9
	// lookupTimeout bounds the delay of a start when the node's own name does not resolve.
	lookupTimeout = 2 * time.Second
)

// linkSpeedPattern has no unit of bytes, which differs from one of bits only by its case.
var linkSpeedPattern = regexp.MustCompile(`(?i)^\s*([0-9]+(?:\.[0-9]+)?)\s*([mgt])(?:bits?(?:/s)?|(?-i:b)ps|be)\s*$`)

// linkSpeedFlag is a pflag.Value in bits per second, such as "25Gbit".
type linkSpeedFlag float64

func (s *linkSpeedFlag) Type() string { return "speed" }

func (s *linkSpeedFlag) String() string {
	if *s == 0 {
		return ""
	}
	return strings.ReplaceAll(humanize.SI(float64(*s), "bit"), " ", "")
}

// MarshalText returns a value that Set accepts.
func (s linkSpeedFlag) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func (s *linkSpeedFlag) Set(text string) error {
	match := linkSpeedPattern.FindStringSubmatch(text)
	if match == nil {
		return fmt.Errorf("%q is not a speed in bits per second, such as 25Gbit or 500Mbit", text)
	}
	speed, _, err := humanize.ParseSI(match[1] + strings.ToUpper(match[2]))
	if err != nil || linkSpeedFlag(speed) < minLinkSpeed || linkSpeedFlag(speed) > maxLinkSpeed {
		return fmt.Errorf("%q is not between %v and %v", text, new(minLinkSpeed), new(maxLinkSpeed))
	}
	*s = linkSpeedFlag(speed)
	return nil
}

// getLinkConfig describes the interface that has the advertised address.
func (o *serverOptions) getLinkConfig(logger *slog.Logger) (config rpc.LinkConfig) {
	var speed linkSpeedFlag
	var source string
	maxSpeed := processorSpeed * linkSpeedFlag(runtime.GOMAXPROCS(0))
	name, isLoopback := findInterface(o.AdvertiseHost)
	if isLoopback {
		speed, source = min(loopbackSpeed, maxSpeed), "loopback"
	} else if name != "" {
		directory := os.DirFS("/sys/class/net")
		sent := &counterFile{path: "/sys/class/net/" + name + "/statistics/tx_bytes"}
		received := &counterFile{path: "/sys/class/net/" + name + "/statistics/rx_bytes"}
		config.ReadSentBytes = func() float64 { return sent.readNumbers(1)[0] }
		config.ReadReceivedBytes = func() float64 { return received.readNumbers(1)[0] }
		if reported := readInterfaceSpeed(directory, name); reported > 0 {
			speed, source = max(min(reported, maxSpeed), minLinkSpeed), "interface"
		}
	}
	if o.LinkSpeed > 0 {
		speed, source = o.LinkSpeed, "link-speed"
	}
	if config.BytesPerSecond = float64(speed) / 8; speed == 0 {
		logger.Info("link reports no speed; with link-speed, background work can use a fast one better", "interface", name)
	} else {
		logger.Info("background work takes up to half of the link", "speed", speed.String(), "source", source, "interface", name)
	}
	return config
}

// findInterface returns "" if no interface has an address of host, as behind address translation.
func findInterface(host string) (name string, isLoopback bool) {
	if address, err := netip.ParseAddr(host); err == nil && address.IsLoopback() || host == "localhost" {
		return "", true
	}
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	// After any of these errors, the speed is unknown.
	hostAddresses, _ := net.DefaultResolver.LookupIP(ctx, "ip", host)
	interfaces, _ := net.Interfaces()
	for _, candidate := range interfaces {
		addresses, _ := candidate.Addrs()
		for _, address := range addresses {
			// Debian resolves a machine's own name to 127.0.1.1, which other machines do not.
			if network, isIP := address.(*net.IPNet); isIP && !network.IP.IsLoopback() && slices.ContainsFunc(hostAddresses, network.IP.Equal) {
				return candidate.Name, false
			}
		}
	}
	return "", false
}

// readInterfaceSpeed returns zero unless hardware backs the interface's speed. A veth or a tunnel reports an arbitrary one.
// A bond, a bridge or a VLAN is at most as fast as the interfaces below it.
func readInterfaceSpeed(interfaces fs.FS, name string) linkSpeedFlag {
	speed := linkSpeedFlag(1e6 * max(readNumbers(interfaces, name+"/speed", 1)[0], 0))
	if _, err := fs.Stat(interfaces, name+"/device"); err == nil {
		return speed
	}
	var lowerSpeed linkSpeedFlag
	links, _ := fs.Glob(interfaces, name+"/lower_*") // Only a name with a pattern's syntax fails.
	for _, link := range links {
		lowerSpeed += readInterfaceSpeed(interfaces, strings.TrimPrefix(path.Base(link), "lower_"))
	}
	return min(speed, lowerSpeed)
}

// driveIOPSFlag is a pflag.Value such as "150", or "read=3000,write=1000" for a volume that limits the two separately.
type driveIOPSFlag drive.VolumeLimit

var driveIOPSPattern = regexp.MustCompile(`(?i)^\s*(?:([0-9]+)|read\s*=\s*([0-9]+)\s*,\s*write\s*=\s*([0-9]+))\s*$`)

func (f *driveIOPSFlag) Type() string { return "count" }

func (f *driveIOPSFlag) String() string {
	switch {
	case f.ReadsPerSecond == 0:
		return ""
	case f.IsShared:
		return fmt.Sprintf("%.0f", f.ReadsPerSecond)
	}
	return fmt.Sprintf("read=%.0f,write=%.0f", f.ReadsPerSecond, f.WritesPerSecond)
}

// MarshalText returns a value that Set accepts.
func (f driveIOPSFlag) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

func (f *driveIOPSFlag) Set(text string) error {
	match := driveIOPSPattern.FindStringSubmatch(text)
	if match == nil {
		return fmt.Errorf("%q is neither a whole number such as 150, nor of the form read=3000,write=1000", text)
	}
	// A number that is too large becomes infinite.
	readCount, _ := strconv.ParseFloat(match[1]+match[2], 64)
	writeCount, _ := strconv.ParseFloat(match[1]+match[3], 64)
	if min(readCount, writeCount) < minDriveIOPS || max(readCount, writeCount) > maxDriveIOPS {
		return fmt.Errorf("%q is not between %.0f and %.0f", text, minDriveIOPS, maxDriveIOPS)
	}
	*f = driveIOPSFlag{ReadsPerSecond: readCount, WritesPerSecond: writeCount, IsShared: match[1] != ""}
	return nil
}

// getVolumeLimit finds the device of directory in the background, because it may hang.
func (o *serverOptions) getVolumeLimit(directory string) drive.VolumeLimit {
	const readCountColumn, writeCountColumn = 0, 4
	var counters atomic.Pointer[counterFile]
	counters.Store(&counterFile{})
	go func() {
		if status := new(unix.Stat_t); unix.Stat(directory, status) == nil {
			device := uint64(status.Dev)
			counters.Store(&counterFile{path: fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device))})
		}
	}()
	limit := drive.VolumeLimit(o.DriveIOPS)
	limit.CountRequests = func() (readCount, writeCount float64) {
		columns := counters.Load().readNumbers(writeCountColumn + 1)
		return columns[readCountColumn], columns[writeCountColumn]
	}
	return limit
}

// readNumbers returns the first count numbers of a file in sysfs. What cannot be read is zero.
func readNumbers(directory fs.FS, name string, count int) []float64 {
	content, _ := fs.ReadFile(directory, name)
	return parseNumbers(content, count)
}

// counterFile is a file in sysfs that a gate reads up to 200 times a second. Opening it
// for each read took a fifth of a move's CPU time, so it stays open. See journal/cheaper-bytes.md.
type counterFile struct {
	path string

	mutex   sync.Mutex
	file    *os.File // nil until it has been opened, and after an error
	content [256]byte
}

// readNumbers returns the file's first count numbers. What cannot be read is zero.
func (c *counterFile) readNumbers(count int) []float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.file == nil {
		if c.file, _ = os.Open(c.path); c.file == nil {
			return make([]float64, count)
		}
	}
	// os.File.ReadAt would make a second call to find the end.
	length, err := unix.Pread(int(c.file.Fd()), c.content[:], 0)
	if err != nil { // The device may have been created again.
		_ = c.file.Close()
		c.file, length = nil, 0
	}
	return parseNumbers(c.content[:length], count)
}

func parseNumbers(content []byte, count int) []float64 {
	numbers, fields := make([]float64, count), strings.Fields(string(content))
	for index := range min(count, len(fields)) {
		numbers[index], _ = strconv.ParseFloat(fields[index], 64)
	}
	return numbers
}
