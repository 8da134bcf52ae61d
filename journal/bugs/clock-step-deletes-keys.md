# A short step of the wall clocks deletes unexpired keys

**Found by** an independent test of expiry, on real processes. **Fixed.**

**Symptom.** A shared time source was two days ahead for 3 s. All keys with a time to live of one day were gone, and nothing was logged.

**Cause.** After a discontinuity, `ClockQuorum` took the next majority's time at any distance from the previous one. A step back had the same effect on keys that were written during it.

**Fix.** The leader keeps setting each member's monotonic clock to the agreed time, as an absolute offset, so a delayed probe does no harm. If all of these steady clocks contradict the wall clocks, the agreed time covers both, and the existing refusal applies. A new process gets the steady time, so the hold outlasts leader changes and rolling restarts without a log entry.

| Option | Verdict |
| --- | --- |
| Compare with the leader's monotonic clock alone | A suspended leader looks like a step, and a leader change forgets the hold. |
| Each member holds its own steps | Corrections of single clocks add up to a majority, and a restart forgets the step. |
| Log the agreed time | An entry says nothing about the time that has passed since. |
| Slew towards the new time | Keys expire early from the first second on. |
| Hold for a fixed time | Too long for a step of 2 s, too short for one of two days. |

A second test restarted three or four of five members during the hold, and lost the keys again. The new processes had no steady clock, and as a majority they decided before a remaining one had answered.
A leader without any steady clock now waits for every live voter's answer, for at most an election timeout. That scenario also showed that each restart could set a steady clock ahead by a round trip, so it is now set from the upper bound of the skew.

**Cost.** After a correct step of over a second on a majority, or a suspension of all machines, requests that depend on the time are refused for ten times the step, or until the group restarts as a whole. An append grows by 9 bytes, and its response by 18. A step during a restart of the whole group is still followed; the observers' clocks are not consulted.

**Tests.** The scenarios `STEP_ALL_CLOCKS`, with four mutants in `ClockMutationTest`, and `SUSPEND_ALL_MEMBERS`.
`ClockErrorTest.timeIsNotAheadAfterALastingStepOfAllWallClocks` and `timeIsCertainSoonAfterAHiddenPauseOfAllMachines` are expected to fail.
