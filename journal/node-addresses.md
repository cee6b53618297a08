# A node is the process at its address

**Problem.** A copy of a node's drives at another address looked like a node that had moved, so it could vote beside its original. Three fixes had each narrowed that: a check of the former address, incarnations
in the handshake, and refused incarnations in votes, polls and a file on every drive. A test still got two leaders to acknowledge writes once three voters had lost that file.

**The assumption to drop.** All three fixes assumed that a change of address needs no operator. Then voters that cannot reach the original see exactly what they would see of a move, and no protocol can help.

| Option | Result |
|---|---|
| Store the refused processes before admitting their successor | Puts a sync on every drive into each handshake, and still fails with lost drives. |
| A new replica ID for each new address | A cluster whose addresses have all changed has no leader to admit it. |
| A command to the control group that changes the address | The same problem. |
| A command on the moved machine, and peers admit only the process that answers at the node's address | Chosen. No peer has to remember anything. |

`node readdress` leaves an empty file, not a document, because operators will run it as root while the server runs as another user and its files have mode 0600. The file is removed once the leader confirms
the address. A first design kept it, and then the former drives could take the address back after the node had moved on with a copy of them.

The dial back used to be made only when a process replaced a known one, and passed if nothing answered. A copy with the host name of its original was therefore admitted by any peer that had restarted and could not reach
the original. It is now made for every unknown process, and must succeed.

**Deleted:** `peers.processes`, and the refused processes in votes and poll reports.

**Cost.** One command for each renumbered node. One more TLS handshake for each pair of processes that talk. A restarted node that peers cannot dial is not admitted.

**What remains.** One address that leads to two machines, and `node readdress` on a copy whose original still runs behind a partition. In the second case each peer that meets the copy refuses the original from then on,
but no longer tells the others.
With a readdressed copy, the old test's schedule got two leaders to acknowledge writes in one of four runs. That is too rare for a test that asserts it, so only the refusal is tested.
