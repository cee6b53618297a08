// Package settingstest builds settings for tests.
package settingstest

import (
	"maps"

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
