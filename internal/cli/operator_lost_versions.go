package cli

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/display"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
)

var errTwoOutputFormats = operatorUsageError{errors.New("use either --csv or --json")}

var lossColumns = []string{"kind", "bucket", "key", "key_url", "version_id", "part_number", "size", "time", "end_time", "slots"}

// lostVersionSource passes lost versions to visit, a page at a time, until that fails.
type lostVersionSource func(visit func([]archive.LostVersion) error) error

func newObjectLostCommand() *cobra.Command {
	var isCSV bool
	command := newOperatorCommand("lost", "List the versions that are listed, but whose bodies no set has", func(s *operatorSession) error {
		return s.streamLostVersions(s.scanBodilessVersions(0), isCSV)
	})
	command.Long = command.Short + `.

These are the bodies that "poolstore migration accept-loss" has given up, and those of an abandoned set whose
versions a client had changed during a move. It reads every record of every set. "poolstore set lost" names
the bodies that a restore has lost, and describes --csv.`
	command.Flags().BoolVar(&isCSV, "csv", false, "print the list as CSV")
	return command
}

// scanBodilessVersions is the source of the versions that have a record and no body: all, or those in the slots of abandonedSet.
func (s *operatorSession) scanBodilessVersions(abandonedSet clustermap.SetID) lostVersionSource {
	return func(visit func([]archive.LostVersion) error) error {
		isListed := map[[3]string]bool{}
		for cursor := (&archive.BodilessCursor{AbandonedSet: abandonedSet}); cursor != nil; {
			page, err := s.client.ListBodilessVersions(s.ctx, *cursor)
			if err != nil {
				return err
			}
			var versions []archive.LostVersion
			for _, version := range page.Versions {
				name := [3]string{version.Bucket, version.Key, version.VersionID}
				if !isListed[name] {
					isListed[name], versions = true, append(versions, version)
				}
			}
			if err := visit(versions); err != nil {
				return err
			}
			cursor = page.Next
		}
		return nil
	}
}

// streamLossesOfReplica serves `set lost --catalog`.
func (s *operatorSession) streamLossesOfReplica(set clustermap.SetID, directory string, isCSV bool) error {
	page, err := s.client.ListSetLosses(s.ctx, archive.LossQuery{Set: set})
	if err != nil {
		return err
	} else if page.Abandonment == nil {
		return fmt.Errorf("set %d is not abandoned, and --catalog names only the versions of an abandoned set", set)
	}
	identity := catalogserver.ReplicaIdentity{ClusterID: page.ClusterID, Set: set}
	return s.streamLostVersions(s.scanStoppedReplica(identity, page.Position, directory), isCSV)
}

// scanStoppedReplica is the source of the versions that the replica in directory has, and the cluster lacks.
// After the last page it fails if the replica is behind committedPosition.
func (s *operatorSession) scanStoppedReplica(identity catalogserver.ReplicaIdentity, committedPosition uint64, directory string) lostVersionSource {
	return func(visit func([]archive.LostVersion) error) (err error) {
		scratchDirectory, err := os.MkdirTemp("", "poolstore-catalog-")
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(scratchDirectory)) }()
		store, err := catalogserver.OpenStoppedReplica(identity, drive.GetOSFS(directory), drive.GetOSFS(scratchDirectory))
		if err != nil {
			return fmt.Errorf("cannot read --catalog %s: %w", directory, err)
		}
		defer func() { err = errors.Join(err, store.Close()) }()
		var candidates []archive.Candidate
		checkCandidates := func() error {
			lost, err := s.client.SelectLostVersions(s.ctx, candidates)
			if candidates = candidates[:0]; err != nil {
				return err
			}
			return visit(lost)
		}
		var checkErr error
		scanErr := store.GetLocalReader().ScanRecords(catalog.GetAllSlots(), nil, func(key record.Key, value record.Value) bool {
			if key.Kind() != record.KindVersion || !value.IsLive() {
				return true
			}
			var stored record.Record
			if stored, checkErr = record.Decode(key, value); checkErr == nil {
				if candidates = append(candidates, archive.NewCandidate(&stored)); len(candidates) == archive.MaxCandidates {
					checkErr = checkCandidates()
				}
			}
			return checkErr == nil
		})
		if err := cmp.Or(scanErr, checkErr); err != nil {
			return err
		}
		if err := checkCandidates(); err != nil {
			return err
		}
		progress, err := store.ReadProgress()
		if err == nil && progress.Position < committedPosition {
			err = fmt.Errorf("the list is incomplete: the replica in %s ends at position %d, and set %d had reached at least %d; "+
				"use the replica of another node, if one has survived", directory, progress.Position, identity.Set, committedPosition)
		}
		return err
	}
}

// streamLostVersions prints each page as it arrives, because a set can have lost more versions than fit into memory.
func (s *operatorSession) streamLostVersions(source lostVersionSource, isCSV bool) error {
	if isCSV && s.isJSON {
		return errTwoOutputFormats
	} else if isCSV {
		writer := csv.NewWriter(s.output)
		if err := writer.Write(lossColumns); err != nil {
			return err
		}
		return source(func(versions []archive.LostVersion) error { return writer.WriteAll(formatLostVersionRows(versions)) })
	}
	var versionCount int64
	err := source(func(versions []archive.LostVersion) error {
		if s.isJSON {
			printJSONElements(s.printer, versions, versionCount == 0)
		} else if len(versions) > 0 {
			s.printLostVersions(versions)
		}
		versionCount += int64(len(versions))
		return s.writeErr
	})
	switch {
	case s.isJSON && versionCount > 0:
		s.printLine("]")
	case err == nil:
		return s.printResult([]archive.LostVersion{}, func() { s.printLine("%s versions are lost.", humanize.Comma(versionCount)) })
	}
	return err
}

func (p *printer) printLostVersions(versions []archive.LostVersion) {
	printTable(p, "BUCKET\tKEY\tVERSION\tSIZE\tMODIFIED", versions, func(version archive.LostVersion) []any {
		id := version.VersionID
		if id == "" {
			id = fmt.Sprintf("part %d of an upload", version.PartNumber)
		} else if version.IsReadable {
			id += " (readable now; do not delete)"
		}
		return []any{version.Bucket, version.Key, id, display.FormatBytes(version.Size), display.FormatTime(version.ModTime)}
	})
}

func formatCSVTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339Nano) }

func formatLostVersionRows(versions []archive.LostVersion) (rows [][]string) {
	for _, version := range versions {
		kind, partNumber := "version", ""
		if version.VersionID == "" {
			kind, partNumber = "part", strconv.Itoa(version.PartNumber)
		} else if version.IsReadable {
			kind = "readable"
		}
		rows = append(rows, []string{
			kind, version.Bucket, escapeFormula(version.Key), encodeKey(version.Key), escapeFormula(version.VersionID),
			partNumber, strconv.FormatInt(version.Size, 10), formatCSVTime(version.ModTime), "", "",
		})
	}
	return rows
}
