package io.rejoindb.records.moves;

import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.execution.write.WriterHandle;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import java.util.function.Consumer;
import java.util.function.Function;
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
          SlotOwnership own = keyspace.getOwnership();
          if (own.canMoveSlots() && expected.equals(own.findMove(expected.id()))) {
            update.accept(keyspace);
            runAfterCommit(() -> {});
          }
        });
  }

  /** As {@link #commitStep}, but skips {@code step} in a group that is locked or unconfirmed. */
  void commitMoveStep(Function<KeyspaceWriter, MoveReply> step, Consumer<MoveReply> onCommitted) {
    commitStep(
        keyspace ->
            keyspace.getOwnership().canMoveSlots()
                ? step.apply(keyspace)
                : MoveReply.Status.UNAVAILABLE,
        onCommitted);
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

  MoveRequest.Survey createSurvey() {
    return new MoveRequest.Survey(createReport(committedOwnership));
  }

  MoveReply.Report createReport(SlotOwnership ownership) {
    return new MoveReply.Report(group, getHistory(), ownership);
  }

  /** Returns why this group cannot start a move to {@code target}, or null. */
  @Nullable String findExportRefusal(GroupId target) {
    SlotOwnership own = writer.getKeyspace().getOwnership();
    String formatRefusal = findFormatRefusal();
    if (formatRefusal != null) {
      return formatRefusal;
    }
    if (!own.canMoveSlots() || !own.ballotState().hasAssignment()) {
      return "group %s waits for a ballot; run assign-slots".formatted(group);
    }
    return own.ballotState().groups().contains(target)
        ? null
        : "group %s was removed, or its add-groups has not finished".formatted(target);
  }

  /**
   * Returns the format that a target needs for this group's rows, or null if every group has it:
   * all have format 5, and those of a ballot have format 6.
   */
  @Nullable GroupFormat findMinTargetFormat() {
    KeyspaceWriter keyspace = writer.getKeyspace();
    GroupFormat commonFormat =
        keyspace.getOwnership().ballotState().hasAssignment()
            ? GroupFormat.V6
            : GroupFormat.EARLIEST_WRITTEN;
    return commonFormat.isAtLeast(keyspace.getFormat()) ? null : keyspace.getFormat();
  }

  /** Returns why this group's format has no ballots, or null. */
  @Nullable String findFormatRefusal() {
    KeyspaceWriter keyspace = writer.getKeyspace();
    if (!keyspace.getFormat().isAtLeast(GroupFormat.V6)) {
      return "group %s has format %s, and needs format %s; run finalize-upgrade"
          .formatted(group, keyspace.getFormat(), GroupFormat.V6);
    }
    return keyspace.getGroupState().isMigrating()
        ? "group %s is still migrating its rows".formatted(group)
        : null;
  }
}
