package io.rejoindb.records.moves;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.records.execution.WriterHandle;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A group's moves during one serving session. It gives each committed move its driver, so a new
 * leader resumes at any step. Confined to the writer's loop.
 */
final class MoveSession {
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  final MoveContext context;
  private final Map<UUID, Exporter> exporters = new ConcurrentSkipListMap<>();
  private final Map<UUID, Importer> importers = new TreeMap<>();

  /**
   * The move whose rows are being deleted. The others wait, which bounds the memory and the load.
   */
  private @Nullable UUID droppedMoveId;

  private @Nullable OwnershipConfirmer confirmer;
  private final DisputeMonitor disputeMonitor;
  private final AtomicBoolean isDisputeUpdateRequested = new AtomicBoolean();

  MoveSession(GroupId group, MovePort port, WriterHandle writer) {
    context = new MoveContext(group, port, writer, this::updateDrivers);
    disputeMonitor = new DisputeMonitor(context);
  }

  /** Must be called before the session's first entry. */
  void start() {
    KeyspaceWriter keyspace = context.writer.getKeyspace();
    boolean isRestoring =
        context.writer.getKeyspace().startsHistory()
            && context.writer.getSession().history().isRestored();
    if (isRestoring) {
      context
          .writer
          .openQueue()
          .addTask(_ -> GroupIdLimitRow.lowerLimit(keyspace, context.port.getGroupIdLimit()));
    }
    // A backup can omit every other group, even the target of a move.
    boolean hasHadPeers =
        context.getGroupIdLimit() > 1 || (isRestoring && keyspace.getOwnership().revision() > 0);
    if (keyspace.startsHistory()
        && keyspace.getFormat().isAtLeast(GroupFormat.SLOT_TAGS)
        && hasHadPeers) {
      OwnershipConfirmer.startHistory(keyspace, context.writer.getSession().history());
      context.storeGroupIdLimit(() -> {});
      if (isRestoring) {
        context.writer.openQueue().addTask(Retirement::cancelRetirement);
        context.writer.openQueue().addTask(AnnouncedVersionRow::advanceRange);
        context
            .writer
            .openQueue()
            .addTask(_ -> disputeMonitor.storedDisputes.removeSlots(keyspace, SlotSet.ALL));
      }
    } else {
      updateDrivers();
    }
    if (keyspace.getOwnership().getOwnedSlots().isEmpty() && !isRestoring) {
      context
          .writer
          .openQueue()
          .addTask(_ -> context.isRetired = Retirement.findRefusal(context, keyspace) != null);
    }
  }

  /** Any thread may call it. */
  void requestDisputeUpdate() {
    if (!context.writer.isClosed() && !isDisputeUpdateRequested.getAndSet(true)) {
      context.writer.execute(() -> {
        isDisputeUpdateRequested.set(false);
        disputeMonitor.updateDisputes();
      });
    }
  }

  /** Any thread may call it. */
  Map<UUID, Long> getCopiedBytes() {
    Map<UUID, Long> bytesByMove = new TreeMap<>();
    exporters.forEach((id, exporter) -> bytesByMove.put(id, exporter.getCopiedBytes()));
    return bytesByMove;
  }

