package migration

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestVersionWhoseNewLocationIsWrongStaysOnItsSource(t *testing.T) {
	for name, test := range map[string]struct {
		corrupt     func(*mover)
		failedCount int
	}{
		"no error":          {func(*mover) {}, 0},
		"order of ranges":   {func(m *mover) { slices.Reverse(m.copies[0].location); slices.Reverse(m.copies[1].location) }, 2},
		"another body":      {func(m *mover) { slices.Reverse(m.copies) }, 2},
		"offset of a range": {func(m *mover) { m.copies[0].location[0].Offset++ }, 1},
		"extent of a range": {func(m *mover) { m.copies[0].location[0].Extent++ }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				versions := f.putInterleavedVersions(2, 5, 1000)
				f.HandOff(catalogtest.GetAllSlots(), 2)
				f.startRun()
				fence, entries := f.readEntries(1, versions[0])
				leader := f.WaitForLeader(1).ID
				m := f.services[leader].newMover(leader, 1, batchHeader{fence: fence, groupSlots: 1}, entries)
				m.reportTime.Store(time.Now().UnixNano()) // it then asks for no permit
				g := m.groupBodies(nil)[0]
				g.copier = m.newCopier(t.Context(), fence, g.slots, g.listRanges(), false)
				defer g.copier.writer.Close()
				require.NoError(t, g.copier.copyAndVerify(t.Context(), len(g.bodies)))
				m.checkBodies(g)

				test.corrupt(m)
				require.NoError(t, m.commitRecords(t.Context(), func() {}))
				require.EqualValues(t, test.failedCount, f.getSummary(1).Stored.Versions)
				for index, failure := range m.moveFailures { // newest first
					expectedSet := clustermap.SetID(2)
					if failure.isFailure() {
						require.Equal(t, clustermap.FailureUnverified, failure.Kind)
						expectedSet = 1
					}
					f.requireStoredIn(expectedSet, versions[len(versions)-1-index])
				}
			})
		})
	}
}
