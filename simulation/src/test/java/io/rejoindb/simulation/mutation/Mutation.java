package io.rejoindb.simulation.mutation;

import io.rejoindb.simulation.scenario.Scenario;
import java.util.List;
import java.util.stream.Stream;

/** A weakened rule of the protocol, as patches to the source, with the scenario that exposes it. */
@SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
enum Mutation {
  RESTART_KEEPS_GENERATION(
      Scenario.ELECT_WITH_ROLLED_BACK_VOTER,
      new Patch(
          "Volume",
          "volume.getState().withNewGeneration(GenerationId.draw(random))",
          "volume.getState().generations().isEmpty()"
              + " ? volume.getState().withNewGeneration(GenerationId.draw(random))"
              + " : volume.getState()")),
  RECOVERY_HEARS_MAJORITY(
      Scenario.ROLL_BACK_TWO_HOLDERS,
      new Patch(
          "RecoveryConditions",
          "if (!missing.isEmpty() &&",
          "if (missing.size() >= Quorum.getDataMajority(membership) &&")),
  RECOVERY_HEARS_ALL_BUT_ONE(
      Scenario.ROLL_BACK_TWO_HOLDERS,
      new Patch("RecoveryConditions", "if (!missing.isEmpty() &&", "if (missing.size() > 1 &&")),
  RECOVERY_SKIPS_LEARNERS(
      Scenario.PROMOTE_LEARNERS_UNSEEN,
      new Patch(
          "Evidence", "!seat.isAbsent() && !isHeard(seat)", "seat.isVoter() && !isHeard(seat)")),
  VOTER_BECOMES_ABSENT_AT_ONCE(
      Scenario.REMOVE_VOTERS_LOCALLY,
      new Patch(
          "MembershipPlanner",
          "seat.withRole(Role.LEARNER), spareVoterCount, ReplicaEvent.Kind.DEMOTED",
          "seat.withRole(Role.ABSENT), spareVoterCount, ReplicaEvent.Kind.DEMOTED"),
      new Patch("MembershipChange", "ordinal()) <= 1", "ordinal()) <= 2")),
  RECOVERY_PROMOTES_LEARNER(
      Scenario.REPEAT_RECOVERY_WITH_ABSENT_MEMBERS,
      new Patch(
          "RecoveryMembership",
          "seat.isVoter() && evidence.hasMatchingVolume(seat) ?",
          "!seat.isAbsent() && evidence.hasMatchingVolume(seat) ?")),
  PREPARE_KEEPS_GENERATION(
      Scenario.REUNITE_ZOMBIES_WITH_PREPARED_MEMBER,
      new Patch("ReplicaState", ".withNewGeneration(generation)", "")),
  SUPERSEDED_PROCESS_REPORTS(
      Scenario.ANSWER_WITH_SUPERSEDED_PROCESS,
      List.of(countOtherVolumesAsHeard()),
      new Patch("Evidence", "&& latest.supersedes(", "&& false && latest.supersedes(")),
  REFUSED_PROCESS_COUNTS_WITHOUT_DONOR(
      Scenario.SWAP_HOLDER_WITH_OTHER_GROUP,
      new Patch("Evidence", "&& !listDonors(seat).isEmpty()", "")),

  RECOVERY_IGNORES_VERIFYING_DONOR(
      Scenario.START_EMPTY_BESIDE_VERIFYING_DONOR,
      List.of(countOtherVolumesAsHeard()),
      new Patch("Assessor", "if (verification != null)", "if (false)"),
      new Patch(
          "Evidence",
          "all.addAll(others);",
          "others.stream().filter(other -> other.report().volumeUse() != VolumeUse.DONOR"
              + " || isVerifiedDonor(other, other.name())).forEach(all::add);")),

