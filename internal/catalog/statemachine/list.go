package statemachine

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/listing"
	"github.com/poolstore/poolstore/internal/record"
)

// ScanListPages runs an OpList on the locally applied state. It also returns the scope for HasListConflict.
func (s *Store) ScanListPages(payload []byte) (reply, scope []byte, err error) {
	query, err := listing.DecodeQuery(payload)
	if err != nil {
		return nil, nil, err
	}
	reply, listed, err := s.scanListPages(query)
	return reply, listed.Encode(), err
}

// serveListSealed needs no barrier, because sealed records are only removed, and the page names its seal epochs.
func serveListSealed(s *Store, payload []byte) ([]byte, error) {
	query, err := listing.DecodeQuery(payload)
	if err != nil {
		return nil, err
	}
	if query.IsForOwner() {
		return nil, fmt.Errorf("%w: a listing of owned slots needs a read barrier", catalog.ErrInvalidRequest)
	}
	reply, _, err := s.scanListPages(query)
	return reply, err
}

func (s *Store) scanListPages(query listing.Query) (reply []byte, scope listing.Scope, err error) {
	position := s.GetPosition()
	err = s.readView(func(view *reader) error {
		if err := cmp.Or(authorizeList(view.state, &query), query.CheckSeal(view.state.Slots)); err != nil {
			return err
		}
		reply, scope = listing.ScanPages(listedView{view}, view.state.Slots, position, query)
		return nil
	})
	return reply, scope, err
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

func (v listedView) GetFirstKey(partition record.Partition) []byte {
	return v.view.history.firstKeys[partition]
}

func (v listedView) FindReceiptBounds(isRelevant func(lower, upper []byte) bool) catalog.ReceiptBounds {
	return v.view.history.findBounds(isRelevant)
}

func (v listedView) Err() error { return v.view.err }

func authorizeList(s *setState, query *listing.Query) error {
	if !query.IsForOwner() {
		return nil // the owners decide
	}
	if err := s.checkSettingsRevision(query.SettingsRevision); err != nil {
		return err
	}
	bucket, exists := s.settings.FindBucketSummary(query.Bucket)
	if err := s.settings.CheckAuthorization(query.AccessKey, query.Grant.Issuer, &bucket, query.SettingsRevision); err != nil || exists {
		return err
	}
	return catalog.ErrNoSuchBucket
}
