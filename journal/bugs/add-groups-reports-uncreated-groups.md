# `add-groups` reports groups that it has not created

**Found by** an independent test of the operator's tools.

**How it showed.** Resumed on a machine that had `group-changes` but no `bootstrap-1.json`, the command exited with 0. The group did not exist.

**Cause.** It took a missing bootstrap file for a spent one.

**Fix.** Without the file, each group of the last addition must have a running member with data. Otherwise the error names the file.

**Test.** `SlotOperationsTest.additionWithoutItsBootstrapFileReportsNoSuccess`.
