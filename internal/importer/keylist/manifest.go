package keylist

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const manifestFormatVersion = 1

// Drive is a scanned MinIO drive.
type Drive struct {
	Path         string   `json:"path"`
	DeploymentID string   `json:"deployment_id"`
	ID           string   `json:"id"`
	SetDriveIDs  []string `json:"set"` // of its erasure set
	// PoolSetIDs has the ID of the first drive of each erasure set in its server pool.
	PoolSetIDs []string `json:"pool"`
}

// ManifestHeader is the first line of a manifest.
type ManifestHeader struct {
	FormatVersion int       `json:"manifest_format_version"`
	Bucket        string    `json:"bucket"`
	StartTime     time.Time `json:"start_time"`
	Drives        []Drive   `json:"drives"`
}

// manifestLine is an Entry or, as the last line, the number of entries.
type manifestLine struct {
	Key      string    `json:"key,omitempty"`
	Versions []Version `json:"versions,omitempty"`
	KeyCount *int64    `json:"key_count,omitempty"`
}

// WriteManifest writes JSON lines: header, each entry of stream, and their number.
func WriteManifest(file io.Writer, header ManifestHeader, stream Stream) error {
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	encoder.SetEscapeHTML(false)
	header.FormatVersion = manifestFormatVersion
	if err := encoder.Encode(header); err != nil {
		return err
	}
	var keyCount int64
	for entry, err := range stream {
		if err != nil {
			return err
		}
		if err := encoder.Encode(manifestLine{Key: entry.Key, Versions: entry.Versions}); err != nil {
			return err
		}
		keyCount++
	}
	return cmp.Or(encoder.Encode(manifestLine{KeyCount: &keyCount}), writer.Flush())
}

// ReadManifest reads the header. The stream reads the rest, once, and fails if a line is missing. name begins each error.
func ReadManifest(name string, file io.Reader) (header ManifestHeader, stream Stream, err error) {
	decoder := json.NewDecoder(file)
	if err := decoder.Decode(&header); err != nil || header.FormatVersion != manifestFormatVersion {
		return header, nil, fmt.Errorf("%s is no manifest of format version %d; `poolstore import scan-minio` writes one, "+
			"and a CSV file needs --keys-file", name, manifestFormatVersion)
	}
	if header.StartTime.IsZero() || len(header.Drives) == 0 ||
		slices.ContainsFunc(header.Drives, func(drive Drive) bool { return !slices.Contains(drive.SetDriveIDs, drive.ID) }) {
		return header, nil, fmt.Errorf("%s: its first line lacks the start time, a drive or that drive's erasure set", name)
	}
	decoder.DisallowUnknownFields()
	return header, func(yield func(Entry, error) bool) {
		previousKey := ""
		for keyCount := int64(0); ; keyCount++ {
			var line manifestLine
			err := decoder.Decode(&line)
			switch {
			case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
				err = errors.New("the file is truncated; copy it or scan the drives again")
			case err != nil:
			case line.KeyCount == nil:
				err = cmp.Or(checkOrder(previousKey, line.Key), line.validate())
			case *line.KeyCount != keyCount:
				err = fmt.Errorf("it states %d keys, and the file has %d", *line.KeyCount, keyCount)
			case decoder.Decode(&json.RawMessage{}) != io.EOF:
				err = errors.New("the file continues after this last line; give each manifest as a file of its own")
			default:
				return
			}
			if err != nil {
				yield(Entry{}, fmt.Errorf("%s: line %d: %w", name, keyCount+2, err))
				return
			}
			if previousKey = line.Key; !yield(Entry{line.Key, line.Versions}, nil) {
				return
			}
		}
	}, nil
}

func (l *manifestLine) validate() error {
	if len(l.Versions) == 0 || len(l.Key) > clustermap.MaxObjectKeyBytes ||
		slices.ContainsFunc(l.Versions, func(version Version) bool { return len(version.ID) > maxVersionIDBytes }) {
		return fmt.Errorf("key %.200q has no versions, or a name or ID of over %d bytes", l.Key, maxVersionIDBytes)
	}
	return nil
}

// DescribeScan checks that headers belong together, and says what their manifests cover.
//
// MinIO serves a version only from at least half of its set's drives. So more than half of each set include a copy of it.
func DescribeScan(headers []ManifestHeader) (scan clustermap.DriveScan, err error) {
	scan = clustermap.DriveScan{Bucket: headers[0].Bucket, StartTime: headers[0].StartTime}
	first, isScanned := headers[0].Drives[0], map[string]bool{}
	scannedCounts, setSizes := map[string]int{}, map[string]int{} // by the ID of a set's first drive
	for _, header := range headers {
		if header.Bucket != scan.Bucket {
			return scan, fmt.Errorf("the manifests are of different buckets, %q and %q", scan.Bucket, header.Bucket)
		}
		if header.StartTime.Before(scan.StartTime) {
			scan.StartTime = header.StartTime
		}
		for _, drive := range header.Drives {
			if drive.DeploymentID != first.DeploymentID {
				return scan, fmt.Errorf("drives %q and %q belong to different MinIO deployments", first.Path, drive.Path)
			}
			if isScanned[drive.ID] {
				return scan, fmt.Errorf("drive %q (ID %q) is given twice; use only its newest scan", drive.Path, drive.ID)
			}
			isScanned[drive.ID] = true
			scannedCounts[drive.SetDriveIDs[0]]++
			for _, setID := range drive.PoolSetIDs {
				setSizes[setID] = len(drive.SetDriveIDs) // the sets of a pool have one size
			}
		}
	}
	for _, setID := range slices.Sorted(maps.Keys(setSizes)) {
		if size, count := setSizes[setID], scannedCounts[setID]; count <= size/2 {
			scan.Gap = fmt.Sprintf("it covers %d of the %d drives in the erasure set of drive %q, and %d are needed",
				count, size, setID, size/2+1)
			break
		}
	}
	return scan, nil
}
