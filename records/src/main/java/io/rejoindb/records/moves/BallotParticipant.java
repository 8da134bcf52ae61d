package io.rejoindb.records.moves;

import io.rejoindb.config.BallotState;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.config.ballot.BallotRequest;
import io.rejoindb.config.ballot.GroupReport;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.Invariants;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.partition.PartitionSession;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.state.LegacyDisputeRows;
import java.util.function.Consumer;

/**
 * A group's side of the ballots that a {@link io.rejoindb.config.ballot.BallotCoordinator} runs.
 * Confined to the writer's loop.
 */
final class BallotParticipant {
  private final MoveContext context;
  private final PartitionSession partitions;
  private boolean isCountingKeys;

  /** The keys of the whole group, and the change that an assignment makes to their number. */
  private record KeyCounts(long totalCount, long addedCount) {}

  BallotParticipant(MoveContext context, PartitionSession partitions) {
    this.partitions = partitions;
    this.context = context;
  }

  /**
   * Must precede the first entry of a new {@code history}. A forced one may lack any release or
   * acquisition, and waits for a ballot. A restore has checked that each slot has one owner, with
   * all rows. Its groups are from different moments, so each keeps only what it says about its own
   * slots.
   */
  static void startHistory(KeyspaceWriter keyspace, History history) {
    SlotOwnership own = keyspace.getOwnership();
    if (!history.isRestored()) {
      keyspace.setOwnership(own.withNeedsConfirmation(true), SlotSet.EMPTY);
    } else if (own.revision() > 0) {
      for (SlotMove move : own.moves()) {
        own =
            move.isUndecided()
                ? own.withoutMove(move.id())
                : own.withMove(move.withStep(SlotMove.Step.DROPPING));
      }
      deleteLegacyRows(keyspace);
      keyspace.setOwnership(
          own.withoutSlots(SlotSet.ALL.subtract(own.getOwnedSlots()))
              .withBallotState(BallotState.NONE)
              .withNeedsConfirmation(false),
          own.getOwnedSlots());
    }
  }

  /**
   * The slots may have a second owner, so only an operator may discard this group's copy. The log
   * lists {@code owner} from now on, so that no later ballot omits it.
   */
  void stopIfOutdated(GroupId owner) {
    context.commitStep(
        keyspace -> {
          SlotOwnership own = keyspace.getOwnership();
          if (own.isOutdatedByOwner(owner)) {
            SlotRows.insertRow(
                keyspace,
                LegacyDisputeRows.REPORTED_KEY,
                LegacyDisputeRows.encodeReport(owner, own.getOwnedSlots()));
            keyspace.setOwnership(
                own.withBallotState(own.ballotState().withGroupsUpTo(owner))
                    .withNeedsConfirmation(true),
                own.getOwnedSlots());
          }
          return true;
        },
        _ -> {});
  }

  void handleRequest(BallotRequest request, Consumer<BallotReply> callback) {
    String refusal = context.findFormatRefusal();
    if (refusal != null) {
      callback.accept(new BallotReply.Refused(refusal));
      return;
    }
    switch (request) {
      case BallotRequest.Describe _ -> reportAfter(_ -> {}, callback);
      case BallotRequest.Lock lock -> reportAfter(keyspace -> lockGroup(keyspace, lock), callback);
      case BallotRequest.Assign assign -> startAssignment(assign, callback);
    }
  }

  /** No rollback of the group's volumes can undo a state that it has reported. */
  private void reportAfter(Consumer<KeyspaceWriter> step, Consumer<BallotReply> callback) {
    context.commitStep(
        keyspace -> {
          SlotSet disputedSlots = SlotRows.readDisputedSlots(keyspace);
          step.accept(keyspace);
          return new GroupReport(
              context.getHistory(),
              keyspace.getOwnership(),
              SlotRows.getLastVersion(keyspace),
              disputedSlots);
        },
        report ->
            context.writer.runAfterApply(
                context.getCommittedIndex(),
                () ->
                    context.writer.syncCommitPosition(
                        () -> callback.accept(new BallotReply.Reported(report)))));
  }

  private void lockGroup(KeyspaceWriter keyspace, BallotRequest.Lock lock) {
    SlotOwnership own = keyspace.getOwnership();
    BallotState locked =
        own.ballotState().withLock(lock.ballot(), lock.groups(), lock.versionFloor());
    if (locked.equals(own.ballotState())) {
      return;
    }
    keyspace.setOwnership(own.withBallotState(locked), SlotSet.EMPTY);
    if (lock.followsLoss()) {
      partitions.discardBuilds();
    }
    for (SlotMove move : own.moves()) {
      if (move.step() == SlotMove.Step.IMPORTING) {
        Importer.discardImport(keyspace, move.id());
      } else if (move.isUndecided() && !own.needsConfirmation()) {
        // An unconfirmed group's export shows the coordinator which freezes its log has.
        abortExport(move);
      }
    }
  }

  private void startAssignment(BallotRequest.Assign assign, Consumer<BallotReply> callback) {
    SlotSet slots = SlotSet.ofBits(assign.ownedSlots());
    if (isCountingKeys) {
      callback.accept(
          new BallotReply.Refused(
              "group %s is counting the keys of its slots".formatted(context.group)));
      return;
    }
    isCountingKeys = true;
    context.commitStep(
        keyspace -> stopServingIfSlotsAreLost(keyspace, assign),
        own ->
            context.writer.readSnapshot(
                context.getCommittedIndex(),
                snapshot ->
                    countKeys(
                        snapshot,
                        own.getOwnedSlots(),
                        isCurrent(own, assign) ? slots : own.getOwnedSlots()),
                counts -> {
                  isCountingKeys = false;
                  finishAssignment(assign, own, counts, callback);
                }));
  }

