# An admission that depended on a hung disk blocked the recovery

**Found by** an independent test of the core.

**Symptom.** In a group of three, the witness's file system was frozen, and a follower restarted at once on its intact volume. No write succeeded for as long as the disk hung.
With a paused or killed witness, writes resumed within 3 s. ad7e6fde has the same bug.

**Cause.** A volume counts as stalled only after a write has waited for the storage timeout, and in an idle group it has no write. So the leader counted on the witness, and appended the entry that made the follower a learner.
That entry could not commit, but it was K for the recovery after [the leader's step-down](stalled-voter-blocks-rejoin.md). A recovery promotes nobody, so it needed the witness.
A demotion at the absence timeout, and the admission of an absent witness beside a hung data voter, stopped writes in the same way.

**Fix.** Before a membership that gives up the last spare voters, `SyncProbe` appends an empty entry and waits until a quorum of that membership has synced it. A hung disk then stalls on the empty entry, and K keeps its voters.
This only delays a proposal that rule 2 allows. The conditions of a recovery are unchanged.

- Letting the recovery promote the learner, or replace the unheard witness, was rejected: the mutants `RECOVERY_PROMOTES_LEARNER` and `UNHEARD_WITNESS_BECOMES_PLACEHOLDER` give wrong answers.
- The first version never displaced a twin, because planning a displacement already started the wait for the next. The side effects of a step now follow its append.
- It also probed when only a promotion in the same entry could restore the quorum. A witness is sent only what a majority of the current data voters holds, so writes stopped for as long as two disks hung.
  A second reader found that, and `PROMOTE_LEARNER_BESIDE_TWO_HUNG_VOTERS` shows it. Such an entry is appended without a probe.

**Cost.** Such a membership takes one more commit and up to one heartbeat. In the original case, writes resume 6.7 s after the restart, which includes the storage timeout and the witness delay.
If the witness hangs, pauses or stops between the empty entry and the promotion, the group still waits for it (rule 7).

**Tests.** The scenarios `RESTART_ONE_BEFORE_WITNESS_STALLS`, `RESTART_FOURTH_VOTER_BEFORE_WITNESS_STALLS`, `EXCEED_ABSENCE_TIMEOUT_BEFORE_WITNESS_STALLS` and `RETURN_WITNESS_BEFORE_VOTER_STALLS`, with mutants in `MutationTest`.
`REMOVE_VOTERS_LOCALLY` and `CUT_OFF_WITNESS_WITH_ZOMBIE` now let the empty entry through, and drop the membership as before. Their assertions and mutants are unchanged.

**Open.** `SilentMemberTest.groupRecoversIfItsWitnessStopsDuringAnAdmission` is expected to fail, and shows what remains. The [removal of a silent witness](../witness-removal.md#options) does not apply, since that membership is uncommitted.
