# A staged snapshot was never installed while an earlier write waited for space

**Found by** a second reading of the fault tests, from one failed run of a full-disk script.

**How it showed.** With 18 to 24 MiB free, a follower staged a snapshot of 10 MB, and stayed unproven beside an obsolete store of over 200 MiB. With no free space, it rejoined.

**Cause.** An installation is queued behind the earlier appends and applies, which are repeated without a limit on a full disk. Only a snapshot that did not fit discarded the store.

**Fix.** Once an apply finds the disk full before a queued installation, it and the later ones are skipped, since the image replaces their store. If the log writer
finds the disk full, the store is discarded. The condition is the same as for a snapshot that does not fit: the log lacks an entry that the image has applied.

Skipping the appends too was rejected: their callbacks report durability, and their entries may have to be set aside.

**Cost.** A crash between the discard and the installation leaves a volume without a store, which fetches a snapshot again.

**Tests.** `SpaceShortageTest.imageIsInstalledWhileAnEarlierApplyWaitsForSpace`, `installDiscardsTheStoreOnlyIfAnEarlierAppendWaitsForSpace` and `installedStoreIsNotDiscardedForALaterAppend`.
