# Open: a throttled run of many flows moves nothing at first

**Found by** a model, on 1,000 nodes (419b6bc3). With `migration throttle 440MiB/s`, a decommission of 75 flows moved nothing for 15 s, and then about 130,000 versions a second. `status` showed 11 GiB in flight.

**Best lead.** The throttle counts bytes when they are copied, and a version counts as moved only after its batch's import. All flows copy their batches side by side, and 11 GiB are 25 s of that rate.
So the rate was probably kept, and spent ahead of the imports. The run also yielded to an overload in that time. We have not separated the two.

**Intended fix.** Under a fixed rate, bound a source's bytes in flight to a few seconds of its share.

**Test.** None yet.
