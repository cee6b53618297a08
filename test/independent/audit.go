package main

import (
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

func runAudit(o options, c *client) error { return auditBuckets(o, c, listBucketNames()) }

// auditBuckets lists each bucket and reads the body and the tag of every version.
// It does not retry: the checks count any failed audit request as a violation.
// A member node must be down meanwhile, so the starts that it sends must be refused and have no effect.
func auditBuckets(o options, c *client, bucketNames []string) error {
	var commands sync.WaitGroup
	defer commands.Wait()
	commands.Go(func() {
		for _, line := range []string{rebalanceStart, "decommission start pool-3", "status", "migration history"} {
			operator{o.executable, c}.runCommand(line)
		}
	})
	for _, bucket := range bucketNames {
		c.auditBucket(bucket)
	}
	return nil
}

func (c *client) auditBucket(bucket string) {
	c.executeListing(&operation{Kind: kindListLatest, Endpoint: c.chooseEndpoint(), Key: bucket + "/", IsAudit: true}, 1000)
	listing := &operation{Kind: kindListVersions, Endpoint: c.chooseEndpoint(), Key: bucket + "/", IsAudit: true}
	c.executeListing(listing, 1000)
	versionIDs := map[string][]string{}
	for _, listed := range listing.Entries {
		if !listed.IsMarker {
			versionIDs[listed.Key] = append(versionIDs[listed.Key], listed.ID)
		}
	}
	var group errgroup.Group
	group.SetLimit(192)
	for key, ids := range versionIDs {
		for chunk := range slices.Chunk(ids, map[bool]int{true: 100, false: len(ids)}[hasLongHistory(key)]) {
			group.Go(func() error { c.auditKey(key, chunk); return nil })
		}
	}
	_ = group.Wait() // No task returns an error.
}

// auditKey reads one version at a time: the linearizability search is exponential in a key's concurrent operations.
func (c *client) auditKey(key string, versionIDs []string) {
	for _, id := range versionIDs {
		read := &operation{Kind: kindGet, Endpoint: c.chooseEndpoint(), Key: key, VersionID: id, IsAudit: true}
		if c.executeOperation(read); read.lacksBody() {
			read = &operation{Kind: kindHead, Endpoint: c.chooseEndpoint(), Key: key, VersionID: id, IsAudit: true}
			c.executeOperation(read)
		}
		if read.HasTag {
			c.executeOperation(&operation{Kind: kindGetTag, Endpoint: c.chooseEndpoint(), Key: key, VersionID: id, IsAudit: true})
		}
	}
}
