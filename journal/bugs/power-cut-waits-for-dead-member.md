# After a power cut, one dead member keeps its group down

**Found by** the project's own analysis.

**How it shows.** Four of five data members and the witness run on intact volumes, and wait for the fifth.

**Cause.** Two of the four may be rolled back, and the silent member then has the last copy of a write.

**Open** by design: [the recovery must wait](../../docs/guarantees.md#why-recovery-waits) until the member starts or is declared lost. The controller declares it after a fence.

**Test.** `SilentMemberTest.groupRecoversFromAPowerCutWithoutOneMember` is expected to fail.