  /** Rule 4 of release 0.1.0. Within one group, either of the two conditions prevents the loss. */
  RECOVERY_PRECEDES_DONOR_OFFERS(
      Scenario.SWAP_TWO_HOLDERS_AND_ROLL_BACK_TWO,
      REFUSED_PROCESS_COUNTS_WITHOUT_DONOR.patches.getFirst(),
      RECOVERY_IGNORES_VERIFYING_DONOR.patches.getFirst(),
      RECOVERY_IGNORES_VERIFYING_DONOR.patches.getLast()),

  DONOR_PROMISES_WITHOUT_CONFIRMATION(
      Scenario.RESUME_DONOR_WITH_OUTDATED_OFFER,
      new Patch("Participant", "state.getIdentity().volumeUse() == VolumeUse.DONOR", "false")),

  DONATED_SEAT_BECOMES_PLACEHOLDER(
      Scenario.DONATE_VOTER_BESIDE_ABSENT_MEMBER,
      new Patch("RecoveryMembership", ".filter(seat -> !evidence.isDonated(seat))", "")),

  /**
   * Weakens the bound, not the code, to show that the guarantee cannot be extended to this case.
   */
  BOUND_IGNORES_DONATED_COPIES(
      Scenario.SWAP_COPIES_OF_RUNNING_MEMBERS,
      new Patch("FaultBound", "if (seat.hasDonatedCopy())", "if (false)")),

  /** Likewise: a zombie counts as prepared once any Prepare has given it a new generation. */
  BOUND_ACCEPTS_ANY_PREPARE(
      Scenario.ROLL_BACK_WITNESS_BESIDE_PREPARING_ZOMBIE,
      new Patch(
          "FaultBound",
          "!promises.hasPromised(holder, change.entry())",
          "previous.seats().get(i).isHeldBy(holder.getStatus().report().generation())")),

