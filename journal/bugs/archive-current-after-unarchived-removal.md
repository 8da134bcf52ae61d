# The archiver reported `current` after a removal that it had not archived

Found by an independent test of the backup tools, on real processes.

**Symptom.** A group was emptied and removed while the archiver was down. It then reported `current`, but every later time was refused.

**Cause.** It looked only at the groups of the present layout. In the latest backup, the removed group still owned its slots.

**Fix.** No archive continues a backup from before a removal, so the archiver reports `waiting for a backup`, and takes one.

**Cost.** One incremental backup after each removal.

**Test.** `RestoreCompletenessTest.theArchiverTakesABackupAfterARemovalAndAfterADamagedManifest`.
