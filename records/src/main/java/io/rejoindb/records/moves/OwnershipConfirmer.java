package io.rejoindb.records.moves;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotClaim;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of its slots a group keeps after a forced recovery, which may have undone a
 * release. It releases the others, and so keeps their rows until they have an owner.
 */
final class OwnershipConfirmer {
  /** Kept slots get an epoch above those that the lost entries may have spread as hints. */
  static final long EPOCH_INCREMENT = SlotAssignment.CONFIRMATION_EPOCH_STEP;

  /** Four days of 200,000 writes per second, and a thousandth of a history's range. */
  static final long MIN_VERSION_GAP = 1L << 36;

  private final MoveContext context;
  private final DisputeMonitor disputeMonitor;

  /** Includes those of groups that were recovered after they had answered. */
  private final Map<GroupId, MoveReply.Report> unsolicitedReports = new TreeMap<>();

  private @Nullable GroupSurvey survey;
  private boolean hasFinishedSurvey;
  private NonOwnerRow nonOwnerRow = NonOwnerRow.EMPTY;

  /** The kinds of evidence that a slot belongs to a group, the strongest last. */
  private enum Evidence {
    /** The group has released the slots after this one had them, and still has their rows. */
    NEWER_ROWS,
    GIVEN_AWAY,
    OWNED_UNCONFIRMED,
    READY,
    SERVED
  }

  private record Claim(GroupId group, long epoch, Evidence evidence) {
    static final Comparator<Claim> ORDER =
        Comparator.comparing(Claim::evidence)
            .thenComparingLong(Claim::epoch)
            .thenComparing(Claim::group);

    static Claim chooseStronger(Claim first, Claim second) {
      return ORDER.compare(first, second) >= 0 ? first : second;
    }
  }

  /**
   * The slots that go to the group of {@code claim}, and that this group had in {@code ownEpoch}.
   */
  private record Yield(Claim claim, long ownEpoch) {}

  OwnershipConfirmer(MoveContext context, DisputeMonitor disputeMonitor) {
    this.context = context;
    this.disputeMonitor = disputeMonitor;
  }

  /**
   * A restore has checked that each slot has one owner, with all rows. Its groups are from
   * different moments, so their reports prove nothing about each other, and each only cancels its
   * moves.
   */
  static void startHistory(KeyspaceWriter keyspace, History history) {
    SlotOwnership own = keyspace.getOwnership();
    if (!history.isRestored()) {
      keyspace.setOwnership(own.withNeedsConfirmation(true), SlotSet.EMPTY);
      return;
    }
    for (SlotMove move : own.moves()) {
      own =
          move.isUndecided()
              ? own.withoutMove(move.id())
              : own.withMove(move.withStep(SlotMove.Step.DROPPING));
    }
    // Another group may have been copied after further moves of these slots.
    SlotSet slots = own.getOwnedSlots();
    keyspace.setOwnership(
        own.assignSlots(
                slots,
                SlotAssignment.setVerified(own.getHighestEpoch(slots) + EPOCH_INCREMENT, true),
                null)
            .withNeedsConfirmation(false),
        slots);
  }

  void addReport(MoveReply.Report report) {
    unsolicitedReports.put(report.group(), report);
  }

  String describeSilence() {
    return requireNonNull(survey).describeSilence();
  }

  boolean hasFinishedSurvey() {
    return hasFinishedSurvey;
  }

  /** Starts over, without waiting for {@code lostGroups}, unless the survey has finished. */
  void startSurvey(Collection<GroupId> lostGroups) {
    if (hasFinishedSurvey) {
      return;
    }
    if (survey != null) {
      survey.cancel();
    }
    context.reservedVersion = 0;
    SlotOwnership own = context.getCommittedOwnership();
    SlotSet slots =
        own.moves().stream().map(SlotMove::slots).reduce(own.getOwnedSlots(), SlotSet::union);
    survey =
        new GroupSurvey(
            context,
            slots,
            lostGroups::contains,
            reports -> {
              // A claim in progress may fail, and is no evidence until it has ended.
              if (reports.stream().anyMatch(report -> report.claimedSlots().intersects(slots))) {
                requireNonNull(survey).startRound();
              } else if (context.reservedVersion == 0 && !reports.isEmpty()) {
                // A further round announces it, in case this group is lost later.
                context.reservedVersion = computeLastVersion(reports);
                requireNonNull(survey).startRound();
              } else {
                hasFinishedSurvey = true;
                countYieldedKeys(reports);
              }
            });
    context.storeGroupIdLimit(survey::startRound);
  }

