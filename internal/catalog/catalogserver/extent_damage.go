package catalogserver

import (
	"context"

	"github.com/poolstore/poolstore/internal/catalog"
)

// SetDamageObserver makes getDamage answer OpListDamagedExtents, until remove is called.
func (s *Set) SetDamageObserver(getDamage func() catalog.ExtentDamage) (remove func()) {
	s.damageObserver.Store(&getDamage)
	return func() { s.damageObserver.CompareAndSwap(&getDamage, nil) }
}

func serveListDamagedExtents(_ context.Context, s *Set, _ struct{}) (catalog.ExtentDamage, error) {
	if getDamage := s.damageObserver.Load(); getDamage != nil {
		return (*getDamage)(), nil
	}
	return catalog.ExtentDamage{IsChecking: true}, nil
}
