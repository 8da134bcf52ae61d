package io.rejoindb.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.simulation.scenario.Scenario;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Shows that the checkers can fail, and that each rule is needed. {@code ScenarioTest} shows that
 * the same scenarios pass on the real code.
 */
class MutationTest {
  private static final int MAX_SEED_COUNT = 2_000;
  private static final int TIMING_VARIATION_COUNT = 50;

  private static final Set<String> WRONG_ANSWERS =
      Set.of(
          "AcknowledgedWritesSurvive",
          "ReadsAreNeverStale",
          "CommittedEntriesAgree",
          "OneCommittingLeaderPerTerm");

  private static final Patch MISSING_SEGMENT_SYNC =
      new Patch("SegmentWriter", "file.sync(); } else { file.syncWith(copyFile); }", "}");

  @TempDir Path classDirectory;

  @ParameterizedTest
  @EnumSource
  void mutantGivesWrongAnswerInItsScenario(Mutation mutation) throws Exception {
    var runner = MutantLoader.loadRunner(mutation.listAllPatches(), classDirectory);

    assertThat(runner.apply(mutation.scenario.name(), 0L)).isIn(WRONG_ANSWERS);
  }

  @ParameterizedTest
  @MethodSource("listMutationsWithAuxiliaryPatches")
  void auxiliaryPatchesAloneGiveNoWrongAnswer(Mutation mutation) throws Exception {
    var runner = MutantLoader.loadRunner(mutation.auxiliaryPatches, classDirectory);

    assertThat(runner.apply(mutation.scenario.name(), 0L)).isEmpty();
  }

  static List<Mutation> listMutationsWithAuxiliaryPatches() {
    return Stream.of(Mutation.values())
        .filter(mutation -> !mutation.auxiliaryPatches.isEmpty())
        .toList();
  }

  /** Guards the fault mix: it must stay hostile enough to find these without a script. */
  @ParameterizedTest
  @CsvSource({
    "RECOVERY_HEARS_ALL_BUT_ONE, AcknowledgedWritesSurvive",
    "WITNESS_IS_ALWAYS_TRUSTED, AcknowledgedWritesSurvive",
    "WITNESS_POSITION_IGNORED, AcknowledgedWritesSurvive",
    "RECOVERY_PRECEDES_DONOR_OFFERS, AcknowledgedWritesSurvive",
    "ACKNOWLEDGEMENT_PRECEDES_FSYNC, PromisesAreDurable",
    "RESTART_KEEPS_GENERATION, OnlyProvenReplicasCount",
    "VOTER_BECOMES_ABSENT_AT_ONCE, MembershipMovesOneStep",
  })
  void randomFaultsExposeMutant(Mutation mutation, String invariant) throws Exception {
    assertRandomFaultsBreak(mutation.listAllPatches(), invariant);
  }

