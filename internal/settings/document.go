package settings

import (
	"maps"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// document is the settings as format versions 1 to 4 store and send them. It never gets another field.
type document struct {
	Revision                uint64                           `json:"Revision"`
	Buckets                 map[string]*clustermap.Bucket    `json:"Buckets"`
	Keys                    map[string]*clustermap.AccessKey `json:"Keys"`
	Tiers                   map[string]*clustermap.Tier      `json:"Tiers"`
	Throttle                clustermap.Throttle              `json:"Throttle"`
	Paused                  bool                             `json:"Paused,omitempty"`
	Window                  clustermap.Window                `json:"Window,omitzero"`
	SuspendedTier           string                           `json:"SuspendedTier,omitempty"`
	LifecycleScanGeneration uint64                           `json:"LifecycleScanGeneration"`
	RevokedKeyIDs           []string                         `json:"RevokedKeyIDs,omitempty"`
	EndedSessions           map[string]*time.Time            `json:"EndedSessions,omitempty"`
}

func newDocument(s *Settings) *document {
	migration, lifecycle := s.GetMigration(), s.GetLifecycle()
	d := &document{Revision: s.Revision, Buckets: maps.Collect(Buckets.List(s)), Keys: maps.Collect(Keys.List(s)),
		Tiers: maps.Collect(Tiers.List(s)), Throttle: migration.Throttle, Paused: migration.IsPaused, Window: migration.Window,
		SuspendedTier: lifecycle.SuspendedTier, LifecycleScanGeneration: lifecycle.ScanGeneration,
		EndedSessions: maps.Collect(endedSessions.List(s))}
	for id := range revokedKeys.List(s) {
		d.RevokedKeyIDs = append(d.RevokedKeyIDs, id)
	}
	return d
}

func decodeDocument(data []byte) (*Settings, error) {
	var d document
	if err := codec.DecodeJSON(data, &d); err != nil {
		return nil, err
	}
	c := (&Settings{}).BeginChange(clustermap.FormatVersion4)
	c.Revision = d.Revision
	putAll(c, Buckets, d.Buckets)
	putAll(c, Keys, d.Keys)
	putAll(c, Tiers, d.Tiers)
	putAll(c, endedSessions, d.EndedSessions)
	for _, id := range d.RevokedKeyIDs {
		revokedKeys.Put(c, id, revokedKey{})
	}
	c.PutMigration(Migration{d.Throttle, d.Paused, d.Window})
	c.PutLifecycle(Lifecycle{d.SuspendedTier, d.LifecycleScanGeneration})
	return c.Commit()
}

func putAll[T any](c *Change, kind Kind[T], values map[string]*T) {
	for name, value := range values {
		if value == nil {
			c.err = codec.ErrMalformed
			return
		}
		kind.Put(c, name, *value)
	}
}
