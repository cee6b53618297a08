package httpserver

import (
	"bufio"
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzParseHead requires that net/http reads each accepted head as the same request, with the same boundaries.
func FuzzParseHead(f *testing.F) {
	for _, sample := range sampleRequests {
		f.Add([]byte(sample.text[:min(len(sample.text), 200)]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed := http.Request{Header: http.Header{}}
		headBytes := parseHead(data, &parsed, nil)
		if headBytes == 0 {
			return
		}
		source := bytes.NewReader(data)
		reader := bufio.NewReader(source)
		expected, err := http.ReadRequest(reader)
		require.NoError(t, err)
		require.Equal(t, len(data)-source.Len()-reader.Buffered(), headBytes)
		expected.Body = nil
		require.Equal(t, expected, &parsed)
	})
}
