//go:build !linux

package chaos

import (
	"errors"

	"github.com/poolstore/poolstore/internal/devcluster"
)

func failWrites(*devcluster.Node) error { return errors.New("the fault write-errors needs Linux") }

func exhaustDescriptors(*devcluster.Node) (func() error, error) {
	return nil, errors.New("the fault descriptors needs Linux")
}
