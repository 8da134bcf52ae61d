package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.consensus.model.Timing;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.HostSettings;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.simulation.run.RunResult;
import io.rejoindb.simulation.run.Verdict;
import java.util.function.Consumer;

/**
 * A scripted trace. Each starts from a healthy group led by A, runs under the same checkers as a
 * seed, and must end with all voters back once the missing members start. Witnesses are trusted
 * unless stated.
 */
@SuppressWarnings("ImmutableEnumChecker") // The steps are method references without state.
public enum Scenario {
  ROLL_BACK_TWO_HOLDERS(5, 0, RecoveryScenarios::rollBackTwoHolders),
  ROLL_BACK_TWO_HOLDERS_WITH_WITNESS(5, 1, RecoveryScenarios::rollBackTwoHolders),
  RECOVER_BESIDE_BROKEN_LINK(5, 0, RecoveryScenarios::recoverBesideBrokenLink),
  PROMOTE_LEARNERS_UNSEEN(5, 0, RecoveryScenarios::promoteLearnersUnseen),
  REMOVE_VOTERS_LOCALLY(5, 0, RecoveryScenarios::removeVotersLocally),
  REPEAT_RECOVERY_WITH_ABSENT_MEMBERS(5, 0, RecoveryScenarios::repeatRecoveryWithAbsentMembers),
  REUNITE_ZOMBIES_WITH_PREPARED_MEMBER(5, 0, RecoveryScenarios::reuniteZombiesWithPreparedMember),
  ANSWER_WITH_SUPERSEDED_PROCESS(5, 0, RecoveryScenarios::answerWithSupersededProcess),
  CRASH_DURING_SNAPSHOT_FETCH(5, 0, RecoveryScenarios::crashDuringSnapshotFetch),
  WIPE_TWO_BESIDE_DISCARDED_STORES(5, 0, SmallDiskScenarios::wipeTwoBesideDiscardedStores),
  RECOVER_WITH_OLDER_STORES(5, 0, SmallDiskScenarios::recoverWithOlderStores),
  ROLL_BACK_TWO_BESIDE_DISCARDED_STORE(5, 0, SmallDiskScenarios::rollBackTwoBesideDiscardedStore),
  ROLL_BACK_THREE_BESIDE_DISCARDED_STORES(
      5, 0, SmallDiskScenarios::rollBackThreeBesideDiscardedStores),
  SWAP_LATEST_LOG_BESIDE_SMALL_DISKS(
      5, 1, Witness.UNTRUSTED, SmallDiskScenarios::swapLatestLogBesideSmallDisks),
  SWAP_TWO_HOLDERS_AND_ROLL_BACK_TWO(5, 1, DonorScenarios::swapTwoHoldersAndRollBackTwo),
  SWAP_HOLDER_WITH_OTHER_GROUP(5, 0, DonorScenarios::swapHolderWithOtherGroup),
  RESUME_DONOR_WITH_OUTDATED_OFFER(5, 0, DonorScenarios::resumeDonorWithOutdatedOffer),
  START_EMPTY_BESIDE_VERIFYING_DONOR(3, 0, DonorScenarios::startEmptyBesideVerifyingDonor),
  RECOVER_BESIDE_HUNG_DONOR(3, 0, DonorScenarios::recoverBesideHungDonor),
  PAUSE_VERIFYING_DONOR(5, 1, DonorScenarios::pauseVerifyingDonor),
  DECLARE_REFUSING_MEMBER_LOST(3, 0, DonorScenarios::declareRefusingMemberLost),
  DONATE_VOTER_BESIDE_ABSENT_MEMBER(3, 0, DonorScenarios::donateVoterBesideAbsentMember),
  /** Ends as {@code BEYOND_FAULT_BOUND}. */
  SWAP_COPIES_OF_RUNNING_MEMBERS(5, 0, DonorScenarios::swapCopiesOfRunningMembers),
  RETURN_WITH_UNSEEN_ENTRIES(5, 1, DonorScenarios::returnWithUnseenEntries),
  RETURN_WITH_UNSEEN_ENTRIES_TO_SNAPSHOT(5, 1, DonorScenarios::returnWithUnseenEntriesToSnapshot),
  RETURN_TO_SNAPSHOT_AFTER_ROLLING_RESTART(
      5, 1, DonorScenarios::returnToSnapshotAfterRollingRestart),
  RESTORE_ALL_VOLUMES(5, 0, RecoveryScenarios::restoreAllVolumes),
  RECOVER_WITH_MANY_CLONES(7, 0, RecoveryScenarios::recoverWithManyClones),
  CLONE_EVERY_VOTER(5, 0, QuorumScenarios::cloneEveryVoter),
  REPLACE_CLONE_BY_ORIGINAL(3, 0, RecoveryScenarios::replaceCloneByOriginal),
  START_RETIRED_MEMBERS(3, 0, ReplacementScenarios::startRetiredMembers),
  START_RETIRED_MEMBERS_WITH_OUTDATED_FILES(
      3, 0, ReplacementScenarios::startRetiredMembersWithOutdatedFiles),
  START_RETIRED_MEMBERS_BEFORE_OTHER_GROUPS(
      3, 0, ReplacementScenarios::startRetiredMembersBeforeOtherGroups),
  START_RETIRED_MEMBERS_ON_OLD_VOLUMES(3, 0, ReplacementScenarios::startRetiredMembersOnOldVolumes),
  REPLACE_MEMBER_BEFORE_OBSERVERS_ANSWER(
      3, 0, ReplacementScenarios::replaceMemberBeforeObserversAnswer),
  START_MARKED_RETIRED_MEMBER(3, 0, ReplacementScenarios::startMarkedRetiredMember),
  RESTORE_ALL_VOLUMES_WITH_OUTDATED_LAYOUTS(
      3, 0, ObserverScenarios::restoreAllVolumesWithOutdatedLayouts),
  RECOVER_WITH_OUTDATED_LAYOUTS(3, 0, ObserverScenarios::recoverWithOutdatedLayouts),
  START_COPIES_BESIDE_IDLE_GROUP(3, 0, ObserverScenarios::startCopiesBesideIdleGroup),
  RECOVER_BEFORE_OTHER_GROUPS(3, 0, ObserverScenarios::recoverBeforeOtherGroups),
  RESTORE_ALL_VOLUMES_BEFORE_OBSERVERS(3, 0, ObserverScenarios::restoreAllVolumesBeforeObservers),
  RESTORE_ALL_VOLUMES_AFTER_SYNC(3, 0, ObserverScenarios::restoreAllVolumesAfterSync),
  READ_FROM_THREE_BESIDE_EMPTY_VOLUME(5, 1, QuorumScenarios::readFromThreeBesideEmptyVolume),
  START_EMPTY_BESIDE_ABSENT_WITNESS(
      5, 1, Witness.UNTRUSTED, EmptyVolumeScenarios::startEmptyBesideAbsentWitness),
  START_TWO_EMPTY_BESIDE_ONE_WITNESS(5, 1, EmptyVolumeScenarios::startTwoEmptyBesideOneWitness),
  START_EMPTY_BESIDE_ROLLED_BACK_WITNESS(
      5, 1, Witness.UNTRUSTED, EmptyVolumeScenarios::startEmptyBesideRolledBackWitness),
  START_EMPTY_BESIDE_REMOVED_WITNESS(
      5, 1, Witness.UNTRUSTED, EmptyVolumeScenarios::startEmptyBesideRemovedWitness),
  START_EMPTY_BESIDE_WITNESS_VOTER(5, 1, EmptyVolumeScenarios::startEmptyBesideWitnessVoter),
  ROLL_BACK_THREE_HOLDERS_BEFORE_TWO_WITNESSES(
      5, 2, Witness.UNTRUSTED, ObserverScenarios::rollBackThreeHoldersBeforeTwoWitnesses),
  START_ON_CORRUPT_VOLUME(5, 1, Witness.UNTRUSTED, EmptyVolumeScenarios::startOnCorruptVolume),
  DECLARE_EMPTY_MEMBER_LOST(5, 1, Witness.UNTRUSTED, EmptyVolumeScenarios::declareEmptyMemberLost),
  DECLARE_ADDED_MEMBER_LOST(5, 0, ReplacementScenarios::declareAddedMemberLost),
  PAUSE_DUPLICATES_IN_TURN(3, 0, RecoveryScenarios::pauseDuplicatesInTurn),
  ABANDON_HISTORY_OF_MAJORITY(
      5, 1, Witness.UNTRUSTED, ForcedRecoveryScenarios::abandonHistoryOfMajority),
  ROLL_BACK_TO_DECLARATION(3, 0, RecoveryScenarios::rollBackToDeclaration),
  FORCE_RECOVERY_WITH_PENDING_WRITE(3, 0, ForcedRecoveryScenarios::forceRecoveryWithPendingWrite),
  RETURN_OLD_VOLUMES_AFTER_REBUILD(3, 0, RebuildScenarios::returnOldVolumesAfterRebuild),
  REBUILD_BESIDE_WITNESS(3, 1, RebuildScenarios::rebuildBesideWitness),
  REBUILD_BESIDE_HUNG_COPY(3, 0, RebuildScenarios::rebuildBesideHungCopy),
  REBUILD_BESIDE_LOG(3, 0, RebuildScenarios::rebuildBesideLog),
  RETURN_LOG_DURING_REBUILD(3, 0, RebuildScenarios::returnLogDuringRebuild),
  RETURN_ABANDONED_VOLUMES(3, 0, RebuildScenarios::returnAbandonedVolumes),
  ABANDON_REBUILD(3, 0, RebuildScenarios::abandonRebuild),
  FORCE_RECOVERY_BEHIND_LATER_EPOCH(3, 0, ForcedRecoveryScenarios::forceRecoveryBehindLaterEpoch),
  RECOVER_WITH_VOTER_WITHOUT_HISTORY(3, 0, ForcedRecoveryScenarios::recoverWithVoterWithoutHistory),
  RECOVER_WITH_FORMER_VOTER_WITHOUT_HISTORY(
      3, 0, ForcedRecoveryScenarios::recoverWithFormerVoterWithoutHistory),
  RECOVER_BESIDE_SIBLING_HISTORY(3, 0, ForcedRecoveryScenarios::recoverBesideSiblingHistory),
  REUSE_REFUSED_SIBLING_VOLUME(3, 0, ForcedRecoveryScenarios::reuseRefusedSiblingVolume),
  ABANDON_FORCED_RECOVERY(5, 1, Witness.UNTRUSTED, ForcedRecoveryScenarios::abandonForcedRecovery),
  ABANDON_UNCOMMITTED_HISTORY(
      5, 1, Witness.UNTRUSTED, ForcedRecoveryScenarios::abandonUncommittedHistory),
  RETURN_INTACT_VOLUMES_DURING_FORCED_RECOVERY(
      5, 1, Witness.UNTRUSTED, ForcedRecoveryScenarios::returnIntactVolumesDuringForcedRecovery),
  RETURN_INTACT_VOLUMES_BEFORE_BALLOT(
      5, 1, Witness.UNTRUSTED, ForcedRecoveryScenarios::returnIntactVolumesBeforeBallot),
  FORCE_ABANDONED_HISTORY_AGAIN(
      5, 1, Witness.UNTRUSTED, ForcedRecoveryScenarios::forceAbandonedHistoryAgain),
  ROLL_BACK_TO_REPLACED_HISTORY(3, 0, ForcedRecoveryScenarios::rollBackToReplacedHistory),
  ROLL_BACK_WITNESS_TO_REPLACED_HISTORY(
      3, 1, Witness.UNTRUSTED, ForcedRecoveryScenarios::rollBackWitnessToReplacedHistory),
  ELECT_WITH_ROLLED_BACK_VOTER(5, 0, QuorumScenarios::electWithRolledBackVoter),
  ACKNOWLEDGE_THROUGH_CLONE(3, 0, QuorumScenarios::acknowledgeThroughClone),
  LOSE_POWER_BEFORE_FSYNC(3, 0, QuorumScenarios::losePowerBeforeFsync),
  READ_FROM_DEPOSED_LEADER(5, 0, QuorumScenarios::readFromDeposedLeader),
  READ_FROM_THREE_WITHOUT_WITNESS(5, 1, QuorumScenarios::readFromThreeWithoutWitness),
  WAKE_THREE_ZOMBIES(5, 0, QuorumScenarios::wakeThreeZombies),
  FLUSH_STORE_AHEAD_OF_LOG(3, 0, SlowLeaderScenarios::flushStoreAheadOfLog),
  DELAY_LEADER(5, 1, SlowLeaderScenarios::delayLeader),
  DELAY_LEADER_THAT_CANNOT_HAND_OVER(3, 1, SlowLeaderScenarios::delayLeaderThatCannotHandOver),
  DELAY_LEADER_AFTER_NEEDLESS_CHANGE(5, 1, SlowLeaderScenarios::delayLeaderAfterNeedlessChange),
  RECOVER_UNDER_DELAYED_LEADER(5, 0, SlowLeaderScenarios::recoverUnderDelayedLeader),
  CUT_OFF_STANDBY(5, 1, SlowLeaderScenarios::cutOffStandby),
  LEAD_WITH_WRONG_CLOCKS(5, 1, ClockScenarios::leadWithWrongClocks),
  STEP_ALL_CLOCKS(5, 1, ClockScenarios::stepAllClocks),
  OVERSHOOT_CLOCK_CORRECTION(5, 1, ClockScenarios::overshootCorrection),
  SUSPEND_ONE_MEMBER_DURING_RESTART(5, 1, ClockScenarios::suspendOneMemberDuringRestart),
  SILENCE_ONLY_STEADY_CLOCK(5, 1, ClockScenarios::silenceOnlySteadyClock),
  SUSPEND_ALL_MEMBERS(5, 1, ClockScenarios::suspendAllMembers),
  ELECT_ONLY_HOLDER_WITH_WRONG_CLOCK(3, 0, ClockScenarios::electOnlyHolderWithWrongClock),
  RESTART_TWO_BESIDE_HUNG_VOTER(5, 1, HungDiskScenarios::restartTwoBesideHungVoter),
  DECLARE_HUNG_VOTER_LOST(5, 1, Witness.UNTRUSTED, HungDiskScenarios::declareHungVoterLost),
  RESTART_ONE_BESIDE_HUNG_WITNESS(
      3, 1, Witness.UNTRUSTED, HungDiskScenarios::restartOneBesideHungWitness),
  RESTART_ONE_BEFORE_WITNESS_STALLS(
      3, 1, Witness.UNTRUSTED, HungDiskScenarios::restartOneBeforeWitnessStalls),
  RESTART_FOURTH_VOTER_BEFORE_WITNESS_STALLS(
      5, 1, Witness.UNTRUSTED, HungDiskScenarios::restartFourthVoterBeforeWitnessStalls),
  EXCEED_ABSENCE_TIMEOUT_BEFORE_WITNESS_STALLS(
      3, 1, Witness.UNTRUSTED, HungDiskScenarios::exceedAbsenceTimeoutBeforeWitnessStalls),
  RETURN_WITNESS_BEFORE_VOTER_STALLS(
      3, 1, Witness.UNTRUSTED, HungDiskScenarios::returnWitnessBeforeVoterStalls),
  PROMOTE_LEARNER_BESIDE_TWO_HUNG_VOTERS(
      5, 1, Witness.UNTRUSTED, HungDiskScenarios::promoteLearnerBesideTwoHungVoters),
  RESTART_FOLLOWERS_OF_HUNG_LEADER(5, 1, HungDiskScenarios::restartFollowersOfHungLeader),
  DECLARE_HUNG_LEADER_LOST(5, 1, Witness.UNTRUSTED, HungDiskScenarios::declareHungLeaderLost),
  RESTART_TWO_DURING_SNAPSHOT(5, 1, Witness.UNTRUSTED, HungDiskScenarios::restartTwoDuringSnapshot),
  HANG_ALL_FOLLOWERS(5, 1, HungDiskScenarios::hangAllFollowers),
  ROLL_BACK_WITNESS_AND_TWO_HOLDERS(
      5, 1, Witness.UNTRUSTED, WitnessScenarios::rollBackWitnessAndTwoHolders),
  START_WITNESS_AFTER_THREE_DAMAGED_HOLDERS(
      5, 1, Witness.UNTRUSTED, WitnessScenarios::startWitnessAfterThreeDamagedHolders),
  RECOVER_BESIDE_BROKEN_WITNESS_LINK(
      5,
      1,
      Witness.UNTRUSTED,
      script -> WitnessScenarios.recoverBesideBrokenWitnessLink(script, "B")),
  RECOVER_TWO_EMPTY_BESIDE_BROKEN_WITNESS_LINK(
      5,
      1,
      Witness.UNTRUSTED,
      script -> WitnessScenarios.recoverBesideBrokenWitnessLink(script, "BC")),
  RECOVER_BESIDE_BROKEN_LINK_AND_ABSENT_WITNESS(
      5, 1, Witness.UNTRUSTED, WitnessScenarios::recoverBesideBrokenLinkAndAbsentWitness),
  DECLARE_MEMBER_LOST_BESIDE_WITNESS(
      5, 1, Witness.UNTRUSTED, WitnessScenarios::declareMemberLostBesideWitness),
  LOSE_MEMBER_IN_POWER_CUT(5, 1, WitnessScenarios::loseMemberInPowerCut),
  LOSE_MEMBER_BESIDE_PLACEHOLDER(5, 1, WitnessScenarios::loseMemberBesidePlaceholder),
  WIPE_WITNESS_AND_VOTER_BESIDE_LEARNER(3, 1, WitnessScenarios::wipeWitnessAndVoterBesideLearner),
  RESTART_CURRENT_VOTER_LATE(5, 1, WitnessScenarios::restartCurrentVoterLate),
  LOSE_WITNESS_IN_POWER_CUT(5, 1, WitnessScenarios::loseWitnessInPowerCut),
  CUT_OFF_WITNESS_WITH_ZOMBIE(3, 1, WitnessScenarios::cutOffWitnessWithZombie),
  /** Ends as {@code BEYOND_FAULT_BOUND}. */
  ROLL_BACK_WITNESS_BESIDE_PREPARING_ZOMBIE(
      3, 1, WitnessScenarios::rollBackWitnessBesidePreparingZombie),
  RETURN_BESIDE_REPLACEMENT(
      5, 1, Witness.UNTRUSTED, ReturningMachineScenarios::returnBesideReplacement),
  RETURN_DURING_PARTITION_OF_REPLACEMENT(
      5,
      1,
      Witness.UNTRUSTED,
      script -> ReturningMachineScenarios.returnDuringPartitionOfReplacement(script, false)),
  RETURN_DURING_PARTITION_WITH_OUTDATED_ADDRESS(
      5,
      1,
      Witness.UNTRUSTED,
      script -> ReturningMachineScenarios.returnDuringPartitionOfReplacement(script, true)),
  RETURN_DURING_RESTART_OF_REPLACEMENT(
      5, 1, Witness.UNTRUSTED, ReturningMachineScenarios::returnDuringRestartOfReplacement),
  RESTART_ON_REPLACED_VOLUME_BEFORE_KILL(
      5, 1, Witness.UNTRUSTED, ReturningMachineScenarios::restartOnReplacedVolumeBeforeKill),
  RESTART_ON_REPLACED_VOLUME_AT_SAME_ADDRESS(
      5, 1, Witness.UNTRUSTED, ReturningMachineScenarios::restartOnReplacedVolumeAtSameAddress),
  RESTART_ON_REPLACED_VOLUME_BESIDE_SILENT_MACHINE(
      5,
      1,
      Witness.UNTRUSTED,
      ReturningMachineScenarios::restartOnReplacedVolumeBesideSilentMachine),
  RESTART_JUST_AFTER_ZONE_LOSS(5, 1, Witness.UNTRUSTED, WitnessScenarios::restartJustAfterZoneLoss),
  RETURN_AFTER_FOLLOWER_FAILS(
      5, 1, Timing.DEFAULT, script -> SuspensionScenarios.replaceFailedVoter(script, "C")),
  RETURN_AFTER_LEADER_FAILS(
      5, 0, Timing.DEFAULT, script -> SuspensionScenarios.replaceFailedVoter(script, "A")),
  RETURN_AFTER_WITNESS_FAILS(
      5, 1, Timing.DEFAULT, script -> SuspensionScenarios.replaceFailedVoter(script, "W")),
  RETURN_AFTER_DISK_HANGS(5, 1, Timing.DEFAULT, SuspensionScenarios::replaceHungVoter),
  RESTART_BESIDE_SUSPENDED_MEMBERS(
      5, 1, Timing.DEFAULT, SuspensionScenarios::restartBesideSuspendedMembers),
  CLONE_VOTERS_BESIDE_TAKEOVER(
      5, 0, Timing.DEFAULT, SuspensionScenarios::cloneVotersBesideTakeover),
  TAKE_OVER_AFTER_RECOVERY_OF_CLONES(
      5, 0, Timing.DEFAULT, SuspensionScenarios::takeOverAfterRecoveryOfClones),
  RETURN_BESIDE_EMPTY_VOTER(5, 1, Timing.DEFAULT, SuspensionScenarios::replaceEmptyVoter),
  RECOVER_CLONES_WITH_WITNESS_OF_TAKEOVER(
      5, 1, Timing.DEFAULT, SuspensionScenarios::recoverClonesWithWitnessOfTakeover),
  TAKE_OVER_WITHOUT_VOTER_AND_WITNESS(
      5, 1, Timing.DEFAULT, SuspensionScenarios::takeOverWithoutVoterAndWitness),
  RECOVER_ON_BOTH_SIDES(5, 1, WitnessScenarios::recoverOnBothSides);

