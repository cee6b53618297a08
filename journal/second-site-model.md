# A model of replication to a second site

`models/secondsite` explores the protocol of [replication](change-feed.md) for one key with two versions: unordered and repeated delivery, lost replies, a delayed message, a handoff at either site, a restore that loses a version,
and two promotions of either kind. It has 2.0 million states, and a counterexample for each of thirteen rules. No acknowledged version may vanish, and an empty outbox must mean equal histories.

| Question | Result |
|---|---|
| What does a message carry? | The changed version and the ID of its predecessor, which the replica must have. Without that, two PUTs arrive in the wrong order. A delete carries only its ID, and raises the highest position to its own. |
| Is "a newer message was applied" a delivery? | **No.** The newer message did not carry this one's change. The sender reads again and resends. The design did not say so. |
| How exact is the read position? | It may be earlier than the view, and never later. I expected both to fail, but with early positions all 3.7 million states of a variant that sent whole keys were safe: each later change has a record of its own. |
| What orders positions? | The ownership epoch, then the log position, within one generation. A promotion resets the highest position. |
| What does failing back discard? | The fenced site's outbox. An old delete would otherwise be delivered after a later promotion, and delete a version that both sites had agreed to keep. Versions that only it has go to the quarantine. |

[A second model](bugs/bug-late-requests-between-sites.md) has the changes of role.

**Not modelled:** the comparison after a restore, which is only shown to destroy nothing; a failback of more than one step; bodies, null versions, locks, lifecycle rules and the sites' own tiers. The outbox's move with its slot is the
ordinary move of a record.
