# `restore-records --delete-others` skipped a group if slots moved meanwhile

Found by an independent test of the backup tools, on real processes.

**Symptom.** After a move during the command, 199 of 400 keys that the backup lacked remained, and it exited with 0.

**Cause.** It routes each `SCAN` by a slot of the group. The Java client sent a keyless command to the slot's former owner, so one group was scanned twice, and the other never.

**Fix.** The client [checks the owner](client-with-slot-reads-former-owner.md) of a command with a slot. The command already repeats its scans if the ownership changes during them.

**Cost.** That of the client's check.

**Test.** `RestoreCompletenessTest.deleteOthersReachesEveryGroupAlthoughTheClientMissedAMove`.
