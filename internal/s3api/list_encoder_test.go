package s3api

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
)

func TestListedKeysStayText(t *testing.T) {
	for urlEncode, expected := range map[bool]string{
		false: "<Key>&#60;a&#62;&#38; +/&#13;&#1;ü</Key>",
		true:  "<Key>%3Ca%3E%26%20%2B/%0D%01%C3%BC</Key>",
	} {
		encoder := listEncoder{urlEncode: urlEncode}
		encoder.appendKey("Key", "<a>& +/\r\x01ü")
		require.Equal(t, expected, string(encoder.buffer))
	}
}

func TestListedTimesAreTruncated(t *testing.T) {
	require.Equal(t, "1970-01-01T00:00:01.000Z", formatModTime(1_999_999_999))
}

func BenchmarkEncodeVersionPage(b *testing.B) {
	page := &catalog.ListPage{Entries: make([]catalog.ListEntry, maxPageEntries)}
	for index := range page.Entries {
		page.Entries[index].Key, page.Entries[index].ModTime = fmt.Sprintf("videos/2024/%08d.mp4", index), time.Now().UnixNano()
	}
	encoder := listEncoder{page: page, urlEncode: true}
	b.ReportAllocs()
	for b.Loop() {
		encoder.buffer = encoder.buffer[:0]
		encoder.appendVersions()
	}
}
