package httpserver

import (
	"bufio"
	"net/http"
	"strings"
	"unsafe"
)

// impliedCacheControl is the very string that net/http adds as Cache-Control to a request with "Pragma: no-cache".
var impliedCacheControl = func() string {
	request, err := http.ReadRequest(bufio.NewReader(strings.NewReader("GET / HTTP/1.1\r\nPragma: no-cache\r\n\r\n")))
	if err != nil {
		panic(err)
	}
	return request.Header.Get("Cache-Control")
}()

// removeImpliedCacheControl keeps an upload from storing a header that its client did not send. Only the
// address tells the two apart: net/http adds a constant, and allocates each value that it has received.
func removeImpliedCacheControl(header http.Header) {
	if values := header["Cache-Control"]; len(values) == 1 && values[0] != "" &&
		unsafe.StringData(values[0]) == unsafe.StringData(impliedCacheControl) {
		delete(header, "Cache-Control")
	}
}
