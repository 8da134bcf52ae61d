# `restore-volume` wrote a volume without records from an outdated archive

Found by an independent test of the backup tools, on real processes.

**Symptom.** A group had no slots in the backup, and its machines' copy of the archive ended before it got some. The command exited with 0, and the restored cluster lacked those slots.

**Cause.** The archive of a group without slots may end early, as after its removal. `restore-volume` sees only one group, and could not tell the two cases apart.

**Fix.** `restore.json` has each group's ownership revision at the time, and `restore-volume` refuses another. With an earlier release's file, the archive must reach the time.

**Cost.** One more property, which earlier builds ignore. With an earlier release's file, a removed group needs a new `restore --no-volumes`.

**Test.** `MovedSlotsRestoreTest.aVolumeIsNotRestoredFromACopyThatEndsBeforeTheGroupGotSlots`.
