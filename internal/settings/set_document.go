package settings

import (
	"strconv"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// SetDocument is a set's part of the settings as format versions 1 to 4 log and store it. It never gets another field.
type SetDocument struct {
	Revision        uint64                                `json:"Revision"`
	Buckets         map[clustermap.BucketID]BucketSummary `json:"Buckets"`
	AccessKeys      map[string]bool                       `json:"AccessKeys"`
	TransitionTiers []string                              `json:"TransitionTiers"`
	AppendOnlyKeys  map[string]bool                       `json:"AppendOnlyKeys,omitempty"`
}

// BuildSetDocument selects what a set stores of s.
func (s *Settings) BuildSetDocument() *SetDocument {
	d := &SetDocument{Revision: s.Revision, Buckets: map[clustermap.BucketID]BucketSummary{}, AccessKeys: map[string]bool{},
		AppendOnlyKeys: map[string]bool{}}
	for name, bucket := range bucketSummaries.List(s) {
		id, _ := strconv.ParseUint(name, 10, 32) // formatBucketID wrote it
		d.Buckets[clustermap.BucketID(id)] = *bucket
	}
	for id, key := range keySummaries.List(s) {
		if d.AccessKeys[id] = true; key.IsAppendOnly {
			d.AppendOnlyKeys[id] = true
		}
	}
	for name := range tierUsers.List(s) {
		if s.AllowsTransition(name) {
			d.TransitionTiers = append(d.TransitionTiers, name)
		}
	}
	return d
}

// BuildSettings returns the set's copy that d describes. It has no digest.
func (d *SetDocument) BuildSettings() (*Settings, error) {
	c := (&Settings{}).BeginChange(clustermap.FormatVersion4)
	c.Revision = d.Revision
	for id, bucket := range d.Buckets {
		bucketSummaries.Put(c, formatBucketID(id), bucket)
	}
	for id, exists := range d.AccessKeys {
		if exists {
			keySummaries.Put(c, id, KeySummary{IsAppendOnly: d.AppendOnlyKeys[id]})
		}
	}
	for _, name := range d.TransitionTiers {
		tierUsers.Put(c, name, 1)
	}
	return c.Commit()
}
