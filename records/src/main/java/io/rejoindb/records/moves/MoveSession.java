package io.rejoindb.records.moves;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.records.execution.write.WriterHandle;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.partition.PartitionSession;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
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
  final BallotParticipant ballotParticipant;
  private final PartitionSession partitions;
  private final Map<UUID, Exporter> exporters = new ConcurrentSkipListMap<>();
  private final Map<UUID, Importer> importers = new TreeMap<>();

  /**
   * The move whose rows are being deleted. The others wait, which bounds the memory and the load.
   */
  private @Nullable UUID droppedMoveId;

  /**
   * Until then, the applied ownership of a new history is that of its ancestor. Any thread may read
   * it.
   */
  volatile boolean hasAppliedHistory;

  MoveSession(GroupId group, MovePort port, WriterHandle writer) {
    context = new MoveContext(group, port, writer, this::updateDrivers);
    partitions = new PartitionSession(writer, new PartitionLink(context, this::handleRequest));
    ballotParticipant = new BallotParticipant(context, partitions);
  }

  /** Must be called before the session's first entry. */
  void start() {
    KeyspaceWriter keyspace = context.writer.getKeyspace();
    if (keyspace.startsHistory()) {
      BallotParticipant.startHistory(keyspace, context.writer.getSession().history());
      // A read of the replaced history's rows could take a partitioned index for complete.
      context.writer.setRequestsHeld(true);
      partitions.discardBuilds();
      context.commitStep(
          _ -> true,
          _ ->
              context.writer.runAfterApply(
                  context.getCommittedIndex(),
                  () -> {
                    hasAppliedHistory = true;
                    context.writer.setRequestsHeld(false);
                  }));
    } else {
      hasAppliedHistory = true;
      updateDrivers();
    }
  }

  /** Any thread may call it. */
  Map<UUID, Long> getCopiedBytes() {
    Map<UUID, Long> bytesByMove = new TreeMap<>();
    exporters.forEach((id, exporter) -> bytesByMove.put(id, exporter.getCopiedBytes()));
    return bytesByMove;
  }

  void handleRequest(MoveRequest request, Consumer<MoveReply> callback) {
    if (!context.writer.getKeyspace().getOwnership().canMoveSlots()
        && !(request instanceof MoveRequest.Partition)) {
      callback.accept(MoveReply.Status.UNAVAILABLE);
      return;
    }
    switch (request) {
      case MoveRequest.Import start
          when start.minFormat() != null
              && !context.writer.getKeyspace().getFormat().isAtLeast(start.minFormat()) ->
          callback.accept(start.createFormatRefusal());
      case MoveRequest.Import start when importers.containsKey(start.move().id()) ->
          context.commitMoveStep(
              keyspace -> Importer.describeImport(keyspace, start.move().id()), callback);
      case MoveRequest.Import start -> ImportSteps.requestImport(context, start, callback);
      case MoveRequest.Partition partition ->
          partitions.handleRequest(
              partition.request(), reply -> callback.accept(new MoveReply.Partition(reply)));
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
          context.commitMoveStep(
              keyspace -> ImportSteps.acquireSlots(context, keyspace, move),
              // The source deletes its rows after this reply.
              reply -> context.writer.syncCommitPosition(() -> callback.accept(reply)));
      case MoveRequest.Discard discard ->
          context.commitMoveStep(
              keyspace -> ImportSteps.discardImport(keyspace, discard), callback);
      // A build before format 6 must not confirm or claim slots by this group's report.
      case MoveRequest.Survey(var sender) when sender.ownership().needsConfirmation() ->
          callback.accept(MoveReply.Status.UNAVAILABLE);
      case MoveRequest.Survey _ ->
          context.commitMoveStep(
              keyspace -> context.createReport(keyspace.getOwnership()), callback);
    }
  }

  void startMove(SlotSet slots, GroupId target, Consumer<RequestResult> callback) {
    askTarget(slots, target, context.writer.getNanos() + REQUEST_TIMEOUT_NANOS, callback);
  }

  void abortMove(UUID moveId, Consumer<RequestResult> callback) {
    context.commitStep(
        keyspace -> {
          SlotMove move = keyspace.getOwnership().findMove(moveId);
          if (move != null && move.isUndecided() && keyspace.getOwnership().canMoveSlots()) {
            Exporter.abortMove(context, move, "an administrator aborted it");
          }
          return keyspace.getOwnership().hasAborted(moveId)
              ? RequestResult.accept("move %s is aborted".formatted(moveId))
              : RequestResult.reject(
                  "group %s is not the source of move %s, or has released its slots"
                      .formatted(context.group, moveId));
        },
        callback);
  }

  /** Exports the slots only if the target would take them, so that a refusal changes nothing. */
  private void askTarget(
      SlotSet slots, GroupId target, long deadlineNanos, Consumer<RequestResult> callback) {
    SlotOwnership ownership = context.writer.getKeyspace().getOwnership();
    SlotMove move = createExport(ownership, slots, target);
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
            context.commitStep(keyspace -> exportSlots(keyspace, slots, target), callback);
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

  private SlotMove createExport(SlotOwnership ownership, SlotSet slots, GroupId target) {
    return new SlotMove(
        context.port.drawMoveId(),
        slots,
        target,
        context.getHistory(),
        ownership.computeMoveEpoch(),
        SlotMove.Step.EXPORTING,
        0);
  }

  private RequestResult exportSlots(KeyspaceWriter keyspace, SlotSet slots, GroupId target) {
    SlotMove move = createExport(keyspace.getOwnership(), slots, target);
    RequestResult result = findResult(keyspace.getOwnership(), move);
    if (result == null) {
      SlotTransfers.putMove(keyspace, move);
    }
    return requireNonNullElse(result, RequestResult.accept(move.id().toString()));
  }

  /** Returns the answer to a request for {@code move}, or null if the move can start. */
  private @Nullable RequestResult findResult(SlotOwnership ownership, SlotMove move) {
    String refusal = context.findExportRefusal(move.peer());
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
    SlotSet foreignSlots = move.slots().subtract(ownership.getOwnedSlots());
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
    if (!ownership.needsConfirmation()) {
      context.writer.confirmHistory();
    }

    Map<UUID, Exporter> endedExporters = new TreeMap<>(exporters);
    Map<UUID, Importer> endedImporters = new TreeMap<>(importers);
    if (droppedMoveId != null && ownership.findMove(droppedMoveId) == null) {
      droppedMoveId = null;
    }
    for (SlotMove move : ownership.moves()) {
      if (move.step() != SlotMove.Step.DROPPING
          && (!ownership.canMoveSlots() || move.isYielded())) {
        // Only a ballot ends this move.
        continue;
      }
      if (move.step() == SlotMove.Step.DROPPING) {
        if (droppedMoveId == null) {
          droppedMoveId = move.id();
          new Dropper(context, move).start();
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
