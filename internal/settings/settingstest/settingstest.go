// Package settingstest builds settings for tests.
package settingstest

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// Update returns the revision after base, which may be nil. It panics if the change is invalid.
func Update(base *settings.Settings, format clustermap.FormatVersion, update func(*settings.Change)) *settings.Settings {
	if base == nil {
		base = &settings.Settings{}
	}
	change := base.BeginChange(format)
	update(change)
	next, err := change.Commit()
	if err != nil {
		panic(err)
	}
	return next
}

// Build returns the first revision of a cluster with the newest format version.
func Build(update func(*settings.Change)) *settings.Settings {
	return Update(nil, clustermap.NewestFormatVersion, update)
}

// BuildWithKeys is Build with only the given access keys.
func BuildWithKeys(keys ...clustermap.AccessKey) *settings.Settings {
	return Build(func(change *settings.Change) {
		for _, key := range keys {
			change.PutKey(key)
		}
	})
}

// DeleteBuckets deletes every bucket.
func DeleteBuckets(change *settings.Change) {
	for name := range maps.Collect(change.ListBuckets()) {
		settings.Buckets.Delete(change, name)
	}
}

// ApplyCommand returns an update that panics if command is refused.
func ApplyCommand(command settings.Command) func(*settings.Change) {
	return func(change *settings.Change) {
		if err := command.Apply(change); err != nil {
			panic(err)
		}
	}
}

// NewLargeBucket returns a bucket with about byteCount bytes of tags that do not compress. It depends only on its arguments.
func NewLargeBucket(id clustermap.BucketID, byteCount int) clustermap.Bucket {
	var seed [32]byte
	binary.BigEndian.PutUint32(seed[:], uint32(id))
	content := make([]byte, byteCount*3/4)
	_, _ = rand.NewChaCha8(seed).Read(content) // It never fails.
	return clustermap.Bucket{ID: id, Name: fmt.Sprintf("bucket-%05d", id),
		Tags: []clustermap.Pair{{Name: "content", Value: base64.StdEncoding.EncodeToString(content)}}}
}

// Describe returns the version and a hash of all entries, for comparing settings.
func Describe(s *settings.Settings) string {
	if s == nil {
		return "none"
	}
	hash := xxh3.New()
	if s.HasDigest() {
		for delta := range s.ListDeltas(settings.Position{}) {
			_, _ = hash.Write(delta.Encode()) // It never fails.
		}
	} else if err := json.NewEncoder(hash).Encode(s); err != nil {
		panic(err)
	}
	return fmt.Sprintf("revision %d, digest %x, content %x", s.Revision, s.Digest, hash.Sum64())
}