  /** The value of {@code recovery.trust_witness}. */
  private enum Witness {
    TRUSTED,
    UNTRUSTED
  }

  static final HostSettings SETTINGS = createSettings(createTiming(Witness.UNTRUSTED));

  private final Group.Shape shape;
  private final Timing timing;
  private final Consumer<Script> steps;

  Scenario(int dataMemberCount, int witnessCount, Consumer<Script> steps) {
    this(dataMemberCount, witnessCount, Witness.TRUSTED, steps);
  }

  Scenario(int dataMemberCount, int witnessCount, Witness witness, Consumer<Script> steps) {
    this(dataMemberCount, witnessCount, createTiming(witness), steps);
  }

  Scenario(int dataMemberCount, int witnessCount, Timing timing, Consumer<Script> steps) {
    this.shape = new Group.Shape(dataMemberCount, witnessCount);
    this.timing = timing;
    this.steps = steps;
  }

  /**
   * Returns the production timeouts, except that a silent member becomes absent after two seconds.
   */
  private static Timing createTiming(Witness witness) {
    return Timing.DEFAULT
        .withAbsenceTimeout(2 * SECOND)
        .withWitnessTrust(witness == Witness.TRUSTED);
  }

  static HostSettings createSettings(Timing timing) {
    return new HostSettings(
        timing, HostSettings.createStorageOptions(4_096), 5 * MILLISECOND, MILLISECOND, 0, true, 0);
  }

  /** Runs the scenario. {@code seed} varies only delays, latencies and ids. */
  public RunResult run(long seed, Trace.Output output, Checkers.Scope scope) {
    return run(seed, output, scope, createSettings(timing));
  }

  /** Returns whether {@link #run} differs from the default settings in a way that has an effect. */
  boolean hasTrustedWitness() {
    return timing.trustsWitness() && shape.witnessCount() > 0;
  }

  RunResult run(long seed, Trace.Output output, Checkers.Scope scope, HostSettings settings) {
    Environment environment = Environment.create(seed, output);
    Script script = new Script(Group.create(environment, shape, settings, scope));
    return RunResult.capture(
        seed,
        environment,
        () -> {
          script.createGroup("A");
          script.requireCompaction(); // So that a restarted store knows a committed membership.
          environment.trace().recordDecision("script", () -> this + " begins");
          steps.accept(script);
          environment.trace().recordDecision("script", () -> "everything heals");
          script.requireConvergence();
          return Verdict.CONVERGED;
        });
  }
}
