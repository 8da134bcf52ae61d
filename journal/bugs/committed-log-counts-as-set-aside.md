# A member demanded space to set committed entries aside

**Found by** an independent test of disk faults.

**How it showed.** After a leader change, a member on a full disk asked for 114 MB for a snapshot that needed 15 MB, and never rejoined.

**Cause.** The estimate counted all unapplied entries, but only uncommitted ones are ever set aside.

**Fix.** The core passes its commit index to the volume before each fetch. After a restart it knows only the flushed entries as committed, so the estimate includes the others, which a recovery can really set aside.

**Cost.** None.

**Test.** `SpaceShortageTest.committedEntriesNeedNoSpaceToBeSetAside`.
