package job

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	rooflineStreamCount = 16
	rooflineBlockSize   = 1 << 20
)

// Roofline is a disk's bandwidth in bytes per second, with 16 streams of 1 MiB direct I/O.
type Roofline struct {
	Write, Read float64
	// Mixed is the sum of both directions when each stream alternates reads and writes.
	Mixed float64
}

// MeasureRoofline writes, reads and rewrites byteCount bytes under directory.
func MeasureRoofline(ctx context.Context, directory string, byteCount int64) (roofline Roofline, err error) {
	scratch, err := os.MkdirTemp(directory, "roofline")
	if err != nil {
		return roofline, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	blockCount := max(byteCount/rooflineStreamCount/rooflineBlockSize, 1)
	for _, pass := range []struct {
		result  *float64
		isWrite func(block int64) bool
	}{
		{&roofline.Write, func(int64) bool { return true }},
		{&roofline.Read, func(int64) bool { return false }},
		{&roofline.Mixed, func(block int64) bool { return block%2 == 0 }},
	} {
		start := time.Now()
		group, ctx := errgroup.WithContext(ctx)
		for stream := range rooflineStreamCount {
			group.Go(func() error {
				return transferBlocks(ctx, filepath.Join(scratch, strconv.Itoa(stream)), blockCount, pass.isWrite)
			})
		}
		if err := group.Wait(); err != nil {
			return roofline, err
		}
		*pass.result = float64(blockCount*rooflineStreamCount*rooflineBlockSize) / time.Since(start).Seconds()
	}
	return roofline, nil
}

func transferBlocks(ctx context.Context, path string, blockCount int64, isWrite func(int64) bool) (err error) {
	// A mapping has the alignment that direct I/O needs.
	buffer, err := syscall.Mmap(-1, 0, rooflineBlockSize, syscall.PROT_READ|syscall.PROT_WRITE,
		syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, syscall.Munmap(buffer)) }()
	file, err := openDirect(path, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	_, err = rand.Read(buffer)
	for block := int64(0); block < blockCount && err == nil && ctx.Err() == nil; block++ {
		if isWrite(block) {
			_, err = file.WriteAt(buffer, block*rooflineBlockSize)
		} else {
			_, err = file.ReadAt(buffer, block*rooflineBlockSize)
		}
	}
	return errors.Join(err, ctx.Err(), file.Sync(), file.Close())
}

// GetMoveLimit returns the highest rate of verified moves, in bytes per second,
// if sources and targets share this disk. Each byte is read once, then written
// and read back expansion times, where expansion is (k+m)/k.
func (r Roofline) GetMoveLimit(expansion float64) float64 {
	return min(r.Write/expansion, r.Read/(1+expansion), r.Mixed/(1+2*expansion))
}

// Format describes the disk and the limits that it sets for an erasure code.
func (r Roofline) Format(setSize, parity int) string {
	expansion := float64(setSize) / float64(setSize-parity)
	return fmt.Sprintf(
		"disk, in MB per second: write %.0f, read %.0f, mixed %.0f; limits with %d+%d: PUT %.0f, GET %.0f, "+
			"verified move %.0f\n",
		r.Write/1e6, r.Read/1e6, r.Mixed/1e6, setSize-parity, parity, r.Write/expansion/1e6, r.Read/1e6,
		r.GetMoveLimit(expansion)/1e6)
}