  /** Each refinement of recovery and of elections is needed for its scenario to end. */
  @ParameterizedTest
  @CsvSource({
    "LOSE_MEMBER_BESIDE_PLACEHOLDER, consensus.leader.Leader, || isWitnessBehindPlaceholder(seat), ''",
    "WIPE_WITNESS_AND_VOTER_BESIDE_LEARNER, consensus.recovery.RecoveryMembership, - retainedWitnesses.size(), ''",
    "RECOVER_WITH_MANY_CLONES, consensus.recovery.Coordinator, retries.staggerRetry();, ''",
    "RECOVER_WITH_FORMER_VOTER_WITHOUT_HISTORY, consensus.recovery.Evidence, seat.isLastVoterListedIn(, seat.isVoter() && seat.isListedIn(",
    "RECOVER_WITH_VOTER_WITHOUT_HISTORY, consensus.recovery.Evidence, if (report.history() == null), if (false)",
    "ABANDON_UNCOMMITTED_HISTORY, consensus.rejoin.Fencing, 'if (isInEffect(peerHistory, history, report))', if (true)",
    "ABANDON_FORCED_RECOVERY, consensus.model.Watermark, !provenInHistory, false",
    "RETURN_INTACT_VOLUMES_DURING_FORCED_RECOVERY, consensus.rejoin.Fencing, && !log.getLastPosition().isAfter(report.lastPosition()), ''",
    "ROLL_BACK_TO_REPLACED_HISTORY, consensus.rejoin.Fencing, isLogEmpty &&, ''",
    "SWAP_LATEST_LOG_BESIDE_SMALL_DISKS, consensus.replication.ImageFetcher, log.getLastPosition().equals(LogPosition.ZERO), true",
    "RETURN_AFTER_FOLLOWER_FAILS, consensus.recovery.SuspendedSeats, returnedCount > 0, false",
    "RESTART_BESIDE_SUSPENDED_MEMBERS, consensus.membership.MembershipPlanner, skippedMembers.contains(seat.name()), false",
    "RETURN_AFTER_DISK_HANGS, consensus.leader.StalledQuorum, && !seat.suspended(), ''",
    "START_ON_CORRUPT_VOLUME, consensus.recovery.Evidence, && !isDestroyed(seat), ''",
    "RETURN_INTACT_VOLUMES_BEFORE_BALLOT, consensus.rejoin.Fencing, !report.unconfirmed(), true",
    "RESTART_TWO_BESIDE_HUNG_VOTER, consensus.leader.Leadership, !blockingVoters.isEmpty(), false",
    "RESTART_ONE_BEFORE_WITNESS_STALLS, consensus.membership.SyncProbe, !needsProbe(next), true",
    "RESTART_FOURTH_VOTER_BEFORE_WITNESS_STALLS, consensus.membership.SyncProbe, !needsProbe(next), true",
    "EXCEED_ABSENCE_TIMEOUT_BEFORE_WITNESS_STALLS, consensus.membership.SyncProbe, !needsProbe(next), true",
    "RETURN_WITNESS_BEFORE_VOTER_STALLS, consensus.membership.SyncProbe, !needsProbe(next), true",
    "PROMOTE_LEARNER_BESIDE_TWO_HUNG_VOTERS, consensus.membership.SyncProbe, 'Quorum.isReached(followers.getMembership(), followers::canAcknowledge)', true",
    "RESTART_FOLLOWERS_OF_HUNG_LEADER, consensus.recovery.Evidence, kind == MemberKind.DATA &&, false &&",
    "HANG_ALL_FOLLOWERS, consensus.leader.StalledQuorum, membership.countSeats(this::hasWorkingProcess) >= Quorum.getSize(membership), true",
    "RESTART_TWO_DURING_SNAPSHOT, consensus.replication.Progress, && !needsSnapshot;, ;",
    "DECLARE_HUNG_VOTER_LOST, consensus.election.Ballot, && canSaveVote(), ''",
    "DECLARE_HUNG_LEADER_LOST, consensus.recovery.Coordinator, 'YIELDING, List.of(), \"the volume of', 'IN_PROGRESS, List.of(), \"the volume of'",
    "FORCE_ABANDONED_HISTORY_AGAIN, consensus.rejoin.Fencing, successor.epoch() == own.epoch() + 1 &&, ''",
    "FORCE_ABANDONED_HISTORY_AGAIN, consensus.recovery.ForcedRecovery, isActive() && ancestor.equals(parentHistory), true",
    "RECOVER_BESIDE_BROKEN_LINK, consensus.recovery.Precedence, !better.report().awaitsMembers(), true",
    "RECOVER_BESIDE_BROKEN_WITNESS_LINK, consensus.recovery.Coordinator, found.kind() == RecoveryObstacle.Kind.TOO_FEW_USABLE_MEMBERS, false",
    "RECOVER_TWO_EMPTY_BESIDE_BROKEN_WITNESS_LINK, consensus.recovery.Coordinator, found.kind() == RecoveryObstacle.Kind.TOO_FEW_USABLE_MEMBERS, false",
    "RESTART_TWO_DURING_SNAPSHOT, consensus.election.Ballot, && !isCopyingImage.getAsBoolean(), ''",
    "ABANDON_HISTORY_OF_MAJORITY, consensus.rejoin.Fencing, MemberKind.WITNESS) { return false;, MemberKind.WITNESS) { return !leaderContact.hasLeader() && isHeldByMajority(successor);",
    "ROLL_BACK_WITNESS_TO_REPLACED_HISTORY, consensus.rejoin.Fencing, && isAwaitedWitness(report), && false",
    "RECOVER_BESIDE_HUNG_DONOR, consensus.recovery.Evidence, 'isRedundantDonor(donor, offer.owner())', false",
    "RECOVER_BESIDE_BROKEN_LINK_AND_ABSENT_WITNESS, consensus.recovery.Precedence, 'hearsAwaitedMembers(evidence, better)', false",
    "PAUSE_DUPLICATES_IN_TURN, consensus.membership.Admission, '&& !mayExitAsSuperseded(progress, seat)', ''",
    "REPLACE_MEMBER_BEFORE_OBSERVERS_ANSWER, consensus.recovery.RecoveryMembership, || seat.isUnusedDataSeat(), ''",
    "RECOVER_WITH_OUTDATED_LAYOUTS, consensus.member.DataMember, && !observerReports.needsOtherCoordinator(), ''",
    "DECLARE_ADDED_MEMBER_LOST, consensus.recovery.LossDeclarations, if (seat == null) { return false;, if (seat == null) { return true;",
    "RECOVER_WITH_OLDER_STORES, consensus.replication.ImageFetcher, snapshotNeedsLog |=, snapshotNeedsLog &=",
    "RETURN_TO_SNAPSHOT_AFTER_ROLLING_RESTART, consensus.replication.ImageFetcher, mayHaveLaterRecovery(image) &&, ''",
    "PAUSE_VERIFYING_DONOR, consensus.state.PeerTable, report.representsMember(), true",
    "DECLARE_REFUSING_MEMBER_LOST, consensus.model.LossDeclaration, report.representsMember() && (report.generations().contains(generation.id()) || report.admission() != null), true",
    "DELAY_LEADER, consensus.leader.Leader, handover.getSelector().findHandoverReason(), null",
    "DELAY_LEADER_THAT_CANNOT_HAND_OVER, consensus.election.Ballot, isLeaderDegraded.getAsBoolean(), false",
    "DELAY_LEADER_AFTER_NEEDLESS_CHANGE, consensus.member.DataMember, campaign.requestHandover();, ''",
    "RETURN_BESIDE_REPLACEMENT, consensus.membership.Admission, '&& !replacedVolumes.isDeferred(progress, seat)', ''",
    "RETURN_BESIDE_REPLACEMENT, consensus.membership.ReplacedVolumes, 'messenger.send(peer, new Message.Dismissal(seat));', ''",
    "RETURN_DURING_PARTITION_WITH_OUTDATED_ADDRESS, consensus.state.PeerTable, departedReports.get(seat.name()), (Report) null",
    "RESTART_ON_REPLACED_VOLUME_BEFORE_KILL, consensus.membership.ReplacedVolumes, timers.getTiming().absenceTimeout(), 1",
    "RESTART_ON_REPLACED_VOLUME_AT_SAME_ADDRESS, consensus.membership.ReplacedVolumes, newcomer.address().equals(seat.address()), false",
    "RESTART_JUST_AFTER_ZONE_LOSS, consensus.rejoin.ShutdownBarrier, silentNames.isEmpty(), true",
    "CUT_OFF_STANDBY, consensus.state.LeaderContact, && timers.isDue(lastContactTime + minSilence), ''",
  })
  void scenarioFailsWithoutRefinement(
      String scenario, String className, String original, String replacement) throws Exception {
    var runner =
        MutantLoader.loadRunner(
            List.of(new Patch(className, original, replacement)), classDirectory);

    assertThat(
            LongStream.range(0, TIMING_VARIATION_COUNT)
                .mapToObj(seed -> runner.apply(scenario, seed))
                .anyMatch("Script"::equals))
        .isTrue();
  }

