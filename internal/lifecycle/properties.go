package lifecycle

import (
	"context"
	"encoding/json"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// loadProperty decodes a property of the local replica into value, which it leaves unchanged if there is none.
func loadProperty(set *catalogserver.Set, name string, value any) error {
	properties, err := set.ListProperties(name)
	if err != nil || len(properties) == 0 {
		return err
	}
	return codec.DecodeJSON(properties[0].Value, value)
}

func (s *Service) storeProperty(ctx context.Context, set clustermap.SetID, name string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.config.Reports.SetProperty(ctx, set, catalog.Property{Name: name, Value: data})
}

func (s *Service) deleteProperty(ctx context.Context, set clustermap.SetID, name string) error {
	return s.config.Reports.SetProperty(ctx, set, catalog.Property{Name: name})
}
