# A zone that fails during a restart

**Problem.** [At full size](native-site.md), a zone was cut off during a roll, and nine of 400 groups waited for it. Each had stopped a member 0.4 to 1.4 s after the partition began to spread, when `safe-to-stop` still passed.
Three of six processes remained. That is no quorum, so no leader could make the zone's members `ABSENT`, and the recovery after the restart needed their reports. Four of those groups had three data members running.

A stop was fatal from one restart's duration before the zone's loss until 3 s after it.

| Option | Verdict |
| --- | --- |
| Placement | Six processes in three zones put two in each. A fourth zone for the witnesses removes only the case of one member and the witness. |
| A stricter `safe-to-stop` | Its answer is old when the signal arrives, and a scheduler need not ask. |
| Silent members become `ABSENT` sooner than after 3 s | A pause of two members would cost them their votes. The interval only shrinks. |
| Three proven data voters commit without the witness | The witness could no longer vouch for an empty volume, which relies on a fourth holder of each write that it lacks. |
| A recovery goes without silent members if a majority of the data seats is proven, and a quorum of voters has matching volumes | Unsafe; see below. It would not help a member that was demoted when it stopped. |
| **The stopping process checks, and waits** | Chosen. It changes no rule of the protocol, and only delays a stop. |

## The shutdown barrier

After SIGTERM, `ShutdownBarrier` probes the peers. The stop goes on as soon as a quorum of other voters has answered, so it relies on no timeout and usually takes one round trip.
Otherwise the process votes on until the silent members have answered or a committed membership makes them `ABSENT`. It does not wait if the quorum is lost even with it, or for members that announced a shutdown or refuse connections, so a whole cluster still stops at once.
The server ends the wait after 6 s.

`ZoneOutageTest` stops a leader, a follower or the witness at the instant of each zone's loss. In all seven cases the stop waits for 3 to 5 s, and the group serves after the restart. With at most one silent member, the barrier takes under 10 ms of virtual time.
`ZoneOutageRollTest` does the same on real processes, where 11 of 11 runs passed. A mutant without the wait fails the scenario `RESTART_JUST_AFTER_ZONE_LOSS`. The run at full size was not repeated with it.

## What remains

A member that is already down when the zone fails, or that crashes in the next 3 s. `ZoneOutageTest` has an expected failure for each kind of zone, and one for a witness that restarts beside three voters.
With two data members in the zone, only two proven ones remain, and the returned volume may be rolled back. With one and the witness, the recovery by a proven majority looked safe at first:
every quorum contains one of A, B and D, which have forgotten nothing, and a competing recovery needs other volumes for all three. That overlooked the witness:

1. A, B and D are cut off. The scheduler starts A and B on clones, which damages two members.
2. The clones recover with C, E and a trusted witness, which stands in for D. Writes commit on all of them but E, which has only promised.
3. E restarts beside A, B and D. Its volume is intact and still matches their membership, so they recover too, and lose those writes.

Without trust, an empty volume for D has the same effect. This was found by argument, and the rule was not built.