  LISTED_GENERATION_PREVENTS_SUPERSESSION(
      Scenario.REPLACE_CLONE_BY_ORIGINAL,
      List.of(countOtherVolumesAsHeard()),
      new Patch("AdmissionState", ".filter(state::hasOpened)", "")),
  DECLARATION_IS_PERSISTED(
      Scenario.ROLL_BACK_TO_DECLARATION,
      new Patch(
          "DurableState",
          "LogPosition joinPosition) {",
          """
          LogPosition joinPosition, List<LossDeclaration> declarations) {
            public DurableState(History history, List<GenerationId> generations, Term term,
                GenerationId votedFor, BootstrapPlan plan, WitnessRecord witnessRecord,
                Divergence divergence, WitnessPosition witnessPosition, LogPosition joinPosition) {
              this(history, generations, term, votedFor, plan, witnessRecord, divergence,
                  witnessPosition, joinPosition, List.of());
            }
            public DurableState withDeclarations(List<LossDeclaration> held) {
              return new DurableState(
                  history, generations, term, votedFor, plan, witnessRecord, divergence,
                  witnessPosition, joinPosition, held);
            }
          """),
      new Patch(
          "DurableState",
          "withGenerations(extended)",
          "withGenerations(extended).withDeclarations(declarations)"),
      new Patch(
          "StateCodec",
          "writePosition(out, state.joinPosition()); }",
          """
          writePosition(out, state.joinPosition()); }
          out.writeList(state.declarations(), StateCodec::writeDeclaration);
          """),
      new Patch(
          "StateCodec",
          "LogPosition.ZERO : readPosition(in)",
          "LogPosition.ZERO : readPosition(in), in.readList(StateCodec::readDeclaration)"),
      new Patch(
          "LossDeclarations",
          "this.log = log;",
          """
          this.log = log;
          state.getCurrent().declarations().forEach(declarations::add);
          """),
      new Patch(
          "LossDeclarations",
          "|| isHeard(declaration));",
          """
          || isHeard(declaration));
          if (!state.getCurrent().declarations().equals(declarations.getAll())) {
            state.saveState(state.getCurrent().withDeclarations(declarations.getAll()));
          }
          """),
      new Patch("ReplicaState", "private void saveState", "public void saveState")),
  LOG_CLEARED_BEFORE_INSTALL(
      Scenario.CRASH_DURING_SNAPSHOT_FETCH,
      new Patch(
          "ImageInstaller",
          "beginImport(ImageSource source) throws IOException {",
          """
          beginImport(ImageSource source) throws IOException {
            String empty = root.getStagingDirectory();
            disk.deleteRecursively(empty);
            disk.createDirectory(empty);
            DataDirectory directory = new DataDirectory(disk, empty);
            disk.createDirectory(directory.getStorePath());
            io.rejoindb.storage.log.Log.create(disk, directory.getLogPath(), options.log(),
                shared.drawSaltSeed(), io.rejoindb.consensus.model.LogPosition.ZERO).close();
            disk.syncDirectory(empty);
            disk.syncDirectory(Disk.ROOT);
            root.switchToStagedData();
          """)),
  LOG_DISCARDED_WITH_STORE(
      Scenario.ROLL_BACK_TWO_BESIDE_DISCARDED_STORE,
      List.of(countOtherVolumesAsHeard()),
      new Patch(
          "ImageInstaller",
          "previous.store().close();",
          "previous.store().close(); root.setDataAside();")),
  ACKNOWLEDGEMENT_COUNTS_BY_NAME(
      Scenario.ACKNOWLEDGE_THROUGH_CLONE,
      new Patch(
          "ProgressTable",
          "return holder == null ? 0 : holder.getMatchIndex().value();",
          """
          return progresses.stream()
              .filter(progress -> progress.getPeer().name().equals(seat.name()))
              .mapToLong(progress -> progress.getMatchIndex().value())
              .max()
              .orElse(0);
          """)),
  ACKNOWLEDGEMENT_PRECEDES_FSYNC(
      Scenario.LOSE_POWER_BEFORE_FSYNC,
      new Patch("Follower", "verifiedIndex.min(log.getDurableIndex())", "verifiedIndex")),
  READ_WITHOUT_CONFIRMATION(
      Scenario.READ_FROM_DEPOSED_LEADER,
      new Patch("ReadRounds", ".round() <= confirmedRound", ".round() > 0")),
  READ_CONFIRMED_WITHOUT_WITNESS(
      Scenario.READ_FROM_THREE_WITHOUT_WITNESS,
      new Patch("ReadRounds", "Quorum.findAgreedValue(", "Quorum.findDataMajorityValue(")),
  READ_CONFIRMED_WITHOUT_VOUCHING_WITNESS(
      Scenario.READ_FROM_THREE_BESIDE_EMPTY_VOLUME,
      new Patch("ReadRounds", "Quorum.findAgreedValue(", "Quorum.findDataMajorityValue(")),
  NO_BARRIER_AFTER_STALL(
      Scenario.WAKE_THREE_ZOMBIES,
      new Patch("consensus.member.Member", "stallBarrier.begin();", "")),
  STANDBY_TIMEOUT_PERMITS_RECOVERY(
      Scenario.WAKE_THREE_ZOMBIES,
      new Patch("LeaderContact", "!hasLeader() && !silenceTimer.isRunning()", "!hasLeader()")),
  /** Two conditions each imply a quorum of reports, so both have to go. */
  WITNESS_RECOVERY_HEARS_TOO_FEW(
      Scenario.RECOVER_ON_BOTH_SIDES,
      new Patch("RecoveryConditions", "&& heardCount >= Quorum.getSize(membership)", ""),
      new Patch("RecoveryMembership", "voterShortfall <= 0 &&", "")),
  UNHEARD_WITNESS_BECOMES_PLACEHOLDER(
      Scenario.CUT_OFF_WITNESS_WITH_ZOMBIE,
      new Patch(
          "RecoveryMembership",
          "return evidence.isHeard(seat) ||",
          "return (seat.isWitness() && evidence.listMissingMembers().isEmpty())"
              + " || evidence.isHeard(seat) ||")),
  RECOVERY_PRECEDES_WITNESS_VETO(
      Scenario.START_WITNESS_AFTER_THREE_DAMAGED_HOLDERS,
      List.of(countOtherVolumesAsHeard()),
      new Patch("RecoveryConditions", "findSilentWitnessObstacle(evidence, damaged)", "null")),
  RECOVERY_IGNORES_ADDED_MEMBERS(
      Scenario.START_RETIRED_MEMBERS,
      List.of(skipReplacementSync(), countOtherVolumesAsHeard()),
      new Patch("Announcer", "addedMembers.listNames()", "java.util.List.of()")),
  RECOVERY_READS_ONLY_OWN_ADDRESS_FILE(
      Scenario.START_RETIRED_MEMBERS_WITH_OUTDATED_FILES,
      List.of(skipReplacementSync(), countOtherVolumesAsHeard()),
      new Patch(
          "RecoveryConditions",
          "other.report().addedMembers().stream()",
          "evidence.getOwn().report().addedMembers().stream()")),
  REPLACEMENT_IS_NOT_SYNCED(Scenario.START_RETIRED_MEMBERS_ON_OLD_VOLUMES, skipReplacementSync()),
  RETIRED_VOLUME_IS_NOT_MARKED(
      Scenario.START_MARKED_RETIRED_MEMBER,
      new Patch("Fencing", "markIfRetired(supersession.membership());", "")),
  COORDINATOR_READS_ONLY_OWN_LAYOUT(
      Scenario.RESTORE_ALL_VOLUMES_WITH_OUTDATED_LAYOUTS,
      new Patch("consensus.member.DataMember", "observerReports.onReport(report);", "")),
  OBSERVERS_IGNORE_SERVING_LEADER(
      Scenario.START_COPIES_BESIDE_IDLE_GROUP,
      new Patch(
          "ObserverReports",
          "= answers.awaitedObservers()",
          "= answers.servingLeader() != null ? List.of() : answers.awaitedObservers()"),
      new Patch(
          "ObserverReports",
          "answers.hasQuorum()",
          "answers.hasQuorum() || answers.servingLeader() != null")),
  TIMEOUT_REPLACES_OBSERVERS(
      Scenario.RESTORE_ALL_VOLUMES_BEFORE_OBSERVERS,
      new Patch("ObserverReports", "= answers.awaitedObservers()", "= List.of()"),
      new Patch("ObserverReports", "answers.hasQuorum()", "true")),
  EMPTY_VOLUME_PROVES_LOSS(Scenario.START_EMPTY_BESIDE_ABSENT_WITNESS, countOtherVolumesAsHeard()),
  WITNESS_VOUCHES_FOR_EVERY_VOLUME(
      Scenario.START_TWO_EMPTY_BESIDE_ONE_WITNESS,
      new Patch("RecoveryConditions", "unseenCount <= count", "1 <= count")),
  /** Rule 4 of release 0.3.0. */
  UNTRUSTED_WITNESS_VOUCHES_FOR_VOLUME(
      Scenario.START_EMPTY_BESIDE_ROLLED_BACK_WITNESS,
      new Patch(
          "RecoveryConditions",
          "unseenCount <= countTrustedWitnesses(evidence)",
          "unseenCount <= evidence.countMatchingWitnessVoters()")),
  /** The auxiliary patch stands for an operator who sets the trust after the removal. */
  REMOVED_WITNESS_VOUCHES_FOR_VOLUME(
      Scenario.START_EMPTY_BESIDE_REMOVED_WITNESS,
      List.of(new Patch("Announcer", "timing.trustsWitness()", "true")),
      new Patch("Evidence", "&& !seat.removable()", "")),
  CLONES_SKIP_SUSPENDED_MEMBERS(
      Scenario.CLONE_VOTERS_BESIDE_TAKEOVER,
      new Patch("SuspendedSeats", "MIN_RUNNING_VOTER_COUNT = 2", "MIN_RUNNING_VOTER_COUNT = 0")),
  PREPARED_WITNESS_COUNTS_AS_RUNNING(
      Scenario.RECOVER_CLONES_WITH_WITNESS_OF_TAKEOVER,
      new Patch(
          "SuspendedSeats", "!seat.isWitness() || hasUnchangedGeneration(evidence, seat)", "true")),
  WITNESS_FORGETS_TAKEOVER(
      Scenario.RECOVER_CLONES_WITH_WITNESS_OF_TAKEOVER,
      new Patch("Participant", "prepare.isTakeover()", "false")),
  TAKEOVER_LACKS_TWO_VOTERS(
      Scenario.TAKE_OVER_WITHOUT_VOTER_AND_WITNESS,
      new Patch("SuspendedSeats", "failedVoters.size() == 1", "true")),
  PREPARED_MEMBER_REPLACES_VOTER(
      Scenario.TAKE_OVER_AFTER_RECOVERY_OF_CLONES,
      new Patch("SuspendedSeats", "seat.isHeldBy(reporter.report().generation())", "true")),
  TIMEOUT_REPLACES_BOTH_WITNESSES(
      Scenario.ROLL_BACK_THREE_HOLDERS_BEFORE_TWO_WITNESSES,
      new Patch("WitnessWait", "missing.size() > 1", "false")),
  SYNC_NEEDS_NO_QUORUM(
      Scenario.RESTORE_ALL_VOLUMES_AFTER_SYNC,
      new Patch("ObserverSync", "answers.hasQuorum()", "true")),
  /** Rule 7 of release 0.1.0. */
  WITNESS_IS_ALWAYS_TRUSTED(
      Scenario.ROLL_BACK_WITNESS_AND_TWO_HOLDERS,
      List.of(setWitnessTrust(false)),
      new Patch("RecoveryConditions", "other.report().trustsWitness()", "true")),
  WITNESS_POSITION_IGNORED(
      Scenario.ROLL_BACK_TWO_HOLDERS_WITH_WITNESS,
      List.of(setWitnessTrust(true)),
      new Patch("RecoveryConditions", "&& witnessAhead.isEmpty()", ""),
      new Patch("RecoveryConditions", "if (witnessAhead.isPresent())", "if (false)"),
      new Patch("DivergenceMonitor", "else if (committed != null)", "else if (false)"),
      new Patch("Participant", "&& !log.getLastPosition().isAfter(prepare.lastPosition())", ""));

