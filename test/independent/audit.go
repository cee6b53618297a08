package main

import "golang.org/x/sync/errgroup"

// runAudit lists every bucket and reads the body and the tag of every version.
// It does not retry: the checks count any failed audit request as a violation.
// A member node must be down meanwhile, so the starts that it sends must be refused and have no effect.
func runAudit(o options, c *client) error {
	var group errgroup.Group
	group.SetLimit(192)
	group.Go(func() error {
		for _, line := range []string{rebalanceStart, "decommission start pool-3", "status", "migration history"} {
			operator{o.executable, c}.runCommand(line)
		}
		return nil
	})
	for _, bucket := range listBucketNames() {
		c.executeListing(&operation{Kind: kindListLatest, Endpoint: c.chooseEndpoint(), Key: bucket + "/", IsAudit: true}, 1000)
		listing := &operation{Kind: kindListVersions, Endpoint: c.chooseEndpoint(), Key: bucket + "/", IsAudit: true}
		c.executeListing(listing, 1000)
		versionIDs := map[string][]string{}
		for _, listed := range listing.Entries {
			if !listed.IsMarker {
				versionIDs[listed.Key] = append(versionIDs[listed.Key], listed.ID)
			}
		}
		for key, ids := range versionIDs {
			group.Go(func() error { c.auditKey(key, ids); return nil })
		}
	}
	return group.Wait()
}

// auditKey reads one version at a time: the linearizability search is exponential in a key's concurrent operations.
func (c *client) auditKey(key string, versionIDs []string) {
	for _, id := range versionIDs {
		read := &operation{Kind: kindGet, Endpoint: c.chooseEndpoint(), Key: key, VersionID: id, IsAudit: true}
		if c.executeOperation(read); read.HasTag {
			c.executeOperation(&operation{Kind: kindGetTag, Endpoint: c.chooseEndpoint(), Key: key, VersionID: id, IsAudit: true})
		}
	}
}
