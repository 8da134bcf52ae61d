# After a partial finalization, a recovered group waited for a healthy group of 0.1.0

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Group 0 was finalized while group 1 ran 0.1.0. After `force-recover` it served nothing, and `status` advised bringing back groups without a leader, of which there were none.

**Cause.** From format 4 on, a recovered group needs a report from every other leader, which 0.1.0 cannot give. `finalize-upgrade` considered each group by itself.

**Fix.** `finalize-upgrade` activates nothing while any replica answers with 0.1.0. For a group that was stopped then, the advice names the upgrade.

**Cost.** Groups cannot be finalized one by one during an upgrade from 0.1.0.

**Test.** `GroupUpdaterTest.waitsForAnotherGroupThatCannotConfirmSlots`.
