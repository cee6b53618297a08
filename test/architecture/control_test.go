package architecture

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestControlDecisionsUseNoNetworkDiskOrTimer(t *testing.T) {
	visitSelectors(t, "control/internal/*/*.go", func(fileName, selector string) {
		if selector != "rpc.NewError" {
			assert.NotRegexp(t, `^((net|http|rpc|os|context|sync)\.|drive\.(FS|Open|ReadFile|WriteFile)|time\.(Sleep|After|New))`, selector, fileName)
		}
	})
}
