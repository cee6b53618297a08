# Does a restored source purge versions that an overridden target has lost?

**Raised by** a model reading [the reset of slots](../bugs/bug-override-forgets-handoffs.md).

It purges only the records of slots for which the target no longer lists it. The target drops a source only once that has released the slots. So each purged version
that the target lacks was lost by the target's override, as the manual says, and clients have seen it absent since. Adopting those records would revive versions that were deleted meanwhile.

`TestOverriddenTargetLosesNoVersionThatItsSourceStillHas` overrides the target in mid-move and then the source, from before the run. Every version that is listed between the two is still listed afterwards.
