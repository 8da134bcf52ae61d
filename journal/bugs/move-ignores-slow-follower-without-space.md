# A move started although a slow follower of its target lacked space

**Found by** the project's tests, once, on a busy machine.

**How it showed.** A follower had just restarted on a file system of 200 MiB, and its leader accepted a move that needed 256 MiB.

**Cause.** The leader waited 250 ms for each follower's free space, including a new connection, and took silence for a stopped process. The failed run did not log the delay; a pause of 600 ms reproduces the failure.

**Fix.** It waits 2 s. A stopped process refuses the connection, and causes no wait. Refusing every move beside a silent member was rejected: one lost machine would then prevent a rebalance.

**Cost.** Beside a paused or disconnected follower of the target, a move starts up to 4 s later, and the space is measured every 2.25 s instead of 0.5 s. Both figures follow from the code.

**Test.** `SlotMoveFaultsTest.targetRefusesAMoveIfAFollowerLacksSpace`, with the slow follower.
