package s3api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The decoder builds all attributes of a tag at once, which takes 30 times their size.
func TestOverlongStartTagIsRefused(t *testing.T) {
	var document struct{ Key string }
	attributes := strings.Repeat(` a=">"`, 10_000)
	require.ErrorContains(t, decodeXML([]byte("<Delete"+attributes+"/>"), "Delete", &document), "start tag")
	for _, text := range []string{attributes, "<![CDATA[<a" + attributes + "]]>", "<!-- <a" + attributes + " -->"} {
		require.NoError(t, decodeXML([]byte(`<Delete xmlns="s3"><Key>`+text+"</Key></Delete>"), "Delete", &document))
	}
}
