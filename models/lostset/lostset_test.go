package lostset

import (
	"testing"

	"github.com/poolstore/poolstore/models/explorer/explorertest"
)

// The sets 1 and 2 are symmetric, so the first owner and one other set are all the victims.
const firstOwner, laterOwner = 0, 1

func TestProtocolIsSafe(t *testing.T) {
	for _, isTiering := range []bool{false, true} {
		explorertest.RequireSafe(t, Model{IsTiering: isTiering}, NewState(firstOwner))
		explorertest.RequireSafe(t, Model{IsTiering: isTiering}, NewState(laterOwner))
	}
}

func TestEachRuleIsNecessary(t *testing.T) {
	for model, victim := range map[Model]uint8{
		{ArchiveBeforeExtentDrop, false}: firstOwner, {ArchiveBeforeReceipt, false}: laterOwner, {ArchiveBeforeSourceDrop, false}: firstOwner,
		{ReplayHandoffs, false}: firstOwner, {FenceReceipts, false}: laterOwner, {AskForSources, false}: laterOwner,
		{ArchiveBeforeRemoteDelete, true}: firstOwner, {ArchiveBeforeTaskMove, true}: firstOwner, {CheckVersionBeforeRemoteDelete, true}: firstOwner,
		{CheckSourcesBeforeRemoteDelete, true}: laterOwner,
	} {
		t.Run(string(model.Disabled), func(t *testing.T) { explorertest.RequireViolation(t, model, NewState(victim)) })
	}
}