  @Test
  void forcedHistoryBelowTheEpochOfAWatermarkNeverConverges() throws Exception {
    Patch lowEpoch =
        new Patch(
            "consensus.recovery.ForcedRecovery",
            "watermarkEpoch >= evidence.getHistory().epoch()",
            "false");
    var runner = MutantLoader.loadRunner(List.of(lowEpoch), classDirectory);

    assertThat(runner.apply(Scenario.FORCE_RECOVERY_BEHIND_LATER_EPOCH.name(), 0L))
        .isEqualTo("Convergence");
  }

  @Test
  void deletionOfUnseenEntriesIsDetected() throws Exception {
    Patch deletion =
        new Patch("ReplicatedLog", "isRecoveryMembership(entries.getFirst())", "false");
    var runner = MutantLoader.loadRunner(List.of(deletion), classDirectory);

    assertThat(runner.apply(Scenario.RETURN_WITH_UNSEEN_ENTRIES.name(), 0L)).isEqualTo("Script");
  }

  @Test
  void obedienceToAbandonedHistoryIsDetected() throws Exception {
    assertRandomFaultsBreak(
        List.of(
            new Patch("Fencing", "if (isInEffect(peerHistory, history, report))", "if (true)"),
            new Patch(
                "consensus.recovery.ForcedRecovery",
                "state.setForcedHistory(successor);",
                "state.setForcedHistory(successor); saveHistory();")),
        "AbandonedHistoriesReplaceNothing");
  }