  void handleRequest(MoveRequest request, Consumer<MoveReply> callback) {
    if (context.writer.getKeyspace().getOwnership().needsConfirmation()
        && !(request instanceof MoveRequest.Survey)) {
      callback.accept(MoveReply.Status.UNAVAILABLE);
      return;
    }
    switch (request) {
      case MoveRequest.Import start when importers.containsKey(start.move().id()) ->
          context.commitStep(
              keyspace -> Importer.describeImport(keyspace, start.move().id()), callback);
      case MoveRequest.Import start -> ImportSteps.requestImport(context, start, callback);
      case MoveRequest.MeasureSpace _ -> callback.accept(MoveReply.Status.UNAVAILABLE);
      case MoveRequest.Copy copy -> {
        Importer importer = importers.get(copy.moveId());
        if (importer == null) {
          callback.accept(MoveReply.Status.UNAVAILABLE);
        } else {
          importer.importBatch(copy, callback);
        }
      }
      case MoveRequest.Acquire(SlotMove move) ->
          context.commitStep(
              keyspace -> ImportSteps.acquireSlots(context, keyspace, move), callback);
      case MoveRequest.Discard discard ->
          context.commitStep(keyspace -> ImportSteps.discardImport(keyspace, discard), callback);
      case MoveRequest.Survey(MoveReply.Report sender) ->
          context.writer.openQueue().addTask(keyspace -> answerSurvey(keyspace, sender, callback));
    }
  }

  private void answerSurvey(
      KeyspaceWriter keyspace, MoveReply.Report sender, Consumer<MoveReply> callback) {
    boolean isClaiming = !sender.claimedSlots().isEmpty();
    long announcedVersion = isClaiming ? AnnouncedVersionRow.readVersion(keyspace) : 0;
    if (sender.ownership().needsConfirmation()) {
      AnnouncedVersionRow.raiseVersion(keyspace, sender.lastVersion());
      ImportSteps.discardImportsOfEarlierHistories(keyspace, sender);
      disputeMonitor.recordConfirmation(sender);
      if (confirmer != null) {
        confirmer.addReport(sender);
      }
    }
    if (isClaiming && sender.lastVersion() > 0) {
      SlotRows.raiseLastVersion(keyspace, sender.lastVersion());
      exporters.values().forEach(exporter -> exporter.recordClaim(sender.claimedSlots()));
    }
    context.runAfterCommit(() ->
        callback.accept(
            context.createReport(Math.max(announcedVersion, SlotRows.getLastVersion(keyspace)))));
  }

  void startMove(SlotSet slots, GroupId target, Consumer<RequestResult> callback) {
    askTarget(slots, target, context.writer.getNanos() + REQUEST_TIMEOUT_NANOS, callback);
  }

  void abortMove(UUID moveId, Consumer<RequestResult> callback) {
    context.commitStep(
        keyspace -> {
          SlotMove move = keyspace.getOwnership().findMove(moveId);
          if (move != null && move.isUndecided()) {
            Exporter.abortMove(context, move, "an administrator aborted it");
          }
          return keyspace.getOwnership().aborts().stream()
                  .anyMatch(abort -> abort.moveId().equals(moveId))
              ? RequestResult.accept("move %s is aborted".formatted(moveId))
              : RequestResult.reject(
                  "group %s is not the source of move %s, or has released its slots"
                      .formatted(context.group, moveId));
        },
        callback);
  }

  void claimSlots(
      SlotSet orphanedSlots, List<GroupId> lostGroups, Consumer<RequestResult> callback) {
    long deadlineNanos = context.writer.getNanos() + REQUEST_TIMEOUT_NANOS;
    OwnershipConfirmer current = confirmer;
    if (current == null) {
      adoptSlots(orphanedSlots, lostGroups, callback);
      return;
    }
    if (!lostGroups.isEmpty()) {
      current.startSurvey(lostGroups);
    }
    // The confirmation cannot be undone, so a refusal of the adoption must mention it.
    Consumer<RequestResult> onAdoptionEnded =
        result ->
            callback.accept(
                result.accepted() || orphanedSlots.isEmpty()
                    ? result
                    : RequestResult.reject(
                        "group %s has confirmed its slots and serves them, but has not adopted slots %s: %s"
                            .formatted(context.group, orphanedSlots, result.detail())));
    waitForConfirmation(
        deadlineNanos,
        () -> adoptSlots(orphanedSlots, lostGroups, onAdoptionEnded),
        reason -> {
          if (!lostGroups.isEmpty()) {
            current.startSurvey(List.of());
          }
          callback.accept(RequestResult.reject(reason));
        });
  }

