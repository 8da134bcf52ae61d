# Two simultaneous planned stops beside a silent member stop the group

**Found by** an independent test of planned stops.

**How it shows.** A follower and the witness got SIGTERM at the same moment, while another member was silent. Both exited at once, and after their restarts the group waited for the silent member.

**Cause.** `ShutdownBarrier` counts a peer until it reports that it is leaving, so each counts the other while that is still in its own barrier.

**Open.** No fix has been tried yet. A process could report the start of its barrier, and the order of the names decide which one passes.

**Test.** `SilentMemberTest.groupSurvivesSimultaneousPlannedStops` is expected to fail.
