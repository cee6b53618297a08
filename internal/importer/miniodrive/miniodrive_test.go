package miniodrive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/poolstore/poolstore/internal/importer/keylist"
)

// readSample returns a file that MinIO RELEASE.2025-01-20 has written in an erasure set of 4 drives.
func readSample(t testing.TB, name string) []byte {
	content, err := os.ReadFile(filepath.Join("testdata", name+".xl.meta"))
	require.NoError(t, err)
	return content
}

// wrapMetadata returns a file of format 1.3 with a correct checksum.
func wrapMetadata(metadata []byte) []byte {
	return msgp.AppendUint32(msgp.AppendBytes([]byte("XL2 \x01\x00\x03\x00"), metadata), uint32(xxhash.Sum64(metadata)))
}

func TestMetadataHasTheVersionsThatMinIOListed(t *testing.T) {
	versions, err := parseMetadata(readSample(t, "history"))
	require.NoError(t, err)
	var lines []string
	for _, version := range versions {
		lines = append(lines, fmt.Sprint(version.ID, " ", version.ModTime.Format(time.StampMilli), " ", version.IsMarker, " ", version.Quorum))
	}
	require.Equal(t, []string{
		"3be936a6-6782-423c-a6b4-d0adfd4ec4ab Jan  9 23:34:12.298 false 2",
		"f9ed2485-cfd4-4f1e-bb58-57ee264ca1b1 Jan  9 23:34:12.242 true 0",
		"33c22c09-ca65-4318-ae76-480d974a96a3 Jan  9 23:34:12.231 false 2",
		"null Jan  9 23:34:12.207 false 2",
	}, lines)
}

// The key's only version was tiered, and then deleted while the tier was down.
func TestFreeVersionIsMarked(t *testing.T) {
	versions, err := parseMetadata(readSample(t, "free_version"))
	require.NoError(t, err)
	require.Len(t, versions, 1)
	require.True(t, versions[0].IsFree)
}

func TestDamagedMetadataIsNeverAShorterHistory(t *testing.T) {
	content := readSample(t, "history")
	end := fileHeaderBytes + 5 + int(binary.BigEndian.Uint32(content[fileHeaderBytes+1:])) + msgp.Uint32Size
	for offset := range end {
		_, err := parseMetadata(content[:offset])
		require.Error(t, err, "truncated at %d", offset)
		damaged := slices.Clone(content)
		damaged[offset] ^= 0x10
		if versions, err := parseMetadata(damaged); err == nil { // the minor version has no checksum
			require.Len(t, versions, 4, "changed at %d", offset)
		}
	}
}

func encodeOldFormat(t testing.TB, markerCount int) []byte {
	var versions []any
	for index := range markerCount {
		id := binary.BigEndian.AppendUint64(make([]byte, 8), uint64(index+1))
		versions = append(versions, map[string]any{"Type": 2, "V2Obj": nil, "DelObj": map[string]any{"ID": id, "MTime": index}})
	}
	versions = append(versions, map[string]any{"Type": 3, "V1Obj": map[string]any{"Format": "xl"}})
	content, err := msgp.AppendIntf(nil, map[string]any{"Versions": versions})
	require.NoError(t, err)
	return content
}

func TestLongMetadataOfEachFormatIsReadWhole(t *testing.T) {
	metadata := encodeOldFormat(t, 500)
	for _, content := range [][]byte{slices.Concat([]byte("XL2 1   "), metadata), wrapMetadata(metadata)} {
		read, err := readMetadata(bytes.NewReader(content))
		require.NoError(t, err)
		versions, err := parseMetadata(read)
		require.NoError(t, err)
		require.Len(t, versions, 501)
		require.Equal(t, "00000000-0000-0000-0000-000000000001", versions[0].ID)
		require.Equal(t, keylist.Version{ID: "null"}, versions[500])
	}
	read, err := readMetadata(bytes.NewReader(append(wrapMetadata(metadata), make([]byte, 1<<20)...)))
	require.NoError(t, err)
	require.Equal(t, wrapMetadata(metadata), read, "the bodies are not read")
}

func FuzzParseMetadata(f *testing.F) {
	f.Add(slices.Concat([]byte("XL2 1   "), encodeOldFormat(f, 2)))
	for _, name := range []string{"history", "free_version"} {
		metadata, _, err := msgp.ReadBytesZC(readSample(f, name)[fileHeaderBytes:])
		require.NoError(f, err)
		f.Add(readSample(f, name))
		f.Add(metadata)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, content := range [][]byte{data, wrapMetadata(data)} { // the second passes the checksum
			read, err := readMetadata(bytes.NewReader(content))
			require.NoError(t, err)
			versions, err := parseMetadata(read)
			expected, expectedErr := parseMetadata(content)
			if require.Equal(t, expectedErr == nil, err == nil); err == nil {
				require.Equal(t, expected, versions)
				require.False(t, slices.ContainsFunc(versions, func(version keylist.Version) bool { return version.ID == "" }))
			}
		}
	})
}

func TestScanYieldsKeysInOrder(t *testing.T) {
	root, history := t.TempDir(), readSample(t, "history")
	files := map[string][]byte{
		formatPath:                   []byte(`{"id": "deployment", "xl": {"this": "b", "sets": [["a", "b", "c", "d"], ["e", "f", "g", "h"]]}}`),
		"bucket/a/data/part.1":       nil,
		"bucket/damaged/xl.meta":     history[:100],
		"bucket/old/xl.json":         nil,
		"bucket/invalid\xff/xl.meta": history,
	}
	for _, directory := range []string{"a", "a-b", "a/b", "a__XLDIR__", "a__XLDIR__/c", "a0", "q/xl.meta"} {
		files["bucket/"+directory+"/xl.meta"] = history
	}
	for path, content := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, path), content, 0o600))
	}
	drive, err := Identify(root)
	require.NoError(t, err)
	require.Equal(t, keylist.Drive{
		Path: root, DeploymentID: "deployment", ID: "b", SetDriveIDs: []string{"a", "b", "c", "d"}, PoolSetIDs: []string{"a", "e"},
	}, drive)
	var lines []string
	var warnings []error
	for entry, err := range Scan(t.Context(), drive, "bucket", func(err error) { warnings = append(warnings, err) }) {
		require.NoError(t, err)
		lines = append(lines, fmt.Sprintf("%s %.4s %d", entry.Key, entry.Versions[0].ID, entry.Versions[0].Quorum))
	}
	require.Equal(t, []string{
		"a 3be9 2", "a-b 3be9 2", "a/ 3be9 2", "a/b 3be9 2", "a0 3be9 2", "a__XLDIR__/c 3be9 2", "damaged  3", "old null 3", "q/xl.meta 3be9 2",
	}, lines)
	require.Len(t, warnings, 2)

	var scanErr error
	for _, scanErr = range Scan(t.Context(), drive, "misspelled", nil) {
		break
	}
	require.ErrorContains(t, scanErr, "scan bucket misspelled")
	_, err = Identify(filepath.Join(root, "bucket"))
	require.ErrorContains(t, err, "is no readable drive of MinIO")
}
