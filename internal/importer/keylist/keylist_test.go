package keylist

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"
)

const testID = "0b7c2a4e-91d3-4f6a-8c55-3e1f7d20a9b8"

func newStream(entries ...Entry) Stream {
	return func(yield func(Entry, error) bool) {
		for _, entry := range entries {
			if !yield(entry, nil) {
				return
			}
		}
	}
}

func collectEntries(stream Stream, err error) (entries []Entry, _ error) {
	if err != nil {
		return nil, err
	}
	for entry, err := range stream {
		if err != nil {
			return entries, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func TestKeysFileAsPeopleSaveIt(t *testing.T) {
	const clean = "p/ö," + testID + "\n\"p/a,b\"\np/ö,null\n\"x;\",\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for name, content := range map[string]string{
		"clean": clean, "UTF-16": utf16, "byte order mark": "\ufeff" + clean, "CRLF": strings.ReplaceAll(clean, "\n", "\r\n"),
		"header": "sep=,\nKey,Version ID\n" + clean, "empty rows": "\n,\n \n" + clean + ",,\n", "empty columns": strings.ReplaceAll(clean, "\n", ",,\n"),
		"spaces around IDs": strings.Replace(clean, testID, " "+testID+" ", 1),
	} {
		entries, err := collectEntries(ReadKeysFile(strings.NewReader(content)))
		require.NoError(t, err, name)
		require.Equal(t, []Entry{{"p/a,b", []Version{{}}}, {"p/ö", []Version{{ID: testID}, {ID: "null"}}}, {"x;", []Version{{}}}}, entries, name)
	}
}

func TestKeysFileErrorsNameTheLineAndCause(t *testing.T) {
	for row, expected := range map[string]string{
		"p/a;" + testID:           `line 2 has the separator ";"`,
		"p/a\t" + testID:          `line 2 has the separator "\t"`,
		"p/a | null":              `line 2 has the separator "|"`,
		"p/a " + testID:           `line 2 has the separator " "`,
		"p/a;":                    `line 2 has the separator ";"`,
		`"p/a";"` + testID + `"`:  "with a comma between KEY and VERSION_ID",
		"p/\xf6":                  "line 2 is not UTF-8",
		"p\x00/\x00":              "line 2 is not UTF-8",
		"p/a\rp/b":                "line 2 contains a carriage return",
		"p/a,b," + testID:         "line 2 must be KEY or KEY,VERSION_ID",
		"," + testID:              "line 2 must be KEY or KEY,VERSION_ID",
		strings.Repeat("k", 1025): "line 2 has a key of 1025 bytes",
	} {
		_, err := ReadKeysFile(strings.NewReader("first; take 2\n" + row + "\n"))
		require.ErrorContains(t, err, expected, row)
	}
	_, err := ReadKeysFile(bytes.NewReader(encodeManifest(t)))
	require.ErrorContains(t, err, "--manifest")
}

func FuzzReadKeysFile(f *testing.F) {
	f.Add([]byte("b," + testID + "\r\n\"a,\"\"\"\nb\n"))
	f.Add([]byte("\xff\xfea\x00"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if entries, err := collectEntries(ReadKeysFile(bytes.NewReader(content))); err == nil {
			requireChunksKeep(t, entries)
		}
	})
}

// requireChunksKeep checks that entries fit admin requests, and survive their JSON.
func requireChunksKeep(t *testing.T, entries []Entry) (chunkCount int) {
	var joined []Entry
	for chunk, err := range SplitIntoChunks(newStream(entries...)) {
		require.NoError(t, err)
		encoded, err := json.Marshal(chunk)
		require.NoError(t, err)
		require.Less(t, len(encoded), 900<<10)
		var decoded Chunk
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		require.NoError(t, decoded.Validate())
		if last := len(joined) - 1; last >= 0 && joined[last].Key == decoded[0].Key {
			joined[last].Versions, decoded = append(joined[last].Versions, decoded[0].Versions...), decoded[1:]
		}
		joined, chunkCount = append(joined, decoded...), chunkCount+1
	}
	expected, err := json.Marshal(entries)
	require.NoError(t, err)
	actual, err := json.Marshal(joined)
	require.NoError(t, err)
	require.Equal(t, string(expected), string(actual))
	return chunkCount
}

func TestChunksAreBoundedForAnyKeys(t *testing.T) {
	version := Version{ID: testID, ModTime: time.Unix(1, 1).UTC(), IsMarker: true, CopyCount: 16, Quorum: 12}
	var entries []Entry
	for index := range 500 {
		entries = append(entries, Entry{fmt.Sprintf("%s%04d", strings.Repeat("\x01", 1020), index), []Version{version}})
	}
	require.Greater(t, requireChunksKeep(t, entries), 3)
	require.Greater(t, requireChunksKeep(t, []Entry{{"long history", slices.Repeat([]Version{version}, 10_000)}}), 3)
}

func TestMergeCountsTheCopiesOfEachVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := map[string]int{}
		var streams []Stream
		for range rapid.IntRange(0, 5).Draw(t, "drives") {
			var entries []Entry
			histories := rapid.MapOf(rapid.SampledFrom([]string{"a", "a-b", "a/", "b"}), rapid.IntRange(1, 15)).Draw(t, "histories")
			for _, key := range slices.Sorted(maps.Keys(histories)) {
				entry := Entry{Key: key}
				for second := 3; second >= 0; second-- { // each bit is one version
					if histories[key]>>second&1 == 1 {
						entry.Versions = append(entry.Versions, Version{ID: "null", ModTime: time.Unix(int64(second), 0), CopyCount: 1})
						expected[fmt.Sprint(key, " ", 3-second)]++
					}
				}
				entries = append(entries, entry)
			}
			streams = append(streams, newStream(entries...))
		}
		merged, err := collectEntries(Merge(streams...), nil)
		require.NoError(t, err)
		var names []string
		for _, entry := range merged {
			for _, version := range entry.Versions {
				names = append(names, fmt.Sprint(entry.Key, " ", 3-version.ModTime.Unix()))
				require.Equal(t, expected[names[len(names)-1]], version.CopyCount)
			}
		}
		require.Equal(t, slices.Sorted(maps.Keys(expected)), names)
	})
}

