# One volume of an abandoned `force-recover` made a healthy group set its data aside

**Found by** an independent test of the operator's tools.

**Symptom.** `force-recover` was interrupted on a stale copy, and the group went back to its intact volumes and served. When the copy was attached
again, the leader and every follower logged `HISTORY_REPLACED`. After the `force-recover` that `status` then advised, 0 of 200 keys remained.

**Cause.** `ForcedRecovery` saved the new history as its first step, and `Fencing` gave up the data for any report of a successor history.
A volume thus carried the operator's intent for ever.

**Fix.**

- The new history stays in memory until Prepare, so most interruptions leave nothing on the volume.
- A report says whether its process is forcing now. A data member without a leader obeys that, unless its own log is later. The forcing
  process then cancels, as it does on hearing of a leader. Without this, intact volumes that returned during the wait were set aside too.
- Otherwise only a proven leader of the successor, or a majority of the data members on it, replaces a history. A leader alone is not enough as a rule:
  a member that is rolled back to the replaced history in a power cut would block the recovery that elects that leader.
- In every other meeting both sides keep their data. The volume is refused by a serving group, and stops a recovery with `OTHER_HISTORY`, because
  one volume does not show whether its history has committed.

The first version compared positions across histories. A review showed that a second `force-recover` from an abandoned volume then
discarded the intact logs, since the abandoned membership has the latest term. Such a log must now be contained in the forced one (`FORCE_ABANDONED_HISTORY_AGAIN`).

A second test found that a witness obeyed a majority whose history never committed. It keeps no copy, so it now waits for a proven leader (`ABANDON_HISTORY_OF_MAJORITY`).

A serving successor still ends a serving parent. The operator accepted that loss, and the alternative is two groups that serve the same slots for good.

**Cost.** Peer protocol 3 adds a field to the report. An earlier build cannot say that it is forcing, so upgraded members keep their data until it leads.

**Tests.** The scenarios `ABANDON_FORCED_RECOVERY`, `ABANDON_UNCOMMITTED_HISTORY`, `RETURN_INTACT_VOLUMES_DURING_FORCED_RECOVERY` and
`ROLL_BACK_TO_REPLACED_HISTORY` in `ScenarioTest`. `MutationTest` removes each condition in turn.
