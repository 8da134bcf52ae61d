# An addition of several groups that never started could not be undone

**Found by** an independent test of the operator's tools.

**Symptom.** After a mistyped `add-groups --total`, `backup` waited for the new groups, and so did `remove-group`.

**Cause.** `remove-group` needed a leader in every group but the one that it removes.

**Fix.** It does not wait for the groups of an incomplete addition, unless one of their replicas runs with a log. The other groups must still own every slot. Until the addition is completed or removed, `backup` still waits.

**Cost.** None.

**Test.** `SlotOperationsTest.removesOneOfSeveralGroupsThatWereNeverStarted`.
