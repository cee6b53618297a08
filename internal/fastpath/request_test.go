package fastpath

import (
	"bufio"
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

const plainHead = "PUT /bucket/a%20b//..?versionId=1 HTTP/1.1\r\nHost: localhost:9000\r\nx-amz-date:\t1 \r\nConnection: Keep-Alive\r\nContent-Length: 3\r\n\r\n"

var unusualHeads = []string{
	"POST / HTTP/1.1\r\nHost: a\r\n\r\n",
	"GET / HTTP/1.0\r\nHost: a\r\n\r\n",
	"GET http://b/ HTTP/1.1\r\nHost: a\r\n\r\n",
	"GET /%zz HTTP/1.1\r\nHost: a\r\n\r\n",
	"GET / HTTP/1.1\r\n\r\n",
	"GET / HTTP/1.1\r\nHost: a\r\n",
	"GET / HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n",
	"GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: a\r\nA: b\nContent-Length: 1\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: a\r\nA: b\r\n Content-Length: 1\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length : 1\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: +1\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 65537\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\ncontent-length: 2\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\ntransfer-encoding: chunked\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n",
}

func TestOnlyPlainHeadsAreAccepted(t *testing.T) {
	var parser requestParser
	for _, head := range append(unusualHeads, plainHead) {
		request, _ := parser.parseHead([]byte(head))
		require.Equal(t, head == plainHead, request != nil, "%q", head)
	}
}

// FuzzParseHead checks that net/http reads every accepted head as the same request with the same end.
func FuzzParseHead(f *testing.F) {
	for _, head := range append(unusualHeads, plainHead) {
		f.Add([]byte(head))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var parser requestParser
		parser.parseHead([]byte(plainHead))
		actual, headBytes := parser.parseHead(data)
		if actual == nil {
			return
		}
		reader := bufio.NewReaderSize(bytes.NewReader(data), len(data))
		expected, err := http.ReadRequest(reader)
		require.NoError(t, err)
		expected.Body = nil
		require.Equal(t, expected, actual)
		require.Equal(t, len(data)-reader.Buffered(), headBytes)
	})
}
