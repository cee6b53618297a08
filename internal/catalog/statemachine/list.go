package statemachine

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/listing"
	"github.com/poolstore/poolstore/internal/record"
)

func serveList(s *Store, payload []byte) (reply []byte, err error) {
	query, err := listing.DecodeQuery(payload)
	if err != nil {
		return nil, err
	}
	err = s.readView(func(view *reader) error {
		if err := authorizeList(view.state.settings, &query); err != nil {
			return err
		}
		reply = listing.ScanPage(listedView{view}, view.state.Slots, query)
		return nil
	})
	return reply, err
}

// listedView implements listing.View.
type listedView struct{ view *reader }

func (v listedView) OpenIterator(lower, upper []byte) *pebble.Iterator {
	return v.view.openIterator(lower, upper)
}

func (v listedView) CloseIterator(iterator *pebble.Iterator) { v.view.closeIterator(iterator) }

func (v listedView) ParseStored(key record.Key, data []byte) record.Value {
	return v.view.parseStored(key, data)
}

func (v listedView) Err() error { return v.view.err }

func authorizeList(s *catalog.SetSettings, query *listing.Query) error {
	if query.Status == catalog.SlotSealed {
		return nil // the owners decide
	}
	if err := s.CheckRevision(query.SettingsRevision); err != nil {
		return err
	}
	if query.AccessKey != "" && !s.AccessKeys[query.AccessKey] {
		return catalog.ErrAccessKeyRevoked
	}
	if _, exists := s.Buckets[query.Bucket]; !exists {
		return catalog.ErrNoSuchBucket
	}
	return nil
}
