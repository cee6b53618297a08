# One remote object too many, and the tier audit's exemption

**Found by** the independent check, once: the tier had one object of at least 1 MiB more than there were tiered versions. A model reading that check
also noticed that it exempted all bodies from 1 MiB on, from `leaked-remote-object` and from `missing-remote-object`.

**The exemption is gone.** A multipart version, whose ETag differs from its remote object's, is paired by the MD5 of its body. A missing object of any size fails the audit
after a minute, and so does an extra one below 1 MiB, as before. A larger extra one fails it after 16 s per MiB more, which is the documented timeout of its intent.

**The extra object** cannot be traced, because that run's disks are gone. The audit then ended at once if only large objects differed, so it never waited for this one.
A transition that is interrupted after its upload leaves exactly that: the next leader uploads the body again, and the first object stays for 30 s plus 16 s per MiB,
which is up to 6 minutes for that workload. The run kills four nodes just before its audits. `TestObjectOfAnInterruptedTransitionStaysUntilItsIntentTimesOut` in
`internal/lifecycle` shows the extra object, and its removal on time.

No path to a lasting leak was found by reading the entries that name a remote object, other than [a tier's old URL](../bugs/bug-transition-to-old-tier.md), which that run did not have.
Four runs of `run-local.sh` with the strict audit had equal counts, of 1,836 to 2,006 objects, and none had to wait.

**A lasting leak did exist,** by another path: `set restore` lost the intents after its recovery point. [It is fixed](../archived-intents.md).
The run above had no restore, so the interrupted transition remains its explanation.