  @Test
  void wrongNotAppliedOutcomeIsDetected() throws Exception {
    assertRandomFaultsBreak(
        List.of(
            new Patch(
                "ProposalTracker",
                "outcomeTimer.isRunning())) { proposals.removeFirst().callback().onOutcomeUnknown();",
                "outcomeTimer.isRunning())) { proposals.removeFirst().callback().onNotApplied();")),
        "NotAppliedWritesNeverCommit");
  }

  /** Shows that random faults reach the copy from a follower, and that its entries are checked. */
  @Test
  void wrongEntryFromAFollowerIsDetected() throws Exception {
    assertRandomFaultsBreak(
        List.of(
            new Patch(
                "LogCopier",
                ".toList();",
                ".<LogEntry>map(entry -> io.rejoindb.consensus.model.DataEntry"
                    + ".createEmpty(entry.position())).toList();")),
        "CommittedEntriesAgree");
  }

  @Test
  void standbyThatCannotLeadIsDetected() throws Exception {
    assertRandomFaultsBreak(
        List.of(new Patch("StandbySelector", "!voter.isWitness() &&", "")),
        "OnlyProvenReplicasCount");
  }

  @Test
  void writeToForeignVolumeIsDetected() throws Exception {
    assertRandomFaultsBreak(
        List.of(new Patch("VolumeRoot", "!files.getIdentity().owner().equals(owner)", "false")),
        "RefusedVolumesAreUnchanged");
  }

  @Test
  void missingSegmentSyncIsDetected() throws Exception {
    assertRandomFaultsBreak(List.of(MISSING_SEGMENT_SYNC), "CrashesCorruptNothing");
  }

  /** A synced end mark would reveal the lost tail, and turn the wrong answer into a refusal. */
  @Test
  void missingLogSyncIsDetected() throws Exception {
    var runner =
        MutantLoader.loadRunner(
            List.of(
                MISSING_SEGMENT_SYNC,
                new Patch(
                    "NewestSegmentFile",
                    "writeMark(file, mark); file.sync();",
                    "writeMark(file, mark);")),
            classDirectory);

    assertThat(
            SeedSearch.hasMatch(
                MAX_SEED_COUNT,
                seed -> WRONG_ANSWERS.contains(runner.apply(MutantRunner.RANDOM_FAULTS, seed))))
        .isTrue();
  }

  /**
   * A copy that is durable before its batch would raise a false alarm if it could not replace it.
   */
  @Test
  void batchCopyThatOnlyMarksTheEndIsDetected() throws Exception {
    assertRandomFaultsBreak(
        List.of(
            new Patch(
                "LogTail",
                "copy == null ? 0 : copy.offset()",
                "copy == null ? 0 : copy.offset() + 1"),
            new Patch("SegmentReader", "readCopy(copy)", "null")),
        "CrashesCorruptNothing");
  }

  @ParameterizedTest
  @CsvSource({
    "storage.DataDirectory, log.restartAt(position);, ''",
    "consensus.log.LogApplier, state.isLeader() &&, ''",
  })
  void storeThatIsAheadOfItsLogAfterACrashIsDetected(
      String className, String original, String replacement) throws Exception {
    assertRandomFaultsBreak(
        List.of(new Patch(className, original, replacement)), "CrashesCorruptNothing");
  }

  @Test
  void patchThatNoLongerAppliesFails() {
    Patch outdated = new Patch("Replica", "no such statement;", "");

    assertThatThrownBy(() -> MutantLoader.loadRunner(List.of(outdated), classDirectory))
        .hasMessageContaining("expected 1 occurrence in Replica, found 0");
  }

  private void assertRandomFaultsBreak(List<Patch> patches, String invariant) throws Exception {
    var runner = MutantLoader.loadRunner(patches, classDirectory);

    assertThat(
            SeedSearch.hasMatch(
                MAX_SEED_COUNT,
                seed ->
                    runner.apply(MutantRunner.RANDOM_FAULTS_ALL_CHECKERS, seed).equals(invariant)))
        .as("one of %d seeds breaks %s", MAX_SEED_COUNT, invariant)
        .isTrue();
  }
}
