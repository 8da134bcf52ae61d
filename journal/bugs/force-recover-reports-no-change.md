# `force-recover` reported "nothing was changed" for a recovery that it had forced

**Found by** an independent test of the operator's tools, from reading. It was reproduced against the scripted cluster of the `admin` tests.

**How it showed.** The source accepted the request and then showed its old history, as after a restart. The next round found a leader of the new history, and the command did not report the lost writes.

**Cause.** The command forgot an accepted request once its source seemed to have given it up.

**Fix.** It keeps the request's epoch and report, and prints the report if a later leader has reached that epoch.

**Cost.** None.

**Test.** `ForcedRecoveryTest.reportsTheLossIfTheSourceShowsItsOldHistoryBeforeTheNewOne` in `admin`.
