# A rollback of all groups to before a move can pass a Java client's watermarks

**Found by** reading the code, and reproduced in process.

**Symptom.** The client's watermark of a move's source did not cover the release. By reading, the rolled-back source then serves its old rows without `ROLLEDBACK`.

**Cause.** A call is checked only against the watermark of the slot's present owner, which only a successful call to that group refreshed.

**Fix.** When a slot's owner changes, the client refreshes the former owner's watermark.

**Open.** A client that starts after the move and never uses the source has no watermark of it. Neither has one that finds no leader of an emptied source. Fetching every group's watermark was rejected: each client would connect to all groups, and `CLUSTER SLOTS` omits emptied ones.

**Failed attempt.** When a slot went to a group without a watermark, the client held that group's calls until the slot's previous owner had passed a probe with its watermark.
After an ordinary move, calls to a healthy target then timed out while the source had no leader (`RejoinClientTest.callInBackoffFollowsANewSlotMap` failed).
A timeout for the wait only delays the wrong answer: a rolled-back group that starts late looks like a removed one. Nor would it help a client with saved watermarks, which name no slots.
A fix needs the target to store the source's position at the release, and to pass it on with its own watermark. That changes the move protocol, the rows and `RJ.WATERMARK`, and has not been tried.

**Cost.** One request for each move that a client notices.

**Test.** `RejoinClientTest.watermarkOfAFormerOwnerCoversItsReleaseOfTheSlots`. `rollbackToAnOwnerWithoutAWatermarkIsDetected` is expected to fail.
