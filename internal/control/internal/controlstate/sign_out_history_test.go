package controlstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestSignOutsDisplaceNoOtherCommandFromFormatVersion6(t *testing.T) {
	for format, expectsCommand := range map[clustermap.FormatVersion]bool{clustermap.FormatVersion5: false, clustermap.FormatVersion6: true} {
		s := &State{Map: &clustermap.Map{FormatVersion: format}}
		s.recordOperation(Operation{ID: "revocation", Kind: KindKeyRevoke})
		for index := range maxOperations {
			s.recordOperation(Operation{ID: fmt.Sprint(index), Kind: KindSessionEnd})
		}
		_, hasCommand := s.FindOperation("revocation")
		require.Equal(t, expectsCommand, hasCommand, format)
		require.Len(t, s.Operations, maxOperations)
	}
}
