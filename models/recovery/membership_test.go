package recovery

import (
	"fmt"
	"testing"

	"github.com/poolstore/poolstore/models/explorer/explorertest"
)

var (
	growToFour      = []uint8{0b111, 0b1111, 0b1111}
	growToFive      = []uint8{0b1111, 0b11111}
	shrinkToTwo     = []uint8{0b111, 0b11, 0b11}
	replaceOneOfTwo = []uint8{0b11, 0b111, 0b101, 0b101}
)

func TestRestartIsSafeWhileTheVotersChange(t *testing.T) {
	changes := [][]uint8{shrinkToTwo, replaceOneOfTwo}
	if *fullFlag {
		changes = append(changes, growToFour, growToFive) // over 3 million and 2 million states
	}
	for _, voters := range changes {
		t.Run(fmt.Sprintf("%b", voters), func(t *testing.T) {
			t.Parallel()
			model := MembershipModel{Voters: voters, MaxElections: 1}
			explorertest.RequireSafe(t, model, model.NewState())
		})
	}
}

func TestEachRuleOfAChangeIsNecessary(t *testing.T) {
	models := []MembershipModel{
		{Voters: growToFour, Disabled: AwaitSettledMembership},
		{Voters: shrinkToTwo, Disabled: AwaitSettledMembership},
		{Voters: replaceOneOfTwo, Disabled: ReportLoggedMembership},
		{Voters: replaceOneOfTwo, Disabled: PollLearnersOfTwo},
	}
	if *fullFlag {
		models = append(models, MembershipModel{Voters: growToFive, Disabled: ComparePromotedLog})
	}
	for _, model := range models {
		t.Run(fmt.Sprintf("%b %s", model.Voters, model.Disabled), func(t *testing.T) {
			t.Parallel()
			model.MaxElections = 1
			explorertest.RequireViolation(t, model, model.NewState())
		})
	}
}
