# The archiver was `current` while two groups owned a slot

Found by an independent test of the fixes to the backup tools, on real processes.

**Symptom.** After `claim-slots --lost-group` and the return of that group, both were `current`, and every time since the claim was refused.

**Cause.** Each group's state depended only on its own archive.

**Fix.** `ArchiveCoverage` combines the latest backup with all archived ownerships, as a restore does. Groups are polled at different times, so an ordinary move also looks inexact for a moment. A gap is therefore reported only once every group has answered a request sent over a second later, or after 10 seconds. Until then no group becomes `current`, and none stops being so.

**Cost.** One more state to alert on. It follows the start of the gap by about 2 seconds, or 10 if a group is down.

**Test.** `RestoreCompletenessTest.theArchiverReportsAGapWhileTwoGroupsOwnASlot`; `ArchiveCoverageTest` also covers ordinary moves.
