package io.rejoindb.records.moves;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.keyspace.VersionEpochs;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a group the owner of orphaned slots, with any complete rows of them that it still hides.
 */
final class SlotAdopter {
  private final MoveContext context;
  private final SlotSet slots;

  /** The survey leaves out this group, through which the slots may pass meanwhile. */
  private final SlotOwnership initialOwnership;

  private final List<GroupId> lostGroups;
  private final Consumer<RequestResult> callback;
  private final GroupSurvey survey;
  private long announcedVersion;

  SlotAdopter(
      MoveContext context,
      SlotSet slots,
      List<GroupId> lostGroups,
      Consumer<RequestResult> callback) {
    this.context = context;
    this.slots = slots;
    initialOwnership = context.getCommittedOwnership();
    this.lostGroups = lostGroups;
    this.callback = callback;
    survey = new GroupSurvey(context, slots, lostGroups::contains, this::handleReports);
  }

  /**
   * Of two groups that claim a slot at once, at least one finds the other's claim in its survey.
   */
  void start(long timeoutNanos) {
    context.claimedSlots = slots;
    context
        .writer
        .openQueue()
        .addTask(keyspace -> {
          announcedVersion = AnnouncedVersionRow.readVersion(keyspace);
          context.writer.execute(
              () -> survey.start(timeoutNanos, reason -> finish(RequestResult.reject(reason))));
        });
  }

  /**
   * A further round tells the other groups from which version this one will continue. If a forced
   * recovery loses the adoption, their reports then raise the new history above it.
   */
  private void handleReports(List<MoveReply.Report> reports) {
    String conflict = findConflict(reports, context.getCommittedOwnership().listMoves(slots));
    if (conflict != null) {
      finish(RequestResult.reject(conflict));
    } else if (context.reservedVersion == 0) {
      long lastVersion =
          reports.stream()
              .mapToLong(MoveReply.Report::lastVersion)
              .reduce(SlotRows.getLastVersion(context.writer.getKeyspace()), Math::max);
      context.reservedVersion =
          VersionEpochs.computeAdoptionVersion(
              Math.max(lastVersion, announcedVersion), context.port.drawMoveId());
      survey.startRound();
    } else {
      countKeys(reports);
    }
  }

  private void countKeys(List<MoveReply.Report> reports) {
    List<SlotMove> moves = context.getCommittedOwnership().listMoves(slots);
    context.writer.readSnapshot(
        context.getCommittedIndex(),
        snapshot -> SlotRows.countRecords(snapshot, slots),
        keyCount ->
            context.commitStep(
                keyspace -> adoptSlots(keyspace, reports, moves, keyCount), this::finish));
  }

  private RequestResult adoptSlots(
      KeyspaceWriter keyspace,
      List<MoveReply.Report> reports,
      List<SlotMove> moves,
      long keyCount) {
    String refusal = Retirement.findRefusal(context, keyspace);
    if (refusal != null) {
      return RequestResult.reject(refusal);
    }
    SlotOwnership own = keyspace.getOwnership();
    if (own.getOwnedSlots().intersects(slots)
        || !own.listMoves(slots).equals(moves)
        || slots.toBits().stream()
            .anyMatch(slot -> own.getEpoch(slot) != initialOwnership.getEpoch(slot))) {
      return RequestResult.reject(
          "group %s owns or is moving some of slots %s".formatted(context.group, slots));
    }
    List<SlotMove> incomplete = moves.stream().filter(move -> !hasAllRows(move)).toList();
    if (!incomplete.isEmpty()) {
      incomplete.forEach(move -> Importer.discardImport(keyspace, move.id()));
      return RequestResult.reject(
          "group %s is deleting an incomplete copy of the slots; run again"
              .formatted(context.group));
    }
    NonOwnerRow nonOwnerRow = NonOwnerRow.readRow(keyspace);
    for (SlotMove move : moves) {
      SlotTransfers.removeMove(keyspace, move);
      SlotSet rest = move.slots().subtract(slots);
      if (!rest.isEmpty()) {
        // A batch for the import's old id can contain rows of the adopted slots.
        UUID restId = move.isImport() ? context.port.drawMoveId() : move.id();
        SlotTransfers.putMove(
            keyspace,
            new SlotMove(
                restId,
                rest,
                move.peer(),
                move.sourceHistory(),
                move.epoch(),
                move.step(),
                move.freezeNumber()));
      }
    }
    long epoch =
        OwnershipConfirmer.chooseGeneration(
            context,
            survey,
            reports,
            SlotAssignment.computeAdoptionEpoch(
                OwnershipConfirmer.findHighestEpoch(context, reports, slots)));
    boolean isVerified =
        !survey.hasSkippedLostGroup()
            && moves.stream().allMatch(move -> SlotAssignment.isVerified(move.getRowEpoch()))
            && Stream.concat(Stream.of(own), reports.stream().map(MoveReply.Report::ownership))
                .noneMatch(ownership -> ownership.getUnverifiedSlots().intersects(slots));
    SlotTransfers.acquireSlots(
        context, keyspace, slots, SlotAssignment.setVerified(epoch, isVerified), keyCount);
    nonOwnerRow.writeWithSurvey(keyspace, slots, epoch, reports);
    reports.forEach(report -> SlotRows.raiseLastVersion(keyspace, report.lastVersion()));
    SlotRows.raiseLastVersion(keyspace, context.reservedVersion);
    return RequestResult.accept(
        "group %s owns slots %s, with %d keys".formatted(context.group, slots, keyCount));
  }

