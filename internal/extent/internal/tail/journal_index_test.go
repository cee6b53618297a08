package tail

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/extent/internal/base"
)

func TestCopiesAreFetchedOnceWhenTheirJournalsHaveChanged(t *testing.T) {
	const leader, first, second, third = base.MemberSet(1), base.MemberSet(2), base.MemberSet(4), base.MemberSet(8)
	var index JournalIndex
	index.AppendRuns(JournalSpan{10, leader | first | second}, JournalSpan{20, leader | second | third},
		JournalSpan{30, leader | first | third}, JournalSpan{40, leader})
	newPart := func(end int64, member base.MemberSet) SourcePart { return SourcePart{end, Source{member, true}} }
	require.Equal(t, []SourcePart{newPart(20, second), newPart(30, first), newPart(40, leader)},
		index.PlanSources(0, 40, 0, leader))
	require.Equal(t, []SourcePart{newPart(10, first), newPart(30, third)}, index.PlanSources(9, 21, third, leader))
	require.Equal(t, []SourcePart{newPart(20, leader)}, index.PlanSources(10, 20, leader, leader))
	require.Empty(t, index.PlanSources(40, 50, 0, 0))
}
