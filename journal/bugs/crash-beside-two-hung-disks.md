# A crash soon after two disks have hung stops the group

**Found by** the project's own analysis.

**How it shows.** Two disks hang for good, and a third member crashes within 30 s. The group waits until `declare-lost`.

**Cause.** The two members keep their votes until the absence timeout, so the crash leaves no quorum, and the recovery needs their reports.

**Open.** No fix has been tried yet. An earlier demotion would cost the votes of disks that only stall, and a [suspension](../suspended-seats.md) returns only one of them.
A stalled voter that is still proven could promise in memory, since its generation ends with its process. That looks safe, but the process may send nothing under a generation that is not durable, and the simulator requires every promise to be.
After one failed Prepare it would be unproven and mute. It was not built.

**Test.** `SilentMemberTest.groupSurvivesACrashSoonAfterTwoDisksHaveHung` is expected to fail.