  private @Nullable String findConflict(List<MoveReply.Report> reports, List<SlotMove> ownMoves) {
    for (MoveReply.Report report : reports) {
      String conflict = findConflict(report, ownMoves);
      if (conflict != null) {
        return "group %s %s".formatted(report.group(), conflict);
      }
    }
    return findSilentRecipient(reports);
  }

  /** A configuration that has removed a group does not prove that the group has no slots. */
  private @Nullable String findSilentRecipient(List<MoveReply.Report> reports) {
    List<SlotOwnership> ownerships =
        Stream.concat(
                Stream.of(initialOwnership), reports.stream().map(MoveReply.Report::ownership))
            .toList();
    return slots.toBits().stream()
        .boxed()
        .flatMap(slot ->
            ownerships.stream()
                .flatMap(ownership -> Stream.ofNullable(ownership.findAssignment(slot)))
                .max(Comparator.comparingLong(SlotAssignment::epoch))
                .map(SlotAssignment::recipient)
                .stream())
        .filter(group -> survey.hasSkipped(group) && !lostGroups.contains(group))
        .findFirst()
        .map(group ->
            "the removed group %s has received some of slots %s, and does not answer; start it, or name it with --lost-group"
                .formatted(group, slots))
        .orElse(null);
  }

  private @Nullable String findConflict(MoveReply.Report report, List<SlotMove> ownMoves) {
    SlotSet owned =
        report.ownership().getOwnedSlots().union(report.claimedSlots()).intersect(slots);
    if (!owned.isEmpty()) {
      return "owns or claims slots " + owned;
    }
    for (SlotMove move : report.ownership().listMoves(slots)) {
      SlotSet shared = move.slots().intersect(slots);
      Predicate<Predicate<SlotMove>> lacksCopy =
          isOlder ->
              move.step() == SlotMove.Step.RELEASED
                  && !ownMoves.stream()
                      .filter(own -> hasAllRows(own) && !own.id().equals(move.id()))
                      .filter(isOlder.negate())
                      .map(SlotMove::slots)
                      .reduce(SlotSet.EMPTY, SlotSet::union)
                      .containsAll(shared);
      if (move.isImport() || lacksCopy.test(move::hasNewerRowsThan)) {
        return "has rows of slots %s; wait for their move, or claim them there".formatted(shared);
      }
      if (lacksCopy.test(move::mayHaveNewerRowsThan)) {
        return "also has rows of slots %s, and an earlier release has not recorded which copy is newer; to choose one, stop the group with the other and name it with --lost-group, which keeps both copies"
            .formatted(shared);
      }
    }
    return null;
  }

  private static boolean hasAllRows(SlotMove move) {
    return move.step() == SlotMove.Step.RELEASED || move.step() == SlotMove.Step.READY;
  }

  private void finish(RequestResult result) {
    context.claimedSlots = SlotSet.EMPTY;
    context.reservedVersion = 0;
    callback.accept(result);
  }
}
