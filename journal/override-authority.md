# Who may override a group

**Problem.** `cluster recover` must work without any quorum, so it took any admin key that the node knew. A model's script cut off one node
of five, revoked a key on the other four, wrote an object, and sent the isolated node `recover --fence` with the other four. Both overrides
succeeded. After the partition all five nodes accepted the revoked key, and the object was gone. No node had crashed.

**The earlier argument was wrong.** It said that every node which knows of the revocation must be lost. They only have to be unreachable from one voter.
It also rejected the cluster secret because the override brings the key back anyway, which is a second bug and not a reason.

## Options

| Option | Result |
|---|---|
| The cluster secret alone | Stops the revoked key. An honest operator who happens to reach the isolated node still destroys the majority's writes. |
| A lease from every voter, or from the control group | The first stops a set at its first failure. The second only bounds the loss. |
| **The secret, a majority of the nodes, and none of them reaches a fenced node** | Chosen. Two sides of a partition cannot both have a majority. `--powered-off` is the way out when no majority is left. |

The probes use the existing relayed ping, so nodes of the previous release count as witnesses, and there is no new message. A fenced node
that answers is accepted if it says that it runs no replica with a log, because a failed drive must be fenced too. My first version exempted any fenced node
that answered a ping. A model's review showed that a link which returns between the poll and the ping then passes both checks.

## Admin keys after `--powered-off`

| Option | Result |
|---|---|
| A flag in the settings that suspends them | Needs format version 5, and a disaster does not wait for `cluster upgrade`. If `create-key` lifted it, the revoked key would be back. |
| An expiry time in the past | Only gateways check it, by their clocks. A set would accept the key through a stale gateway. |
| **Revoke them** | Chosen. Every set and every release enforces it. The cost: their clients need new keys. |
| Revoke in a second command, after the override | The key works in between, and for good if the gateway dies. |
| **Each surviving replica stores the IDs first, and the first leader revokes them before it publishes** | Chosen. The test cuts the power between the new generation and its first command. |

Other keys are not revoked: that would stop every client of an archive that has just survived a disaster. A lost revocation of such a key must be repeated.

## The rest of the kind

Every other admin route, the console and the metrics confirm their key with a quorum after the body has arrived. Changes of the map and the settings are checked again by the control leader,
and object requests and `release-extents` in the set's log. `init` and `create-key` take the secret. No other command acted on a node's own copy of the keys.

## The previous release

Its nodes override by themselves, with any key, and nothing that we ship can change that. Upgraded replicas refuse its request. For a set, it refuses by itself once a
member no longer describes its build. A new node refuses while an old replica would have to take part, because that one would not revoke the keys.
