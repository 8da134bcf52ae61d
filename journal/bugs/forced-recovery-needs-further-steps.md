# Three states around `force-recover` keep a group from recovering

**Found by** the [simulator](../simulation-findings.md), and a review of its findings.

**How it showed.** `force-recover` refuses if only the new member of an unfinished `replace-member` has a log. One volume of a sibling history blocks a recovery, although a majority is intact. A forced history whose epoch is below another group's watermark serves, and then refuses after a power cut.

**Cause.** A coordinator needs a seat in its own log. No replica knows which sibling history has the writes that matter. The epoch is raised only above the watermarks that arrive before Prepare.

**Fix of the first.** The command asks an empty member that has a seat in that log. It adopts the history and copies the log, and the next request forces the recovery from it.

**Open: the other two.** Both are refusals that keep every volume. They end when the operator detaches the sibling's volume, or forces the recovery again, which loses nothing.

- *Sibling.* If the sibling served last and the majority was rolled back, every process has the same bytes, and that one volume is the only evidence. Going on would turn this refusal into a loss.
  The member's own volume is unseen as well, and for any other foreign volume the group waits too.
- *Epoch.* The state equals a rollback of all volumes to an earlier forced history, which the watermark exists to catch. Only waiting for the other groups before Prepare would avoid it.
  That was rejected: a group could then not be forced beside one that is lost for good.
  The command now [waits for the members of other groups](force-recover-misses-successor.md), so this takes a group that is named as lost and returns, or one that the source cannot reach.

**Failed attempts.** Each was built and run in the simulator. The named tests are in `RepeatedForcedRecoveryTest`.

| Attempt | Result |
| --- | --- |
| A sibling's volume counts as a damaged volume of its member. | The intact majority recovers. So does a majority that was rolled back to the earlier sibling, although the third member runs with later writes: `refusesAMajorityOfTheSiblingHistoryThatServedFirst` fails. |
| A forced history ignores higher epochs once another group holds its own watermark. | The group recovers if its watermark was recorded. So does a rollback of all volumes to an earlier forced history: `refusesARollbackToAnEarlierForcedHistory` fails. |
| A forced recovery waits for other groups before Prepare. | It never ends beside a lost group: `forcesARecoveryWhileOtherGroupsAreUnreachable` fails. |

The first two lose writes only beyond the fault bound, in states that the group now detects and refuses.
Not tried: a watermark that names its history's ancestors. It would tell a successor from a sibling, but still pass a rollback to an abandoned sibling.

**Tests.** `ForcedRecoveryTest` in the simulator and in `admin`. `RepeatedForcedRecoveryTest` has an expected failure for each open state.

**Outcome.** The epoch case is closed: a forced recovery now [waits for a majority of the observers](../outside-evidence.md), which can be started on empty volumes. A later epoch that only a minority knew stops the group at once, instead of at its next power cut.
