# A restored group waited for a group that its cluster lacked

**Found by** reading the code, and reproduced in process.

**Symptom.** After a later forced recovery, it refused all requests.

**Cause.** The backup's `GroupIdLimitRow` included an added group without slots, which the backup's layout lacked.

**Fix.** A restored history lowers the row to its configuration's limit.

**Cost.** None.

**Test.** `ReturnedGroupTest.restoredGroupDoesNotWaitForAGroupThatItsBackupLacks`.
