package tablemerge

import (
	"testing"

	"github.com/poolstore/poolstore/models/explorer/explorertest"
)

func TestProtocolIsSafe(t *testing.T) {
	explorertest.RequireSafe(t, Model{}, NewState())
}

func TestEachRuleIsNecessary(t *testing.T) {
	for _, rule := range []Rule{
		MergeTables, PreferRecordLocation, FenceAcceptance, RequireExtent, ReconcileChanges, AcceptSpanOnce, CloseSpanOnImport,
		RequireSoleSource, RequireNoOlderCopy, PurgeEveryCopy, RemoveEveryCopy, ScanTablesBeforeDrop, ReceiptNeedsAcceptance,
	} {
		t.Run(string(rule), func(t *testing.T) { explorertest.RequireViolation(t, Model{Disabled: rule}, NewState()) })
	}
}
