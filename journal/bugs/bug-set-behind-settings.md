# A working set refused all requests until the control leader reached it

**Found by** a model checking clients' histories under partitions.

**Symptom.** With one link cut, between the control leader and a set's leader, an unrelated `key create` made every request for that set's keys fail with 503.
The same followed if the set was down during the change, and returned while the control group had no quorum.

**Cause.** A set refuses a gateway whose settings are newer than its own. It got new settings only from the control leader, or from its leader's node, which had none either.

**Fix.** A node whose reads, writes or listings a set has refused for that reason for a second sends the set its own settings. A node holds only committed
settings, and a set ignores all but a higher revision. The entry is the existing one.

**Cost.** The first requests take a second longer. Sending at once would make every gateway send the settings to every set at each change.

**Test.** `TestGatewayBringsItsSettingsToASetThatLacksThem` in `internal/control`.
