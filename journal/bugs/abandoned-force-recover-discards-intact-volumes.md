# After an interrupted `force-recover`, intact volumes discard their data

**Found by** an independent test of the recovery commands, on real processes. **Fixed.**

**Symptom.** Members ran on unmounted disks, and `force-recover` got SIGINT. When they restarted one at a time on their intact volumes, each logged `HISTORY_REPLACED`. Half of the keys were lost, and with `--empty` all.

**Cause.** The replicas finish a forced history without the command, and `Fencing` obeyed its leader although no ballot had confirmed it. Nothing could restore such data.

**Fix.**

- The leader of a forced history reports it as unconfirmed until the records layer has a committed ownership that needs no ballot. Members and witnesses keep their data until then.
- Without a leader, a majority on the successor no longer makes a member give up a log: none of them knows whether it was confirmed.
- A ballot refuses while a running member holds such a log, unless the same `force-recover` has compared it or `--lost-member` names it. `status` names the member and both ways on.
- A set-aside directory keeps the former identity state, and `restore-set-aside` makes it the volume's data again.

**Rejected.** Keeping only logs that are later than the fork. The fork's position is stored nowhere, and after a snapshot `log.contains` cannot tell a compacted position from a lost one. A report flag was replaced by a field, since the tools of 0.3.0 cannot parse an unknown flag in a status.

**Cost.** A member that missed the forced recovery joins only after the ballot. One that is rolled back to the replaced history in a power cut blocks the recovery until it is declared lost, as it now would on an empty volume. A leader of 0.3.0 reports no such state, and counts as confirmed.
Data that 0.3.0 has set aside lacks the state, and `set-aside-log-*` holds only a log's tail, so the command restores neither.

**Tests.** The scenarios `RETURN_INTACT_VOLUMES_BEFORE_BALLOT` and `ROLL_BACK_TO_REPLACED_HISTORY`, each with a mutant; `SlotOperationsTest.confirmsNoHistoryBesideALogThatItWouldReplace`; `VolumeTest.replacedDataCanBeRestoredAndSetAsideAgain`.
