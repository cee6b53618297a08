# Following the manual word for word

A model followed the README, the runbook and the deployment page of 8a6609e on a fresh clone. These were wrong, and are corrected. No test runs the pages' commands.

| Page | What happened |
|---|---|
| Runbook | The cluster secret was created [readable by every local user](bug-runbook-exposes-the-cluster-secret.md). |
| Deployment | The restart loop [never ended](bug-restart-loop-waits-for-a-retired-node.md) at a node that had retired meanwhile, whose probe answers 410. |
| Deployment | The upgrade did not refer to the changelog's steps, and the packages lacked that file. |
| Changelog | After an earlier restore of all hard disks, the first upgraded leader refuses uploads before `status` can say why. |
| Runbook | A retired node stops serving when `cluster upgrade` outdates its release. The endpoints need `https` with TLS. |
| Deployment | A server whose only drive is not mounted exits. |

Not run: `dpkg -i`, `systemctl`, the arm64 binaries and the performance figures.
