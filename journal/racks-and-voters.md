# Racks, voters and addresses

## Catalog votes

A restarted voter needs m+1 other voters to confirm its log. With m of 2m+1 down for good, one restart stopped the set, and
`node evict` was refused because the set had no quorum.

| Option | Result |
|---|---|
| Relax the rule for a restart | Rejected: a rolled-back disk cannot be told from a restarted one. |
| Shrink the group to the live voters | Rejected: new records would be on fewer than m+1 drives. |
| Move the vote to a member that has none | Chosen. A 4+2 set with two down has four live voters of five, enough for one restart. |

A move copies the catalog, about 30 GB for 130 million versions, so a reboot must not cause one: a vote moves after 10
minutes, or after 30 s once more than m/2 voters are out. Votes do not move back. A set of exactly 2m+1 has no such member, and
`status` names the override for it.

## Racks

Taking each set's drives evenly from the racks fails late: racks of 8, 8, 8, 4 and 4 nodes give a first set of 4, 3, 3, 3, 3
and leave 4, 5, 5, 1, 1 for the second, although 4, 4, 4, 2, 2 twice is possible. Each rack now owes each remaining set an equal part of its free
drives. A property test over 300 random shapes checks that no set takes more than that part rounded up, which is optimal.

Shards cannot move, so labels that appear later move only votes. Catalog votes move only off a rack that holds a majority's
worth, because each move is a copy. Control votes are cheap and are spread as evenly as the healthy nodes allow. Without
labels they go to nodes whose positions in their pools are far apart, because equal positions tend to share a rack.

## Addresses

Only the control group changes the map, and it cannot form when its voters have moved. An operator's command with a table of
new addresses would need every node to be reached, which is the problem. Nodes that find no leader now exchange
addresses through `--join`, and route by them until the map has them. An entry expires 30 rounds after its node last announced it.
A first design kept each entry until the map changed, and would have hidden a node that moved back to its old address before then.

## The cluster secret

With a list of accepted keys and one presented, a rotation takes three rolling restarts. Naming the key in the TLS server name lets a listener
present either, so it takes two. A second line in the secret's file would have split secrets that are wrapped base64, so the old one has its own option.
