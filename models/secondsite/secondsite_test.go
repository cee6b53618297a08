package secondsite

import (
	"testing"

	"github.com/poolstore/poolstore/models/explorer/explorertest"
)

func TestProtocolIsSafe(t *testing.T) { explorertest.RequireSafe(t, Model{}, NewState()) }

func TestEachRuleIsNecessary(t *testing.T) {
	for _, rule := range []Rule{
		RequireAnchor, FenceAtDelete, RejectOlderReads, ResendAfterRejection, SampleBeforeView, CompareEpochs,
		MoveHighestPosition, KeepHighestPosition, CompareGenerations, DeleteOnlyIfLogged, DrainBeforePromotion, Quarantine,
		ClearOutbox,
	} {
		t.Run(string(rule), func(t *testing.T) { explorertest.RequireViolation(t, Model{Disabled: rule}, NewState()) })
	}
}
