# `restore-records --delete-others` skipped a group whose first slot was disputed

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** It exited with 0 and kept a key that the backup lacked, in an undisputed slot.

**Cause.** It routed `SCAN` by the owner's first slot, which led to the claimant. The survey before it looked only for slots without an owner.
For the same reason, `move-slots` planned a move from both owners.

**Fix.** It routes by a selected slot. Before the first write, it waits until each has one confirmed owner without disputed slots, since any other would refuse the `SCAN`.
`move-slots` and `rebalance` wait for one undisputed owner of their slots.

**Cost.** During a dispute, `--delete-others` fails for all slots of the refusing group, and no rebalance starts.

**Tests.** `SlotOperationsTest.findsNoOwnerThatWouldRefuseAScan` and `plansNoMoveOfSlotsWithTwoOwners`.
