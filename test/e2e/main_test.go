// Package e2e_test tests poolstore as its users run it: real processes, sockets and disks.
package e2e_test

import (
	"testing"

	"github.com/poolstore/poolstore/test/harness"
)

func TestMain(m *testing.M) { harness.RunMain(m) }
