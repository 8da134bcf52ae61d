# A process that gets `group-changes` late never offers an added group's volume

**Found by** an independent test of a whole site.

**How it shows.** After a power cut, a process started on the volume of an added group's member, and got the current files 5 s later. That group kept waiting for the member.

**Cause.** `RefusedVolume` checks the volume's group against the layout only in its constructor.

**Open.** No fix has been tried yet. A change of the layout could reopen a refused volume. `AddressSources` also needs the current layout, to dial that group.

**Test.** `GroupChangesReloadTest.offersTheVolumeOfAGroupThatTheFileListsLater` is expected to fail.