  private void countYieldedKeys(List<MoveReply.Report> reports) {
    record KeyCounts(long total, long yielded) {}
    Map<Yield, SlotSet> yielded = findYieldedSlots(context.getCommittedOwnership(), reports);
    SlotSet slots = yielded.values().stream().reduce(SlotSet.EMPTY, SlotSet::union);
    context.writer.readSnapshot(
        context.getCommittedIndex(),
        snapshot ->
            new KeyCounts(SlotRows.readKeyCount(snapshot), SlotRows.countRecords(snapshot, slots)),
        counts ->
            context
                .writer
                .openQueue()
                .addTask(keyspace -> {
                  if (!keyspace.getOwnership().needsConfirmation()) {
                    return;
                  }
                  nonOwnerRow = NonOwnerRow.readRow(keyspace);
                  if ((slots.isEmpty() || keyspace.getKeyCount() == counts.total)
                      && yielded.equals(findYieldedSlots(keyspace.getOwnership(), reports))) {
                    SlotRows.addKeyCount(keyspace, -counts.yielded);
                    confirmSlots(keyspace, yielded, reports);
                  } else {
                    context.runAfterCommit(() -> countYieldedKeys(reports));
                  }
                }));
  }

  private void confirmSlots(
      KeyspaceWriter keyspace, Map<Yield, SlotSet> yielded, List<MoveReply.Report> reports) {
    for (SlotMove move : keyspace.getOwnership().moves()) {
      if (move.isUndecided()) {
        Exporter.abortMove(
            context, move, "group %s has started a new history".formatted(context.group));
      } else if (reports.stream().anyMatch(report -> supersedesImport(report, move))) {
        endSupersededImport(keyspace, move, reports);
      }
    }
    yielded.forEach((part, slots) ->
        SlotTransfers.releaseSlots(
            keyspace,
            SlotMove.createYield(
                context.port.drawMoveId(),
                slots,
                part.claim.group,
                part.claim.epoch,
                part.ownEpoch),
            0));
    SlotOwnership own = keyspace.getOwnership();
    SlotSet kept = own.getOwnedSlots();
    long epoch =
        chooseGeneration(
            context,
            requireNonNull(survey),
            reports,
            findHighestEpoch(context, reports, kept) + EPOCH_INCREMENT);
    SlotSet disputed = disputeMonitor.addReports(keyspace, reports);
    SlotSet verified =
        requireNonNull(survey).hasSkippedLostGroup()
            ? SlotSet.EMPTY
            : kept.subtract(own.getUnverifiedSlots()).subtract(disputed);
    keyspace.setOwnership(
        own.assignSlots(kept, SlotAssignment.setVerified(epoch, false), null)
            .assignSlots(verified, SlotAssignment.setVerified(epoch, true), null)
            .withNeedsConfirmation(false),
        kept);
    nonOwnerRow.writeWithSurvey(keyspace, kept, epoch, reports);
    SlotRows.raiseLastVersion(keyspace, context.reservedVersion);
    context.reservedVersion = 0;
    context.runAfterCommit(() -> {});
  }

  /** Retains a complete copy if an unverified epoch leaves open whether any owner continues it. */
  private void endSupersededImport(
      KeyspaceWriter keyspace, SlotMove move, List<MoveReply.Report> reports) {
    boolean isVerified =
        SlotAssignment.isVerified(move.epoch())
            && reports.stream()
                .noneMatch(
                    report -> report.ownership().getUnverifiedSlots().intersects(move.slots()));
    boolean isUnreleased =
        reports.stream()
            .filter(report -> report.group().equals(move.peer()))
            .anyMatch(report ->
                report
                    .ownership()
                    .selectSlots(
                        assignment -> assignment.isOwned() && assignment.epoch() < move.epoch())
                    .containsAll(move.slots()));
    if (move.step() != SlotMove.Step.READY || isVerified || isUnreleased) {
      Importer.discardImport(keyspace, move.id());
    } else {
      SlotTransfers.removeMove(keyspace, move);
      SlotTransfers.putMove(
          keyspace,
          SlotMove.createYield(
              context.port.drawMoveId(), move.slots(), move.peer(), move.epoch(), move.epoch()));
    }
  }

  /** Returns the version after which the confirmed history continues. */
  private long computeLastVersion(List<MoveReply.Report> reports) {
    // The lost entries may have taken over any group's versions, and issued further ones.
    long versionGap =
        MIN_VERSION_GAP
            + Math.floorMod(
                context.getHistory().value().getLeastSignificantBits(), MIN_VERSION_GAP);
    return reports.stream()
        .mapToLong(report -> report.lastVersion() + versionGap)
        .reduce(SlotRows.getLastVersion(context.writer.getKeyspace()), Math::max);
  }

  /**
   * Returns {@code epoch}, in a new generation if {@code survey} has skipped a lost group. Only a
   * task may call it.
   */
  static long chooseGeneration(
      MoveContext context, GroupSurvey survey, List<MoveReply.Report> reports, long epoch) {
    return survey.hasSkippedLostGroup()
        ? SlotAssignment.startGeneration(epoch, findHighestEpoch(context, reports, SlotSet.ALL))
        : epoch;
  }

  /** Includes the hints, which are all that is left of a lost group. */
  static long findHighestEpoch(MoveContext context, List<MoveReply.Report> reports, SlotSet slots) {
    return LongStream.concat(
            reports.stream().mapToLong(report -> report.ownership().getHighestEpoch(slots)),
            context.listAllHints().stream()
                .filter(hint -> slots.intersects(new SlotSet(List.of(hint.slots()))))
                .mapToLong(SlotClaim::epoch))
        .reduce(context.writer.getKeyspace().getOwnership().getHighestEpoch(slots), Math::max);
  }

