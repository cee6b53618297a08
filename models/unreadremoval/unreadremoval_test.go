package unreadremoval

import (
	"testing"

	"github.com/poolstore/poolstore/models/explorer/explorertest"
)

func TestProtocolIsSafe(t *testing.T) {
	explorertest.RequireSafe(t, Model{}, NewState(false))
	explorertest.RequireSafe(t, Model{}, NewState(true))
}

func TestEachRuleIsNecessary(t *testing.T) {
	for _, rule := range []Rule{
		RequireSealEpoch, RecordUnreadRemovals, RecordKeyedRemovals, RecordRelocations, SampleBeforeScan, RaiseFloor,
		StoreChanges, RequireSealedNeighbours, RequireNeighbourEpochs,
	} {
		t.Run(string(rule), func(t *testing.T) { explorertest.RequireViolation(t, Model{Disabled: rule}, NewState(false)) })
	}
}
