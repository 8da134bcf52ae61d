# A restored cluster waited for a group that it did not have

**Found by** an independent test of the operator's tools, on real processes. The [check of outdated files](outdated-group-changes-gives-two-owners.md) caused it.

**How it showed.** A cluster of one group ran `add-groups` and the first move's ballot. Restored to that point from an earlier backup, it never got a leader, and `status` asked for a `group-changes` that did not exist.

**Cause.** The restored layout listed as removed only the groups that had received slots, but the store's ballot named a further one.

**Fix.** The layout has every group that a restored log names. It costs nothing.

**Test.** `MovedSlotsRestoreTest.aRestoredLayoutHasRemovedAGroupThatOnlyABallotLists`.
