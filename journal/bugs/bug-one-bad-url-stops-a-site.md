# Open: one bad URL of three stops a site

**Found by** models that tested two sites on real processes. The causes, all in `replication/site_client.go`, come from reading.

| How it shows | Cause | Intended fix |
|---|---|---|
| One paused node stops all replication for 60 of every 70 s. | A request waits 60 s for its response. After a penalty of 10 s, the URL gets real requests again. | Send requests only to URLs that have just answered, as [an import does](bug-import-waits-for-a-silent-url.md). |
| PutBucketReplication with a timeout below 60 s never succeeds. | A caller's timeout records no failure, and the remaining attempts move the round robin back to the silent URL. | Stop when the context has ended. |
| A URL that leads to another server fails every comparison, and a scan stays at 0 keys. | Its 4xx is not `ErrSiteUnavailable`, so it causes no penalty and no retry. | Treat every answer without the expected cluster ID as unavailable. |

**The rule to build.** One choice among URLs, for sites, import sources and the CLI.

**Tests.** [Known issues](../../docs/known-issues.md#stalled-background-work) names them.
