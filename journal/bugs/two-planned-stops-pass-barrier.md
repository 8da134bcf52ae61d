# Two simultaneous planned stops beside a silent member stop the group

**Found by** an independent test of planned stops.

**How it shows.** A follower and the witness got SIGTERM at the same moment, while another member was silent. Both exited at once, and after their restarts the group waited for the silent member.

**Cause.** `ShutdownBarrier` counts a peer until it reports that it is leaving, so each counts the other while that is still in its own barrier.

**Fix.** A process reports `STOPPING` before it probes, and no barrier counts such a peer. So of two that stop at once, at least one waits. A leader whose quorum needs a stopping voter makes silent members absent after the witness delay.
Letting the order of the names decide was rejected: the earlier name would pass even if the later one had passed just before.

**Cost.** A report flag of peer protocol 5. Beside a silent member, a stop of a whole group can take the barrier's 6 s.

**Test.** `SilentMemberTest.groupSurvivesSimultaneousPlannedStops`.
