# A demotion just before a cold restart blocks the recovery on swapped volumes

**Found by** `benchmarks/cold-restart.py`, with 16 groups.

**How it showed.** All processes were killed within milliseconds, and two members of each group restarted on each other's volumes. Three groups waited for good, with five intact volumes.

**Cause.** Their leaders had just demoted the member E that was killed first. The swapped volumes of C and D cannot store M, which left A, B and the witness as voters, and a recovery promotes nobody.

| Option | Verdict |
| --- | --- |
| C and D become placeholders, and the next entry promotes E | Unsafe if E is absent in K. Writes commit on A, B and E. A and B are rolled back, and recover under K with C and D, which are intact, without E. |
| The same, only if E is a learner in K | Unsafe too. A's volume may be a copy that lacks the next entry, which makes E absent. Its original can later recover in the same way. |
| A donor marks its volume as passed over | It would be safe, but a refused volume must stay byte-identical. Not built. |
| **A leader waits eight heartbeats before it demotes a member that is gone** | Chosen. It changes no rule of the recovery. |

**Cost.** A recovery also waits for a member that failed for good in the last 0.4 s before the others.

**What remains.** This only narrows the bug. If E stopped earlier, as in a slow shutdown of a site, the group waits until C or D runs on its own volume.

**Tests.** In `SilentMemberTest`, `groupRecoversOnSwappedVolumesIfOneMemberWasKilledFirst`. `groupRecoversOnSwappedVolumesIfOneMemberWasAbsent` is expected to fail.
