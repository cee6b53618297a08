// Package architecture checks the imports against the package table in docs/internals/architecture.md.
package architecture

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/poolstore/poolstore/"

// readPackageOrder returns the names in the first column of the table, in reading order.
func readPackageOrder(t *testing.T) (names []string) {
	document, err := os.ReadFile("docs/internals/architecture.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(document), "## Packages")
	for line := range strings.Lines(section) {
		if strings.HasPrefix(line, "| `") {
			for name := range strings.SplitSeq(strings.Split(line, "|")[1], ",") {
				names = append(names, strings.Trim(name, " `"))
			}
		}
	}
	return names
}

// getTableName returns the table's name for a directory. A subpackage has that of its parent.
func getTableName(directory string) string {
	if name, isInternal := strings.CutPrefix(directory, "internal/"); isInternal {
		directory, _, _ = strings.Cut(name, "/")
	}
	return directory
}

func TestImportsPointDownThePackageTable(t *testing.T) {
	t.Chdir("../..")
	order := readPackageOrder(t)
	checkFile := func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		importerIndex := slices.Index(order, getTableName(path.Dir(filepath.ToSlash(name))))
		for _, spec := range file.Imports {
			imported, isInModule := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), modulePrefix)
			if isInModule && (importerIndex < 0 || slices.Index(order, getTableName(imported)) < importerIndex) {
				t.Errorf("%s imports %s: docs/internals/architecture.md must list both packages, the importer first", name, imported)
			}
		}
		return nil
	}
	require.NoError(t, filepath.WalkDir("cmd", checkFile))
	require.NoError(t, filepath.WalkDir("internal", checkFile))
}