  final Scenario scenario;

  /**
   * Patches that only expose the mutation, and give no wrong answer in its scenario by themselves.
   */
  final List<Patch> auxiliaryPatches;

  private final List<Patch> patches;

  Mutation(Scenario scenario, Patch... patches) {
    this(scenario, List.of(), patches);
  }

  Mutation(Scenario scenario, List<Patch> auxiliaryPatches, Patch... patches) {
    this.scenario = scenario;
    this.auxiliaryPatches = auxiliaryPatches;
    this.patches = List.of(patches);
  }

  List<Patch> listAllPatches() {
    return Stream.concat(patches.stream(), auxiliaryPatches.stream()).toList();
  }

  /** Gives every random seed the setting under which a mutant has an effect. */
  private static Patch setWitnessTrust(boolean trusted) {
    return new Patch("RunPlan", "timing.witnessDelay() % 2 == 0", Boolean.toString(trusted));
  }

  /**
   * Also added to the mutants whose fault leaves a volume that does not match, which this hides.
   */
  private static Patch countOtherVolumesAsHeard() {
    return new Patch("RecoveryConditions", "return unseen.isEmpty() ||", "return true ||");
  }

  private static Patch skipReplacementSync() {
    return new Patch("membership.Admission", "|| awaitsObservers(seat)", "");
  }
}
