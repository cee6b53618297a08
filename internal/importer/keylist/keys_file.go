package keylist

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// maxVersionIDBytes is S3's limit.
const maxVersionIDBytes = 1024

var (
	// otherSeparatorPattern matches a row of one field that ends with another separator, or with one and a version ID.
	otherSeparatorPattern = regexp.MustCompile(`(?i)([;|\t])\s*"?(?:null|[\w.+-]{31,}|version.?id)?"?[;|\s]*$|` +
		`( )(?:[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})\s*$`)
	headerPattern = regexp.MustCompile(`(?i)^version.?id$`)
)

type keysFileRow struct{ key, versionID string }

// ReadKeysFile reads CSV rows of a key and an optional version ID, in UTF-8 or in UTF-16 with a byte order mark.
// It sorts them in memory. The rows of one key keep their order.
func ReadKeysFile(file io.Reader) (Stream, error) {
	reader := csv.NewReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	reader.FieldsPerRecord, reader.ReuseRecord = -1, true
	var rows []keysFileRow
	for {
		fields, err := reader.Read()
		if err == io.EOF {
			break
		}
		if err != nil {
			return nil, fmt.Errorf("%w; the file must be CSV in UTF-8, with a comma between KEY and VERSION_ID, and a manifest needs --manifest", err)
		}
		row, err := parseRow(fields)
		if err != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d %w", line, err)
		}
		if isHeader := len(rows) == 0 && headerPattern.MatchString(row.versionID); row.key != "" && !isHeader {
			rows = append(rows, row)
		}
	}
	slices.SortStableFunc(rows, func(a, b keysFileRow) int { return strings.Compare(a.key, b.key) })
	return func(yield func(Entry, error) bool) {
		for index := 0; index < len(rows); {
			entry := Entry{Key: rows[index].key}
			for ; index < len(rows) && rows[index].key == entry.Key; index++ {
				entry.Versions = append(entry.Versions, Version{ID: rows[index].versionID})
			}
			if !yield(entry, nil) {
				return
			}
		}
	}, nil
}

// parseRow returns an empty key for a row without content. Its errors continue a sentence that begins with "line N".
func parseRow(fields []string) (row keysFileRow, err error) {
	text := strings.Join(fields, ",")
	if row.key = fields[0]; len(fields) > 1 {
		row.versionID = strings.TrimSpace(fields[1])
	}
	switch {
	case !utf8.ValidString(text) || strings.ContainsRune(text, 0):
		return row, fmt.Errorf("is not UTF-8 (%.60q); save the file as UTF-8", text)
	case strings.Trim(text, ", \t") == "" || text == "sep=,": // a spreadsheet's note of its separator
		return keysFileRow{}, nil
	case strings.ContainsRune(text, '\r'):
		return row, errors.New("contains a carriage return; save the file with LF or CRLF line endings")
	case len(fields) == 1 && strings.ContainsAny(text, ";|\t ") && otherSeparatorPattern.MatchString(text):
		match := otherSeparatorPattern.FindStringSubmatch(text)
		return row, fmt.Errorf("has the separator %q (%.200q), and a comma is expected; if all of it is a key, add a comma behind it",
			match[1]+match[2], text)
	case row.key == "" || len(fields) > 2 && strings.TrimSpace(strings.Join(fields[2:], "")) != "":
		return row, fmt.Errorf("must be KEY or KEY,VERSION_ID, not %.200q; put a key with a comma in double quotes", text)
	case len(row.key) > clustermap.MaxObjectKeyBytes || len(row.versionID) > maxVersionIDBytes:
		return row, fmt.Errorf("has a key of %d bytes and a version ID of %d; the limits are %d and %d", len(row.key),
			len(row.versionID), clustermap.MaxObjectKeyBytes, maxVersionIDBytes)
	}
	return row, nil
}
