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
		ClearOutbox, SendSuccessorsFirst,
	} {
		t.Run(string(rule), func(t *testing.T) { explorertest.RequireViolation(t, Model{Disabled: rule}, NewState()) })
	}
}

func TestChangesOfRoleAreSafe(t *testing.T) {
	for _, isPaired := range []bool{false, true} {
		explorertest.RequireSafe(t, RoleModel{CommandCount: 3}, NewRoleState(isPaired))
	}
}

func TestEachRuleOfRolesIsNecessary(t *testing.T) {
	for rule, isPaired := range map[Rule]bool{
		LogPairingFirst: false, StopBeforeEmptinessCheck: false, CountDeletions: false, RememberRefusals: false, FenceAfterRefusal: false,
		RememberFormerState: true, EndTokenAtResume: true, EndTokenOfCommand: true, LogPromotionFirst: true, ResumeEarlierToken: true,
		ResumeAfterDeletion: true, UseClock: true, BreakTies: true,
	} {
		t.Run(string(rule), func(t *testing.T) {
			explorertest.RequireViolation(t, RoleModel{Disabled: rule, CommandCount: 3}, NewRoleState(isPaired))
		})
	}
}
