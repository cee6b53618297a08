package architecture

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.+)$`)
	// punctuationPattern matches what GitHub omits from a heading's anchor.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	// relativeLinkPattern and pagePathPattern each capture a path and an anchor.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]+))?\)`)
	pagePathPattern     = regexp.MustCompile(`\b(docs/[\w/-]+\.md)(?:#([\w-]+))?`)
)

func listAnchors(document string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(document, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

// The journal is exempt, because its entries describe the repository at the time of writing.
func TestLinksAndCitedPagesExist(t *testing.T) {
	root := os.DirFS("../..")
	checkTarget := func(source, target, anchor string) {
		if _, err := fs.Stat(root, target); assert.NoError(t, err, source) && anchor != "" {
			document, err := fs.ReadFile(root, target)
			require.NoError(t, err)
			assert.True(t, slices.Contains(listAnchors(string(document)), anchor), "%s: %s has no heading #%s", source, target, anchor)
		}
	}
	require.NoError(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "journal", "bin", "dist", "node_modules"}, entry.Name()) {
			return fs.SkipDir
		} else if err != nil || !slices.Contains([]string{".md", ".go", ".sh", ".yml", ".yaml", ".service"}, path.Ext(name)) && name != "Makefile" {
			return err
		}
		content, err := fs.ReadFile(root, name)
		if path.Ext(name) != ".md" {
			for _, match := range pagePathPattern.FindAllStringSubmatch(string(content), -1) {
				checkTarget(name, match[1], match[2])
			}
			return err
		}
		for _, match := range relativeLinkPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(string(content), ""), -1) {
			if match[1] == "" {
				match[1] = path.Base(name)
			}
			checkTarget(name, path.Join(path.Dir(name), match[1]), match[2])
		}
		return err
	}))
}
