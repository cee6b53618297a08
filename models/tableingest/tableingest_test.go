package tableingest

import (
	"testing"

	"github.com/poolstore/poolstore/models/explorer/explorertest"
)

func TestProtocolIsSafe(t *testing.T) {
	explorertest.RequireSafe(t, Model{}, State{})
}

func TestEachRuleIsNecessary(t *testing.T) {
	for _, rule := range []Rule{
		HideUntilAccepted, IngestBeforeApply, CheckFile, RefuseLateIngestion, MarkInsideTable, SnapshotTables, RequireQuorum,
		KeepUntilDecided, KeepFileUntilFlushed,
	} {
		t.Run(string(rule), func(t *testing.T) { explorertest.RequireViolation(t, Model{Disabled: rule}, State{}) })
	}
}
