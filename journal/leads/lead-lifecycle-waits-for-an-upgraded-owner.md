# Lifecycle actions fail for keys that move to a leader of format version 3

**Seen by** a model checking a rolling upgrade in mid-move. Half of the due versions stayed unexpired, and `status` could be degraded.

**Result.** That is deliberate: the earlier release cannot check an action when it is applied, and refuses the opcode that asks for it. The actions run once that leader is upgraded. The upgrade notes now say so.
