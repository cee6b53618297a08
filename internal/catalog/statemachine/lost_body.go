package statemachine

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

// evaluateMarkBodyLost writes a revision that needs no body. The owner's receipt for it then covers the damaged copy
// on the source, as it does after a transition. A tiered version loses only its restored copy.
func evaluateMarkBodyLost(k *keyContext, sequence record.Sequence) ([]byte, error) {
	version, err := k.requireVersion(catalog.Selector{Sequence: sequence})
	if err != nil || !version.value.NeedsBody() {
		return nil, err
	}
	if !k.mayBeOnSource(sequence) || version.stored.HasLocation() {
		return nil, fmt.Errorf("%w: the body of version %s is at its owner, and not on a source", catalog.ErrPreconditionFailed, sequence.FormatID())
	}
	mutable, err := version.value.DecodeMutable()
	if err != nil {
		return nil, err
	}
	mutable.RestoreExpiry, mutable.IsBodyLost = 0, !mutable.IsTiered()
	k.replaceMutable(version, &mutable, nil)
	return nil, nil
}
