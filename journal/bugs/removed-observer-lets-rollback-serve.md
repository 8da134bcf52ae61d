# A removed group that still runs lets a rolled-back group serve

**Found by** an independent test of the [observers' quorums](../observer-rounds.md#quorums), which refuted case 4 of their argument.

**How it shows.** Two groups grew to three, and `remove-group` took out group 1. Nobody copied `group-changes` or stopped that group. Group 0's volumes were copied 5 s later, and then a slot moved to group 2.
On the copies, with group 2 down, group 0 returned the slot's old value and acknowledged a write. It stopped when group 2 returned.

**Cause.** A leader drops an observer once it has applied the removal. A coordinator reads the removal from its store, which an idle group does not flush, and so it still asked group 1. One senior group is a read quorum.
Release 0.3.0 needs the leader's file to have the removal, and the coordinator's to lack it. [Following the log](outdated-leader-waits-for-removed-group.md) had removed the first condition.

**Fix.** Each replica flushes its store when it applies a removal.

**Cost.** One flush on each replica for each removed group.

**Open.** Volumes from between the assignment and the end of that flush have every position that the removed group knows, and lack the removal. If a flush is running already, the request is dropped, and that time lasts until the next one.
This remainder was not reproduced on real processes. Copies from just before the assignment were refused there, since the removed group had heard of a later position.
The removed group could stop answering once its log has the removal. That was rejected: after an interrupted ballot and a power cut, the other group would not recover, and the ballot cannot end without it.

**Tests.** `GroupStateTest.removalOfAGroupFlushesTheStore`. `ObserverOutageTest.recoveryFromBeforeARemovalHearsOfALaterSync` is expected to fail.