  private static boolean supersedesImport(MoveReply.Report report, SlotMove move) {
    SlotOwnership other = report.ownership();
    return other.getHighestEpoch(move.slots()) > move.epoch()
        || (!report.group().equals(move.peer())
            && !other.needsConfirmation()
            && other.getOwnedSlots().intersects(move.slots()));
  }

  /** Returns the slots of {@code own} to which another group has the stronger claim. */
  private Map<Yield, SlotSet> findYieldedSlots(SlotOwnership own, List<MoveReply.Report> reports) {
    Map<Integer, Claim> claimsBySlot = new TreeMap<>();
    Map<Integer, Claim> newerRowsBySlot = new TreeMap<>();
    BitSet unorderedSlots = new BitSet();
    Stream.concat(reports.stream(), unsolicitedReports.values().stream())
        .forEach(report ->
            visitClaims(
                report,
                (range, claim) -> {
                  for (int slot = range.first(); slot <= range.last(); slot++) {
                    long ownEpoch = own.getEpoch(slot);
                    if (own.ownsSlot(slot) && outranksOwner(claim, slot, ownEpoch)) {
                      (claim.evidence == Evidence.NEWER_ROWS ? newerRowsBySlot : claimsBySlot)
                          .merge(slot, claim, Claim::chooseStronger);
                      if (!SlotAssignment.isVerified(ownEpoch)
                          && !nonOwnerRow.isNonOwner(slot, report.group(), ownEpoch)) {
                        unorderedSlots.set(slot);
                      }
                    }
                  }
                }));
    // The higher epoch may belong to an older copy, which a yield would let its group serve.
    unorderedSlots.and(disputeMonitor.storedDisputes.findContestedSlots(own, reports).toBits());
    unorderedSlots.stream()
        .filter(slot -> reports.stream().anyMatch(report -> report.ownership().acceptsSlot(slot)))
        .forEach(slot -> {
          claimsBySlot.remove(slot);
          newerRowsBySlot.remove(slot);
        });
    claimsBySlot.values().removeIf(claim -> claim.group.equals(context.group));
    // The epoch stays, so that the release of the newer rows does not count as acquired here.
    newerRowsBySlot.forEach((slot, claim) ->
        claimsBySlot.putIfAbsent(slot, new Claim(claim.group, own.getEpoch(slot), claim.evidence)));
    Map<Yield, List<SlotRange>> rangesByYield = new LinkedHashMap<>();
    claimsBySlot.forEach((slot, claim) ->
        rangesByYield
            .computeIfAbsent(new Yield(claim, own.getEpoch(slot)), _ -> new ArrayList<>())
            .add(new SlotRange(slot, slot)));
    Map<Yield, SlotSet> yielded = new LinkedHashMap<>();
    rangesByYield.forEach((part, ranges) -> yielded.put(part, new SlotSet(ranges)));
    return yielded;
  }

  /**
   * Two unconfirmed owners compare the same values, so at most one of them yields. A confirmed
   * owner without a higher epoch may be a lost group, unless its slots are from a sibling history.
   * Then both keep their rows, and the {@link DisputeMonitor} applies.
   */
  private boolean outranksOwner(Claim claim, int slot, long ownEpoch) {
    return switch (claim.evidence) {
      case OWNED_UNCONFIRMED ->
          Claim.ORDER.compare(claim, new Claim(context.group, ownEpoch, claim.evidence)) > 0;
      case SERVED ->
          claim.epoch > ownEpoch
              || nonOwnerRow.isFromSiblingHistory(slot, claim.group, claim.epoch, ownEpoch);
      case READY, GIVEN_AWAY, NEWER_ROWS -> claim.epoch > ownEpoch;
    };
  }

  private static void visitClaims(MoveReply.Report report, BiConsumer<SlotRange, Claim> visitor) {
    boolean isConfirmed = !report.ownership().needsConfirmation();
    for (SlotAssignment assignment : report.ownership().assignments()) {
      GroupId recipient = assignment.recipient();
      visitor.accept(
          assignment.slots(),
          recipient != null
              ? new Claim(recipient, assignment.epoch(), Evidence.GIVEN_AWAY)
              : new Claim(
                  report.group(),
                  assignment.epoch(),
                  isConfirmed ? Evidence.SERVED : Evidence.OWNED_UNCONFIRMED));
    }
    for (SlotMove move : report.ownership().moves()) {
      boolean isReady = isConfirmed && move.step() == SlotMove.Step.READY;
      if (isReady || move.step() == SlotMove.Step.RELEASED) {
        Claim claim =
            new Claim(
                report.group(), move.getRowEpoch(), isReady ? Evidence.READY : Evidence.NEWER_ROWS);
        move.slots().ranges().forEach(range -> visitor.accept(range, claim));
      }
    }
  }
}
