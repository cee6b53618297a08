# PUTs waited 20 s for a member whose outgoing connections were cut

**Found by** a model testing partitions.

**Symptom.** With one member's outgoing connections dropped, PUTs of 16 KiB through the other nodes took 15 to 20 s.
Cutting only its link to the set's leader gave 11 to 15 s.

**Cause.** The member still answered probes, so gateways sent it their bodies and took it for slow. A slow member keeps an append,
because a second attempt would double the load of a busy set. It then went through all of its own retries.

**Fix.** The member decides. Once another node's append has waited for 1 s, it fails with `errPackerCutOff` if the member reaches too few
members for any extent, or has waited 3 s for the leader to open one. The gateway then uses the next member. An older gateway
packs the body itself. A timeout at the gateway was rejected, because it cannot tell this fault from overload.

**Cost.** A member with a late append probes its set five times a second. While a leader is absent for over 3 s, more nodes open extents.

**Tests.** `TestBodyLeavesAMemberThatReachesNoOtherMember`, `TestBodyLeavesAMemberThatCannotOpenAnExtent`.
