package io.rejoindb.records.moves;

import io.rejoindb.config.SlotClaim;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.execution.WriterHandle;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of the protocol share during one serving session. Confined to the writer's loop.
 */
final class MoveContext {
  final GroupId group;
  final MovePort port;
  final WriterHandle writer;
  private final Runnable onOwnershipChanged;
  private SlotOwnership committedOwnership;
  private LogIndex committedIndex;

  /** The slots that this leader is trying to adopt. */
  SlotSet claimedSlots = SlotSet.EMPTY;

  /**
   * The version after which a confirmation, or the adoption of {@link #claimedSlots}, will
   * continue, or 0.
   */
  long reservedVersion;

  /** Whether the log has a {@link Retirement}. Any thread may read it. */
  volatile boolean isRetired;

  private int storedGroupIdLimit;

  MoveContext(GroupId group, MovePort port, WriterHandle writer, Runnable onOwnershipChanged) {
    this.group = group;
    this.port = port;
    this.writer = writer;
    this.onOwnershipChanged = onOwnershipChanged;
    committedOwnership = writer.getKeyspace().getOwnership();
    committedIndex = writer.getSession().startIndex();
  }

  /** Returns the only ownership that may be told to another group. */
  SlotOwnership getCommittedOwnership() {
    return committedOwnership;
  }

  /** Returns the index of an entry that has {@link #getCommittedOwnership}. */
  LogIndex getCommittedIndex() {
    return committedIndex;
  }

  HistoryId getHistory() {
    return writer.getSession().history().id();
  }

  /** Executes {@code step} in log order, and passes its result on once the entry has committed. */
  <T> void commitStep(Function<KeyspaceWriter, T> step, Consumer<T> onCommitted) {
    commitStep(writer.openQueue(), step, onCommitted);
  }

  /**
   * The {@code step} is repeated after a cache miss, so it must read before it changes anything.
   */
  <T> void commitStep(
      WriterHandle.TaskQueue queue, Function<KeyspaceWriter, T> step, Consumer<T> onCommitted) {
    queue.addTask(keyspace -> {
      T result = step.apply(keyspace);
      runAfterCommit(() -> onCommitted.accept(result));
    });
  }

  /**
   * Commits {@code update} of a move, unless the move has changed since it was {@code expected}.
   */
  void updateMove(SlotMove expected, Consumer<KeyspaceWriter> update) {
    writer
        .openQueue()
        .addTask(keyspace -> {
          if (expected.equals(keyspace.getOwnership().findMove(expected.id()))) {
            update.accept(keyspace);
            runAfterCommit(() -> {});
          }
        });
  }

  /** Must end each task that changes the ownership. */
  void runAfterCommit(Runnable action) {
    SlotOwnership ownership = writer.getKeyspace().getOwnership();
    writer.addCommitAction(index -> {
      committedIndex = index;
      if (ownership.revision() != committedOwnership.revision()) {
        committedOwnership = ownership;
        onOwnershipChanged.run();
      }
      action.run();
    });
  }

  void sendRequest(GroupId peer, MoveRequest request, Consumer<MoveReply> onReply) {
    port.sendRequest(peer, request, reply -> writer.execute(() -> onReply.accept(reply)));
  }

  void findLeastFreeSpace(Consumer<MoveReply.FreeSpace> callback) {
    port.findLeastFreeSpace(space -> writer.execute(() -> callback.accept(space)));
  }

  int getGroupIdLimit() {
    return Math.max(storedGroupIdLimit, port.getGroupIdLimit());
  }

  /** Merges {@link #getGroupIdLimit} with the one in the log. */
  void storeGroupIdLimit(Runnable onCommitted) {
    commitStep(
        keyspace -> GroupIdLimitRow.raiseLimit(keyspace, getGroupIdLimit()),
        limit -> {
          storedGroupIdLimit = limit;
          onCommitted.run();
        });
  }

  /** Returns the ranges that other groups have last published as their own. */
  List<SlotClaim> listOwnerHints() {
    return port.listOwnerHints().stream().filter(hint -> !hint.owner().equals(group)).toList();
  }

  /** Returns the ranges that other groups have released after the skipping of a lost group. */
  List<SlotClaim> listReleaseHints() {
    return port.listReleaseHints().stream().filter(hint -> !hint.owner().equals(group)).toList();
  }

  List<SlotClaim> listAllHints() {
    return Stream.concat(listOwnerHints().stream(), listReleaseHints().stream()).toList();
  }

  MoveRequest.Survey createSurvey() {
    return new MoveRequest.Survey(createReport(reservedVersion));
  }

  MoveReply.Report createReport(long lastVersion) {
    return new MoveReply.Report(group, getHistory(), committedOwnership, claimedSlots, lastVersion);
  }

  /** Returns why this group takes no part in a move of {@code slots} to {@code target}, or null. */
  @Nullable String findMoveRefusal(GroupId target, SlotSet slots) {
    if (port.isRemoved(target)) {
      return "group %s was removed; update the group-changes file".formatted(target);
    }
    String dispute = findDispute(slots);
    return dispute != null ? dispute : findRefusal();
  }

  /** Returns which of {@code slots} another group owns too, or null if there are none. */
  @Nullable String findDispute(SlotSet slots) {
    SlotSet disputed = writer.getDisputedSlots().intersect(slots);
    return disputed.isEmpty()
        ? null
        : "another group owns slots %s too; run verify".formatted(disputed);
  }

  /** Returns why this group can be neither a source nor a target now, or null. */
  @Nullable String findRefusal() {
    KeyspaceWriter keyspace = writer.getKeyspace();
    if (!keyspace.getFormat().isAtLeast(GroupFormat.SLOT_TAGS)) {
      return "group %s has format %s, and a move needs format %s; run finalize-upgrade"
          .formatted(group, keyspace.getFormat(), GroupFormat.SLOT_TAGS);
    }
    if (keyspace.isMigrating()) {
      return "group %s is still migrating to format %s".formatted(group, GroupFormat.SLOT_TAGS);
    }
    return keyspace.getOwnership().needsConfirmation()
        ? "group %s has not confirmed its slots since its recovery".formatted(group)
        : null;
  }
}
