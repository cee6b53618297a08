package s3api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestNonASCIIMetadataIsReturnedInAFormThatCanBeSentBack(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		const name = "x-amz-meta-t"
		putAndRead := func(value string, headers ...string) string {
			g.requireSuccess(t, http.MethodPut, "/videos/key", "", name, value)
			return map[string][]string(g.requireSuccess(t, http.MethodHead, "/videos/key", "", headers...).Header())[name][0] // The name is sent in lowercase.
		}
		for value, expected := range map[string]string{
			"Summer": "Summer", "Été": "=?UTF-8?B?w4l0w6k=?=", "\xc9t\xe9": "=?ISO-8859-1?B?yXTp?=", "=?utf-8?q?a?=": "=?utf-8?q?a?=",
		} {
			require.Equal(t, expected, putAndRead(value))
			require.Equal(t, expected, putAndRead(expected))
			require.Equal(t, value, putAndRead(value, clustermap.ImportIDHeader, "id"))
		}
		for _, largest := range []string{strings.Repeat("é", 1023) + "a", strings.Repeat("\xe9", 2047)} {
			encoded := putAndRead(largest)
			require.Equal(t, encoded, putAndRead(encoded))
		}
	})
}
