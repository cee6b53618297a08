package auth

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// AppendEscapedPath appends path in the percent-encoding of SigV4, which escapes
// every byte except slashes and RFC 3986's unreserved characters.
func AppendEscapedPath(buffer []byte, path string) []byte { return appendEscaped(buffer, path, true) }

// escapeQueryValue is like AppendEscapedPath, but also escapes slashes.
func escapeQueryValue(value string) string {
	return string(appendEscaped(make([]byte, 0, 128), value, false))
}

func appendEscaped(buffer []byte, text string, keepSlash bool) []byte {
	const digits = "0123456789ABCDEF"
	for index := range len(text) {
		switch char := text[index]; {
		case 'a' <= char && char <= 'z', '0' <= char && char <= '9', 'A' <= char && char <= 'Z',
			char == '-', char == '_', char == '.', char == '~', char == '/' && keepSlash:
			buffer = append(buffer, char)
		default:
			buffer = append(buffer, '%', digits[char>>4], digits[char&15])
		}
	}
	return buffer
}

func appendStrings(buffer []byte, texts ...string) []byte {
	for _, text := range texts {
		buffer = append(buffer, text...)
	}
	return buffer
}

func appendLines(buffer []byte, lines ...string) []byte {
	for _, line := range lines {
		buffer = append(append(buffer, line...), '\n')
	}
	return buffer
}

func appendCanonicalRequest(buffer []byte, request *http.Request, query url.Values, signedHeaders, payloadHash string) []byte {
	buffer = appendLines(buffer, request.Method)
	buffer = append(AppendEscapedPath(buffer, cmp.Or(request.URL.Path, "/")), '\n')
	buffer = append(appendCanonicalQuery(buffer, query), '\n')
	for name := range strings.SplitSeq(signedHeaders, ";") {
		buffer = append(append(buffer, name...), ':')
		buffer = append(appendCanonicalHeader(buffer, request, name), '\n')
	}
	return append(appendLines(buffer, "", signedHeaders), payloadHash...)
}

func appendCanonicalQuery(buffer []byte, query url.Values) []byte {
	if len(query) == 0 {
		return buffer
	}
	pairs := make([][2]string, 0, 8)
	for name, values := range query {
		if name == "X-Amz-Signature" {
			continue
		}
		for _, value := range values {
			pairs = append(pairs, [2]string{escapeQueryValue(name), escapeQueryValue(value)})
		}
	}
	slices.SortFunc(pairs, func(left, right [2]string) int { return slices.Compare(left[:], right[:]) })
	for index, pair := range pairs {
		if index > 0 {
			buffer = append(buffer, '&')
		}
		buffer = appendStrings(buffer, pair[0], "=", pair[1])
	}
	return buffer
}

// appendCanonicalHeader appends the values of the header with the lowercase name.
func appendCanonicalHeader(buffer []byte, request *http.Request, name string) []byte {
	if name == "host" {
		return append(buffer, cmp.Or(request.Host, request.URL.Host)...)
	}
	// http.CanonicalHeaderKey would allocate for every x-amz-* name.
	canonicalName := append(make([]byte, 0, 64), name...)
	for index, char := range canonicalName {
		if 'a' <= char && char <= 'z' && (index == 0 || name[index-1] == '-') {
			canonicalName[index] -= 'a' - 'A'
		}
	}
	values := request.Header[string(canonicalName)]
	if values == nil {
		// net/http moves these headers out of the map.
		switch name {
		case "content-length":
			return strconv.AppendInt(buffer, request.ContentLength, 10)
		case "expect":
			return append(buffer, "100-continue"...)
		case "transfer-encoding":
			values = request.TransferEncoding
		}
	}
	for index, value := range values {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = append(buffer, collapseSpaces(value)...)
	}
	return buffer
}

func collapseSpaces(value string) string {
	if strings.IndexByte(value, ' ') < 0 && strings.IndexByte(value, '\t') < 0 {
		return value
	}
	return strings.Join(strings.FieldsFunc(value, func(char rune) bool { return char == ' ' || char == '\t' }), " ")
}