  void resolveDisputes(
      List<GroupId> lostGroups, @Nullable SlotSet selectedSlots, Consumer<RequestResult> callback) {
    RetainedRows retainedRows = new RetainedRows(context, lostGroups, REQUEST_TIMEOUT_NANOS);
    Consumer<RequestResult> deleteRows =
        result ->
            retainedRows.deleteRows(
                selectedSlots == null ? SlotSet.ALL : selectedSlots, result, callback);
    Consumer<RequestResult> onResolved =
        result -> {
          if (result.accepted()) {
            disputeMonitor.removeReports(lostGroups);
            claimSlots(
                SlotSet.EMPTY,
                lostGroups,
                confirmed -> (confirmed.accepted() ? deleteRows : callback).accept(confirmed));
          } else {
            callback.accept(result);
          }
        };
    new DisputeResolver(
            context,
            disputeMonitor.storedDisputes,
            lostGroups,
            selectedSlots,
            onResolved,
            deleteRows)
        .start(REQUEST_TIMEOUT_NANOS);
  }

  /** Once the survey has ended, the confirmation follows without a further condition. */
  private void waitForConfirmation(
      long deadlineNanos, Runnable onConfirmed, Consumer<String> onTimeout) {
    if (confirmer == null) {
      onConfirmed.run();
    } else if (deadlineNanos - context.writer.getNanos() > 0 || confirmer.hasFinishedSurvey()) {
      context.writer.scheduleTask(
          POLL_INTERVAL_NANOS, () -> waitForConfirmation(deadlineNanos, onConfirmed, onTimeout));
    } else {
      onTimeout.accept(confirmer.describeSilence());
    }
  }

  private void adoptSlots(
      SlotSet orphanedSlots, List<GroupId> lostGroups, Consumer<RequestResult> callback) {
    String refusal = context.findRefusal();
    SlotSet owned = context.getCommittedOwnership().getOwnedSlots();
    if (refusal != null) {
      callback.accept(RequestResult.reject(refusal));
    } else if (owned.containsAll(orphanedSlots)) {
      callback.accept(
          RequestResult.accept("group %s owns slots %s".formatted(context.group, owned)));
    } else if (!context.claimedSlots.isEmpty()) {
      callback.accept(
          RequestResult.reject(
              "group %s is already claiming slots %s"
                  .formatted(context.group, context.claimedSlots)));
    } else {
      new SlotAdopter(context, orphanedSlots.subtract(owned), lostGroups, callback)
          .start(REQUEST_TIMEOUT_NANOS);
    }
  }

  /** Exports the slots only if the target would take them, so that a refusal changes nothing. */
  private void askTarget(
      SlotSet slots, GroupId target, long deadlineNanos, Consumer<RequestResult> callback) {
    SlotOwnership ownership = context.writer.getKeyspace().getOwnership();
    SlotMove move =
        new SlotMove(
            context.port.drawMoveId(),
            slots,
            target,
            context.getHistory(),
            SlotAssignment.computeMoveEpoch(
                ownership.getHighestEpoch(slots),
                !ownership.getUnverifiedSlots().intersects(slots)),
            SlotMove.Step.EXPORTING,
            0);
    RequestResult earlyResult = findResult(ownership, move);
    if (earlyResult != null) {
      context.commitStep(_ -> earlyResult, callback);
      return;
    }
    Consumer<MoveReply> onReply =
        reply -> {
          if (reply instanceof MoveReply.Refused(String reason)) {
            callback.accept(RequestResult.reject(reason));
          } else if (reply != MoveReply.Status.UNAVAILABLE) {
            context.commitStep(keyspace -> exportSlots(keyspace, move), callback);
          } else if (deadlineNanos - context.writer.getNanos() > 0) {
            context.writer.scheduleTask(
                POLL_INTERVAL_NANOS, () -> askTarget(slots, target, deadlineNanos, callback));
          } else {
            callback.accept(
                RequestResult.reject(
                    "group %s is unknown, or has no leader that can import slots"
                        .formatted(target)));
          }
        };
    Exporter.createImportRequest(
        context, move, true, request -> context.sendRequest(target, request, onReply));
  }

