package statemachine

import (
	"bytes"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

func encodePropertyKey(name string) []byte { return append([]byte{prefixProperty}, name...) }

func applySetProperty(a *applyContext, property catalog.Property) (struct{}, error) {
	switch size := len(property.Name) + len(property.Value); {
	case size > catalog.MaxPropertyBytes:
		return struct{}{}, fmt.Errorf("%w: property of %d bytes exceeds %d",
			catalog.ErrInvalidRequest, size, catalog.MaxPropertyBytes)
	case len(property.Value) == 0:
		a.delete(encodePropertyKey(property.Name))
	default:
		a.set(encodePropertyKey(property.Name), property.Value)
	}
	return struct{}{}, nil
}

// ListProperties returns the locally applied properties whose names start with prefix, by name.
func (s LocalReader) ListProperties(prefix string) (properties []catalog.Property, err error) {
	lower := encodePropertyKey(prefix)
	err = s.store.readView(func(view *reader) error {
		view.scan(lower, record.GetPrefixEnd(lower), func(key, value []byte) bool {
			properties = append(properties, catalog.Property{Name: string(key[1:]), Value: bytes.Clone(value)})
			return true
		})
		return nil
	})
	return properties, err
}

func serveListProperties(s *Store, prefix string) ([]catalog.Property, error) {
	return s.GetLocalReader().ListProperties(prefix)
}
