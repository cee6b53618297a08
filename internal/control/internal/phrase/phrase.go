// Package phrase formats lists and counts for the messages of the control plane.
package phrase

import (
	"fmt"
	"strings"
)

// FormatList joins items for a message, abbreviating a long list.
func FormatList[T any](items []T) string {
	const limit = 20
	texts := make([]string, 0, limit+1)
	for _, item := range items[:min(len(items), limit)] {
		texts = append(texts, fmt.Sprint(item))
	}
	if len(items) > limit {
		texts = append(texts, fmt.Sprintf("and %d more", len(items)-limit))
	}
	return strings.Join(texts, ", ")
}

// FormatCount returns count with noun in the singular or plural.
func FormatCount(count int, noun string) string {
	switch count {
	case 0:
		return "no " + noun + "s"
	case 1:
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
