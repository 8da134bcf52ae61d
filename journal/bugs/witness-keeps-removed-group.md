# After `remove-group`, a superseded witness does not exit

**Found by** an independent test of a whole site.

**How it shows.** One group of a shared witness was removed. Later a replacement superseded the witness in all existing groups. In about half of the runs the old process stayed, and it rejoined when the replacement stopped.

**Cause.** A process's groups are fixed at its start. Nobody supersedes the witness in the removed group, so `SupersededGroups` sees a split, which the instance ids decide.

**Open.** No fix has been tried yet. A reload of `group-changes` could stop the cores of removed groups, and check the exit condition again.

**Test.** `GroupChangesReloadTest.witnessStopsTheCoreOfARemovedGroup` is expected to fail.
