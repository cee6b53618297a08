# A preferred leader without a quorum caused an election every 6 s

**Found by** a model testing partitions on real processes.

**How it showed.** The preferred leader could not open connections, or m nodes were down and one of its links was cut. The set had 12 terms in 70 s, each with a stall of a second. No lease of an extent expired, and a scrub never ended.

**Cause.** The leader judged the successor by its own link to it alone, and repeated the transfer 5 s after each election.

**Fix.** A voter gets no transfer unless it has just answered on a connection of its own. And a voter that follows another leader within 15 s of a transfer to it declines the next ones,
for 2 to 30 minutes. Having the successor probe a quorum first was rejected: it cannot see that a peer cannot dial it.

**Cost.** The first transfer across a cut link still stalls the set once. After a failed transfer, the preferred leader returns up to 30 minutes late, unless it restarts.

**Test.** `TestPreferredLeaderWithoutAQuorumDoesNotKeepDeposingTheLeader`.
