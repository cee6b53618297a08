package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestMemberOutsideTheActiveFormatIsRefused(t *testing.T) {
	const next = clustermap.NewestFormatVersion + 1
	supported, current := clustermap.GetSupportedFormats(), &clustermap.Map{}
	require.NoError(t, checkFormats(hello{from: 1, formats: supported}, current))

	upgraded := &clustermap.Map{FormatVersion: next}
	err := checkFormats(hello{from: 1, formats: supported}, upgraded)
	require.ErrorIs(t, err, ErrProtocolVersion)
	require.ErrorContains(t, err, "the calling node supports only format version "+supported.String())
	require.NoError(t, checkFormats(hello{formats: supported}, upgraded), "a waiting server is refused by pool add")

	outdated := hello{from: 1, formats: clustermap.FormatRange{Oldest: 2, Newest: 4}, activeFormat: 3}
	require.ErrorContains(t, checkFormats(outdated, current), "the cluster has format version 3, but the called node supports only")

	newer := hello{from: 1, formats: clustermap.FormatRange{Oldest: supported.Oldest, Newest: next}}
	require.NoError(t, checkFormats(newer, current))
	newer.activeFormat = next
	require.ErrorContains(t, checkFormats(newer, current), "the called node supports only")
}

func TestHelloOfTheFirstReleaseIsRefused(t *testing.T) {
	_, err := decodeHello([]byte("\x01\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00"))
	require.ErrorIs(t, err, ErrProtocolVersion)
}
