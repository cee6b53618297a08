package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/knownissue"
)

func openLog(t *testing.T, path string, maxBytes int64) *Log {
	log, err := Open(Config{Path: path, MaxBytes: maxBytes, Faults: &fault.Registry{}})
	require.NoError(t, err)
	return log
}

func readEntries(t *testing.T, path string) (entries []Entry) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for line := range strings.Lines(string(content)) {
		var entry Entry
		require.NoError(t, json.Unmarshal([]byte(line), &entry), line)
		entries = append(entries, entry)
	}
	return entries
}

func TestRotationKeepsTheNewestEntriesWithinTheLimit(t *testing.T) {
	const entryCount = 20000
	path := filepath.Join(t.TempDir(), "new-directory", "audit.log")
	log := openLog(t, path, MinBytes)
	for index := range entryCount {
		log.WriteEntry(Entry{Object: strconv.Itoa(index)})
	}
	require.NoError(t, log.Close())
	paths, err := filepath.Glob(path + "*")
	require.NoError(t, err)
	require.Len(t, paths, fileCount)
	var totalBytes int64
	expectedIndex := entryCount
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		totalBytes += info.Size()
		for _, entry := range slices.Backward(readEntries(t, path)) {
			expectedIndex--
			require.Equal(t, strconv.Itoa(expectedIndex), entry.Object)
		}
	}
	require.LessOrEqual(t, totalBytes, int64(MinBytes))
	require.Greater(t, totalBytes, int64(MinBytes*3/4))
}

func TestUsersTextStaysInItsField(t *testing.T) {
	path, hostile := filepath.Join(t.TempDir(), "audit.log"), "a&b\"}\n{\"result\":\"OK\x1b[2J"
	require.NoError(t, os.WriteFile(path, []byte("{}"), fileMode), "a last line without its end")
	log, long := openLog(t, path, MinBytes), strings.Repeat("\x00", 20000)
	log.WriteEntry(Entry{Object: hostile})
	log.WriteEntry(Entry{AccessKey: long, ForwardedFor: long, Operation: long, Bucket: long, Object: long, VersionID: long, Detail: long, RequestID: long})
	require.NoError(t, log.Close())
	entries := readEntries(t, path)
	require.Len(t, entries, 3)
	require.Equal(t, hostile, entries[1].Object)
	require.Len(t, entries[2].Bucket, maxFieldBytes)
}

func TestDroppedEntriesAreCountedReportedAndLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := filepath.Join(t.TempDir(), "log")
		path := filepath.Join(directory, "audit.log")
		log := openLog(t, path, 1<<30)
		require.NoError(t, os.RemoveAll(directory))
		for range 3 {
			log.WriteEntry(Entry{})
			time.Sleep(time.Second)
		}
		require.EqualValues(t, 3, testutil.ToFloat64(log.droppedCount))
		require.Contains(t, log.config.Faults.ListReports()[0].Cause, "no such file or directory")

		// Without a pause, the writer cannot keep up.
		require.NoError(t, os.Mkdir(directory, 0o700))
		const burstCount = 2 * maxPendingBytes / maxFieldBytes
		synctest.Wait()
		for range burstCount {
			log.WriteEntry(Entry{Object: strings.Repeat("a", maxFieldBytes)})
		}
		time.Sleep(faultLifetime + time.Second)
		require.Empty(t, log.config.Faults.ListReports())
		require.NoError(t, log.Close())

		entries := readEntries(t, path)
		gaps := slices.DeleteFunc(slices.Clone(entries),
			func(entry Entry) bool { return entry.Operation != "AuditLogGap" })
		loggedCount := 0
		for _, gap := range gaps {
			var count int
			_, err := fmt.Sscanf(gap.Detail, "dropped=%d", &count)
			require.NoError(t, err)
			loggedCount += count
		}
		require.Greater(t, loggedCount, 3)
		require.Equal(t, 3+burstCount, len(entries)-len(gaps)+loggedCount)
		require.EqualValues(t, loggedCount, testutil.ToFloat64(log.droppedCount))
		require.EqualValues(t, len(entries)-len(gaps), testutil.ToFloat64(log.writtenCount))
	})
}

func TestGapIsLoggedOnceAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "audit.log")
		log := openLog(t, path, MinBytes)
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.Mkdir(path, 0o700), "makes every write fail")
		for range 3 {
			log.WriteEntry(Entry{})
		}
		require.NoError(t, log.Close())

		require.NoError(t, os.Remove(path))
		for range 2 {
			require.NoError(t, openLog(t, path, MinBytes).Close())
			entries := readEntries(t, path)
			require.Len(t, entries, 1)
			require.Equal(t, "AuditLogGap dropped=3", entries[0].Operation+" "+entries[0].Detail)
		}
	})
}

// readAfterKill writes one entry, and returns those of a log that is opened on a copy of the files at that moment.
func readAfterKill(t *testing.T) (entries []Entry) {
	synctest.Test(t, func(t *testing.T) {
		directory, copied := t.TempDir(), t.TempDir()
		log := openLog(t, filepath.Join(directory, "audit.log"), MinBytes)
		log.WriteEntry(Entry{Operation: "DeleteObject"})
		require.NoError(t, os.CopyFS(copied, os.DirFS(directory)))
		require.NoError(t, log.Close())
		for range 2 {
			require.NoError(t, openLog(t, filepath.Join(copied, "audit.log"), MinBytes).Close())
		}
		entries = readEntries(t, filepath.Join(copied, "audit.log"))
	})
	return entries
}

func TestGapIsLoggedOnceAfterAKill(t *testing.T) {
	entries := readAfterKill(t)
	require.Len(t, entries, 1)
	require.Equal(t, "AuditLogGap dropped=unknown", entries[0].Operation+" "+entries[0].Detail)
}

func TestKnownIssueKillLosesTheLastEntries(t *testing.T) {
	var violation error
	if !slices.ContainsFunc(readAfterKill(t), func(entry Entry) bool { return entry.Operation == "DeleteObject" }) {
		violation = errors.New("an acknowledged delete has no line")
	}
	knownissue.ExpectFailure(t, "bug-kill-loses-audit-lines.md", violation)
}

func BenchmarkWriteEntry(b *testing.B) {
	log, err := Open(Config{Path: filepath.Join(b.TempDir(), "audit.log"), MaxBytes: 64 << 20})
	require.NoError(b, err)
	for b.Loop() {
		log.WriteEntry(Entry{
			AccessKey: "PSABCDEFGHIJKLMNOPQR", Client: "192.0.2.1:40000", Operation: "PutObject", Bucket: "masters",
			Object: "studio/2027/take-0001.mov", VersionID: "0123456789abcdef01234567", Result: ResultOK,
			RequestID: "8000000000000001",
		})
	}
	require.NoError(b, log.Close())
}
