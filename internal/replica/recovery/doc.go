// Package recovery decides when a restarted replica may take part in its group again. It performs no I/O:
// Decide is a pure function of the polls and the commit marks, and models/recovery explores it.
//
// # Safety inside the fault model
//
// A disk that was rolled back cannot know it, so every restarted replica assumes that it has forgotten votes and
// acknowledgements. It sends no Raft message until Decide gives it a Floor that covers them. With n voters and a quorum
// of q, any n-q+1 voters include one of every quorum. Decide has two rules:
//
// Warm: n-q+1 other, recovered voters answer, and one of them leads in the highest of their terms. Any election in which a
// forgotten vote counted is visible in those terms. Any forgotten acknowledgement that can still count is in that leader's log.
//
// Cold: every voter answers or, after a grace period, n-q+1 others do. Their terms are raised first, so that no absent leader can
// commit with their help and a forgotten acknowledgement. The best of their logs then holds every committed entry,
// unless q voters are lost, rolled back or absent. A lost voter, a failed drive and an evicted node count
// against that limit, and are not waited for. A replica that only lacks a resource answers from its log, or is absent.
//
// While an even number of voters is changing, both rules need one more answer, as Poll.getRequiredCount explains.
// In a cold start, a learner that is being promoted can give it.
//
// # Detection outside the fault model
//
// If q voters were rolled back, they agree with each other, and only a commit mark can reveal it. A mark is a position that
// the group has committed, stored outside its logs: on each voter's hard disk, in the control group, and in one witness set of each
// other pool. A mark is taken before the poll with which it is compared, so an intact group is never behind one.
//
//  1. A log that is behind a mark, or has skipped other positions than the mark's history, gets Stop. Only the
//     original disks or an override end that.
//  2. A cold start gets Serve only once the witnesses have answered. The control group always must. Its mark stands still
//     while it is down, and is restored with the pools that hold its votes. So the other pools must answer too, unless
//     the present control leader has itself read the set's position. A witness that has lost its marks does not answer.
//  3. Every recovered voter has passed rule 2, or has joined voters that had. So a replica that finds n-q+1
//     recovered others needs no witness, and a running group never depends on one.
//
// Hence a group never serves a log that lacks an entry which the mark of a voter's hard disk or of an awaited witness covers.
// An operator's resume waives the answers of rule 2, and nothing else. A witness that was not awaited still compares each
// position that it reads with its mark (IsMarkMissing), and then makes the voters poll again with that mark.
// So does a voter that was absent from the cold start, if the leader's log lacks the last entry that it has committed.
package recovery
