package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestForkCoversOnlyLogsThatEndBeforeIt(t *testing.T) {
	fork := Fork{Generation: 30, ParentGeneration: 20, Last: Position{Term: 5, Index: 100}}
	assert.True(t, fork.Covers(30, 20, Position{Term: 5, Index: 100}))
	assert.True(t, fork.Covers(30, 20, Position{Term: 5, Index: 90}))
	assert.False(t, fork.Covers(30, 20, Position{Term: 4, Index: 90}), "the original of a copy that has outgrown it")
	assert.False(t, fork.Covers(30, 20, Position{Term: 5, Index: 101}), "a longer log")
	assert.False(t, fork.Covers(30, 20, Position{Term: 6, Index: 90}), "a log of a later leader")
	assert.False(t, fork.Covers(30, 20, Position{Term: 4, Index: 101}), "the original of a restored copy")
	assert.False(t, fork.Covers(30, 10, Position{Term: 5, Index: 90}), "a log from before an earlier override")
	assert.False(t, fork.Covers(40, 20, Position{Term: 5, Index: 90}), "another override")
}
