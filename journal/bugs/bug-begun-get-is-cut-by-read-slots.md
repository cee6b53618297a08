# A GET that had begun was cut short for lack of a read slot

**Found by** a model testing [the admission of requests](bug-requests-are-not-admitted-by-cost.md) on real processes. No release has it.

**How it showed.** Of 150 GETs of new versions of 12 to 24 MiB at one gateway, with a slow link or little CPU and no fault, 27 to 29 ended early after status 200.

**Cause.** `admitCodedRead` refused every block of a body after 5 s, and not only the first.

**Fix.** Later blocks, and a stream that is opened again after its first byte, wait without a timeout. They share the queue with the first blocks of new GETs, which time out and so shed the load.

**Test.** `TestBegunReadWaitsForASlotWithoutATimeout`. With 12 MiB bodies and 300 Mbit/s, one run had 18 cut and 79 complete before, and none cut and 85 complete after. The others got `SlowDown`.