  private RequestResult exportSlots(KeyspaceWriter keyspace, SlotMove move) {
    RequestResult result = findResult(keyspace.getOwnership(), move);
    if (result == null) {
      SlotTransfers.putMove(keyspace, move);
    }
    return requireNonNullElse(result, RequestResult.accept(move.id().toString()));
  }

  /** Returns the answer to a request for {@code move}, or null if the move can start. */
  private @Nullable RequestResult findResult(SlotOwnership ownership, SlotMove move) {
    String refusal = context.findMoveRefusal(move.peer(), move.slots());
    if (refusal != null) {
      return RequestResult.reject(refusal);
    }
    if (move.slots().isEmpty() || move.peer().equals(context.group)) {
      return RequestResult.reject(
          "a move needs at least one slot, and a target other than group " + context.group);
    }
    List<SlotMove> overlapping = ownership.listMoves(move.slots());
    if (!overlapping.isEmpty()) {
      SlotMove other = overlapping.getFirst();
      return other.isUndecided()
              && other.slots().equals(move.slots())
              && other.peer().equals(move.peer())
          ? RequestResult.accept(other.id().toString())
          : RequestResult.reject(
              "slots %s are already in move %s"
                  .formatted(other.slots().intersect(move.slots()), other.id()));
    }
    SlotSet foreignSlots =
        move.slots()
            .subtract(
                ownership.selectSlots(
                    assignment -> assignment.isOwned() && assignment.epoch() < move.epoch()));
    if (!foreignSlots.isEmpty()) {
      return RequestResult.reject(
          "group %s does not own slots %s".formatted(context.group, foreignSlots));
    }
    return ownership.moves().stream().filter(SlotMove::isUndecided).count()
            < SlotMover.MAX_MOVE_COUNT
        ? null
        : RequestResult.reject(
            "group %s is already the source of %d moves"
                .formatted(context.group, SlotMover.MAX_MOVE_COUNT));
  }

  private void updateDrivers() {
    SlotOwnership ownership = context.getCommittedOwnership();
    disputeMonitor.updateDisputes();
    if (ownership.needsConfirmation()) {
      if (confirmer == null) {
        confirmer = new OwnershipConfirmer(context, disputeMonitor);
        confirmer.startSurvey(List.of());
      }
      return;
    }
    confirmer = null;
    Map<UUID, Exporter> endedExporters = new TreeMap<>(exporters);
    Map<UUID, Importer> endedImporters = new TreeMap<>(importers);
    if (droppedMoveId != null && ownership.findMove(droppedMoveId) == null) {
      droppedMoveId = null;
    }
    for (SlotMove move : ownership.moves()) {
      if (move.step() == SlotMove.Step.DROPPING) {
        if (droppedMoveId == null) {
          droppedMoveId = move.id();
          new Dropper(context, move).dropRows(SlotRows.START_KEY);
        }
      } else if (move.isImport()) {
        if (endedImporters.remove(move.id()) == null) {
          importers.computeIfAbsent(move.id(), _ -> new Importer(context, move)).scheduleCheck();
        }
      } else if (endedExporters.remove(move.id()) != null) {
        requireNonNull(exporters.get(move.id())).onCommitted(move);
      } else {
        exporters.computeIfAbsent(move.id(), _ -> new Exporter(context, move)).start();
      }
    }
    endedExporters.values().forEach(Exporter::stop);
    endedImporters.values().forEach(Importer::stop);
    exporters.keySet().removeAll(endedExporters.keySet());
    importers.keySet().removeAll(endedImporters.keySet());
  }
}