func TestMergeEndsWithTheErrorOfAnyStream(t *testing.T) {
	failure := errors.New("read error")
	for _, lastKey := range []string{"a", "m", "z"} {
		failing := func(yield func(Entry, error) bool) { _ = yield(Entry{Key: lastKey}, nil) && yield(Entry{}, failure) }
		for _, streams := range [][]Stream{{failing, newStream(Entry{Key: "m"})}, {newStream(Entry{Key: "m"}), failing}} {
			_, err := collectEntries(Merge(streams...), nil)
			require.ErrorIs(t, err, failure)
		}
	}
}

func newTestHeader(driveIDs ...string) ManifestHeader {
	header := ManifestHeader{Bucket: "bucket", StartTime: time.Unix(10, 0).UTC()}
	for _, id := range driveIDs {
		set := []string{id[:1] + "1", id[:1] + "2", id[:1] + "3", id[:1] + "4"}
		header.Drives = append(header.Drives, Drive{ID: id, SetDriveIDs: set, PoolSetIDs: []string{"a1", "b1"}})
	}
	return header
}

func listTestEntries() []Entry {
	return []Entry{{"a\n", []Version{{ID: testID, ModTime: time.Unix(1, 2).UTC(), IsMarker: true, CopyCount: 2, Quorum: 3}}}, {"b", []Version{{}}}}
}

func encodeManifest(t testing.TB) []byte {
	var file bytes.Buffer
	require.NoError(t, WriteManifest(&file, newTestHeader("a1"), newStream(listTestEntries()...)))
	return file.Bytes()
}

func decodeManifest(content []byte) ([]Entry, error) {
	header, stream, err := ReadManifest("file", bytes.NewReader(content))
	if err == nil {
		_, err = DescribeScan([]ManifestHeader{header})
	}
	return collectEntries(stream, err)
}

func TestOnlyACompleteManifestIsRead(t *testing.T) {
	content := encodeManifest(t)
	entries, err := decodeManifest(bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n\r\n")))
	require.NoError(t, err)
	require.Equal(t, listTestEntries(), entries)
	for length := range len(content) - 1 {
		_, err := decodeManifest(content[:length])
		require.Error(t, err, "truncated at %d", length)
	}
	lines := bytes.SplitAfter(content, []byte("\n"))
	for expected, edited := range map[string][]byte{
		"it states 2 keys, and the file has 1": slices.Concat(lines[0], lines[1], lines[3]),
		"line 3: key \"a\\n\" does not sort":   slices.Concat(lines[0], lines[2], lines[1], lines[3]),
		"as a file of its own":                 slices.Concat(content, content),
		"needs --keys-file":                    []byte("p/child\n"),
	} {
		_, err := decodeManifest(edited)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzReadManifest(f *testing.F) {
	f.Add(encodeManifest(f))
	f.Fuzz(func(t *testing.T, content []byte) {
		if entries, err := decodeManifest(content); err == nil {
			requireChunksKeep(t, entries)
		}
	})
}

func TestScanNeedsMoreThanHalfOfEachSet(t *testing.T) {
	earlier := newTestHeader("a3", "b1", "b2")
	earlier.StartTime = time.Unix(5, 0)
	headers := []ManifestHeader{newTestHeader("a1", "a2"), earlier, newTestHeader("b4")}
	for count, expectedGap := range map[int]string{1: `2 of the 4 drives in the erasure set of drive "a1"`, 2: `2 of the 4 .* "b1"`, 3: "^$"} {
		scan, err := DescribeScan(headers[:count])
		require.NoError(t, err)
		require.Regexp(t, expectedGap, scan.Gap)
		require.Equal(t, count > 1, scan.StartTime.Equal(earlier.StartTime))
	}
	scan, err := DescribeScan([]ManifestHeader{newTestHeader("a1", "a2", "a3")})
	require.NoError(t, err)
	require.Contains(t, scan.Gap, "0 of the 4")

	otherBucket, otherDeployment := newTestHeader("b1"), newTestHeader("b1")
	otherBucket.Bucket, otherDeployment.Drives[0].DeploymentID = "other", "other"
	for expected, header := range map[string]ManifestHeader{
		"given twice": headers[0], "different buckets": otherBucket, "different MinIO deployments": otherDeployment,
	} {
		_, err := DescribeScan([]ManifestHeader{headers[0], header})
		require.ErrorContains(t, err, expected)
	}
}
