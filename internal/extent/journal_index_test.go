package extent

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopiesAreFetchedOnceWhenTheirJournalsHaveChanged(t *testing.T) {
	const leader, first, second, third = MemberSet(1), MemberSet(2), MemberSet(4), MemberSet(8)
	var index journalIndex
	index.appendRuns(journalSpan{10, leader | first | second}, journalSpan{20, leader | second | third},
		journalSpan{30, leader | first | third}, journalSpan{40, leader})
	newPart := func(end int64, member MemberSet) sourcePart { return sourcePart{end, stagedSource{member, true}} }
	require.Equal(t, []sourcePart{newPart(20, second), newPart(30, first), newPart(40, leader)},
		index.planSources(0, 40, 0, leader))
	require.Equal(t, []sourcePart{newPart(10, first), newPart(30, third)}, index.planSources(9, 21, third, leader))
	require.Equal(t, []sourcePart{newPart(20, leader)}, index.planSources(10, 20, leader, leader))
	require.Empty(t, index.planSources(40, 50, 0, 0))
}
