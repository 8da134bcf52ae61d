# A process that gets `group-changes` late never offers an added group's volume

**Found by** an independent test of a whole site.

**How it shows.** After a power cut, a process started on the volume of an added group's member, and got the current files 5 s later. That group kept waiting for the member.

**Cause.** `RefusedVolume` checks the volume's group against the layout only in its constructor.

**Fix.** The process reopens the volume once the layout lists its owner's group, and dials with the current layout.

**Cost.** None.

**Test.** `GroupChangesReloadTest.offersTheVolumeOfAGroupThatTheFileListsLater`.
