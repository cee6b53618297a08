package architecture

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The journal is exempt, because its entries describe the code at the time of writing.
func TestDocsCiteOnlyTestsThatExist(t *testing.T) {
	declaration := regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Benchmark)\w+)\(`)
	citation := regexp.MustCompile(`\b(?:Test|Fuzz|Benchmark)[A-Z]\w+`)
	root, isDeclared, citingFiles := os.DirFS("../.."), map[string]bool{}, map[string]string{}
	require.NoError(t, fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		isDocument := strings.HasSuffix(path, ".md")
		if path == "journal" {
			return fs.SkipDir
		} else if err != nil || !isDocument && !strings.HasSuffix(path, "_test.go") {
			return err
		}
		content, err := fs.ReadFile(root, path)
		if isDocument {
			for _, name := range citation.FindAllString(string(content), -1) {
				citingFiles[name] = path
			}
		} else {
			for _, match := range declaration.FindAllStringSubmatch(string(content), -1) {
				isDeclared[match[1]] = true
			}
		}
		return err
	}))
	require.NotEmpty(t, citingFiles)
	for name, path := range citingFiles {
		assert.True(t, isDeclared[name], "%s cites %s, which does not exist", path, name)
	}
}