  /**
   * A confirmed group loses slots only to a second owner. Their keys must not change while they are
   * counted.
   */
  private SlotOwnership stopServingIfSlotsAreLost(
      KeyspaceWriter keyspace, BallotRequest.Assign assign) {
    SlotOwnership own = keyspace.getOwnership();
    if (isCurrent(own, assign)
        && !SlotSet.ofBits(assign.ownedSlots()).containsAll(own.getConfirmedSlots())) {
      keyspace.setOwnership(own.withNeedsConfirmation(true), own.getOwnedSlots());
    }
    return keyspace.getOwnership();
  }

  private static KeyCounts countKeys(RowReader snapshot, SlotSet oldSlots, SlotSet newSlots) {
    return new KeyCounts(
        SlotRows.readKeyCount(snapshot),
        SlotRows.countRecords(snapshot, newSlots.subtract(oldSlots))
            - SlotRows.countRecords(snapshot, oldSlots.subtract(newSlots)));
  }

  private void finishAssignment(
      BallotRequest.Assign assign,
      SlotOwnership counted,
      KeyCounts counts,
      Consumer<BallotReply> callback) {
    SlotSet slots = SlotSet.ofBits(assign.ownedSlots());
    boolean isDropping =
        counted.listMoves(slots).stream().anyMatch(move -> move.step() == SlotMove.Step.DROPPING);
    if (isDropping && isCurrent(counted, assign)) {
      callback.accept(
          new BallotReply.Refused(
              "group %s is deleting an incomplete copy of its slots".formatted(context.group)));
      return;
    }
    reportAfter(
        keyspace -> {
          boolean isCountValid =
              slots.containsAll(counted.getOwnedSlots())
                  || keyspace.getKeyCount() == counts.totalCount;
          if (isCurrent(counted, assign)
              && isCurrent(keyspace.getOwnership(), assign)
              && isCountValid) {
            applyAssignment(keyspace, assign, counts.addedCount);
          }
        },
        callback);
  }

  private boolean isCurrent(SlotOwnership own, BallotRequest.Assign assign) {
    return own.ballotState().isLockedBy(assign.ballot())
        && assign.history().equals(context.getHistory());
  }

  /** Ends the moves: the group takes their rows, or deletes them. */
  private void applyAssignment(
      KeyspaceWriter keyspace, BallotRequest.Assign assign, long addedKeyCount) {
    SlotOwnership previous = keyspace.getOwnership();
    SlotSet slots = SlotSet.ofBits(assign.ownedSlots());
    SlotSet lostSlots = previous.getOwnedSlots().subtract(slots);
    SlotSet assignedSlots = slots.subtract(previous.getConfirmedSlots());
    for (SlotMove move : previous.moves()) {
      boolean isCompleted = assign.completedMoves().contains(move.id());
      if (isCompleted && !move.isImport()) {
        // The target may be forced before it has its assignment, so the rows stay until it answers.
        continue;
      }
      if (move.isUndecided()) {
        abortExport(move);
      } else if (move.hasCompleteRows()) {
        SlotTransfers.removeMove(keyspace, move);
        dropSlots(keyspace, move.slots().subtract(slots));
      }
      if (isCompleted) {
        SlotSet acquiredSlots = move.slots().intersect(slots);
        SlotTransfers.acquireSlots(context, keyspace, acquiredSlots, move.epoch(), 0);
        assignedSlots = assignedSlots.subtract(acquiredSlots);
      }
    }
    keyspace.setOwnership(keyspace.getOwnership().withoutSlots(lostSlots), lostSlots);
    dropSlots(keyspace, lostSlots);
    if (!assignedSlots.isEmpty()) {
      SlotTransfers.acquireSlots(
          context, keyspace, assignedSlots, new SlotEpoch(assign.ballot().number(), 0), 0);
      SlotRows.raiseLastVersion(keyspace, previous.ballotState().versionFloor());
    }
    SlotRows.addKeyCount(keyspace, addedKeyCount);
    deleteLegacyRows(keyspace);
    keyspace.setOwnership(
        keyspace
            .getOwnership()
            .withBallotEnded(previous.ballotState().withAssignment(assign.groups())),
        SlotSet.EMPTY);
    Invariants.checkInvariant(
        keyspace.getOwnership().getOwnedSlots().equals(slots),
        "the group owns exactly the assigned slots",
        slots);
  }

  private void dropSlots(KeyspaceWriter keyspace, SlotSet slots) {
    if (!slots.isEmpty()) {
      SlotTransfers.putMove(
          keyspace,
          new SlotMove(
              context.port.drawMoveId(),
              slots,
              context.group,
              context.getHistory(),
              SlotEpoch.INITIAL,
              SlotMove.Step.DROPPING,
              0));
    }
  }

  private void abortExport(SlotMove move) {
    Exporter.abortMove(
        context,
        move,
        "a ballot of force-recover, assign-slots, add-groups or remove-group ended it");
  }

  private static void deleteLegacyRows(KeyspaceWriter keyspace) {
    LegacyDisputeRows.ALL_KEYS.forEach(key -> SlotRows.dropRow(keyspace, key, null));
  }
}
