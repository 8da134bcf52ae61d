# After an interrupted `force-recover`, a group refused its intact volumes

**Found by** an independent test of the operator's tools.

**Symptom.** `force-recover` was interrupted before it had a leader, while another group ran. On their intact volumes, the members then waited for good
because "other groups saw position 3:8 of epoch 1 commit". Nothing had committed in epoch 1.

**Cause.** The watermark paired the volume's new history with the commit position that it had inherited, and gossip spread it.

**Fix.** In a history of epoch 1 or later, only a proven voter has a watermark: a membership of that history has then committed. This also covers the
followers that copy the log before the first commit, a restarted volume, and `RJ.WATERMARK`. It landed together with
[the fix that this refusal was hiding](abandoned-force-recover-wipes-live-group.md).

**Cost.** In a forced or restored group, a member reports no watermark between its start and its promotion. The voters still do.

**Test.** The scenario `ABANDON_FORCED_RECOVERY`, and its mutant of `Watermark` in `MutationTest`.

**A weaker check.** After a forced recovery, the simulated operator now also empties volumes of related histories while a member reports `OTHER_HISTORY`. Two second readers found that random seeds therefore
cannot notice a needless obstacle of that kind. The scenarios of abandoned recoveries still can.
The rule has since been [narrowed](../changed-fault-tests.md): a volume of a replaced history is emptied only beyond the fault bound.
