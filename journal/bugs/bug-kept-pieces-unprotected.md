# Pieces that an override kept were not protected again

**Found by** a model reviewing overrides; reproduced in process.

**How it showed.** The staged body of a lost entry had one copy after one SSD was replaced, and would have had none after the next.

**Cause.** Repair protects pieces by writing them as stripes, which it cannot do past the catalog's length or without a descriptor. It ignored them.

**Fix.** After a drive has stopped or restarted, the leader reads each kept extent's pieces, and stages those again that have too few holders.

**Cost.** One read of the kept pieces for each such event and each term, one extent every 2 s. The drives' reports wait meanwhile, for at most a minute.

**Limits.** The shard files of an extent that the catalog does not know are not rebuilt: their layout was lost with it.

**Test.** `TestKeptPiecesAreProtectedAgainAfterTheLossOfAJournal`.
