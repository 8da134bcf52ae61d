# A member demanded space to set committed entries aside

**Found by** an independent test of disk faults.

**How it showed.** After a leader change, a member on a full disk asked for 114 MB for a snapshot that needed 15 MB, and never rejoined.

**Cause.** The estimate counted all unapplied entries, but only uncommitted ones are ever set aside.

**Open.** No fix has been tried yet.

**Test.** `SpaceShortageTest.committedEntriesNeedNoSpaceToBeSetAside`, expected to fail.
