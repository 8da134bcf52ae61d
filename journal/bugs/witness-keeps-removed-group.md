# After `remove-group`, a superseded witness does not exit

**Found by** an independent test of a whole site.

**How it shows.** One group of a shared witness was removed. Later a replacement superseded the witness in all existing groups. In about half of the runs the old process stayed, and it rejoined when the replacement stopped.

**Cause.** A process's groups are fixed at its start. Nobody supersedes the witness in the removed group, so `SupersededGroups` sees a split, which the instance ids decide.

**Fix.** A witness's groups follow `group-changes`, and it checks the exit condition periodically. The removed group's core runs on until the volume is reopened, so a wrong file takes no vote from a group.

**Cost.** None.

**Test.** `GroupChangesReloadTest.witnessDropsARemovedGroup`.
