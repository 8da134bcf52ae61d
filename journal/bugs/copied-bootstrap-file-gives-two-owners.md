# A copied bootstrap file hides a group, or creates it twice

**Found by** independent tests of the operator's tools. The configuration directory was copied while `add-groups` waited.

| How it showed | Fix |
| --- | --- |
| `force-recover` from the copy left the added group out of its ballot, and gave its slots a second owner | The groups of an unfinished addition take part in a ballot, unless all groups are confirmed, or a confirmed log with a ballot lacks them |
| `remove-group` removed a group with slots if no leader answered | It skips the ballot only on the same evidence |
| `add-groups` created the group again on empty volumes | It first reads the existing groups' logs, and refuses if one names the group |

**Cause.** Three commands took an unspent `bootstrap-GROUP.json` as proof that its groups had never existed.

Asking the observers for a watermark was not needed: a group that no log lists has never had a slot.

The first fix trusted any confirmed log. An independent test refuted that with a cluster that had grown under 0.2.0: without a ballot, only the source of a move names its target.
That source was forced, the ballot omitted the target, and a slot had two owners. `add-groups` and `remove-group` still trust such a log while the source has no leader; that was not tested.

**Cost.** `add-groups` needs a leader in one existing group to complete. If every group is forced during a truly unfinished addition, or any group before the cluster's first ballot, the ballot waits until `add-groups` has completed it.

**Tests.** `BallotTest.additionThatACopiedFileCallsUnfinishedTakesPartIfNoLogIsConfirmed` and `...IfNoConfirmedLogHasABallot`; in `SlotOperationsTest`, `unspentBootstrapFileAloneRemovesNoGroup` and `copiedBootstrapFileCreatesNoGroupThatALogNames`.
