package io.rejoindb.gateway.ordering;

import static java.util.Objects.requireNonNull;

import io.rejoindb.client.SlotKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One connection's unanswered commands on one slot. The first few form its only call in flight. */
final class SlotQueue {
  /** A replica executes a longer batch on a worker, which is slower. */
  private static final int MAX_BATCH_WORD_COUNT = 1_200;

  /** Below the size from which a replica stages a value, so such a value is sent alone. */
  private static final int MAX_BATCH_BYTES = 64 << 10;

  /** {@code DO} and its count. */
  private static final int STEP_WORD_COUNT = 2;

  final int slot;

  /** Null unless a call is in flight. */
  Upstream.@Nullable Call call;

  // These describe the latest call.
  int sentCount;
  boolean hasSentWrite;
  long sentNanos;

  /** The latest call, if its reply did not fit in memory. It is repeated when it is the oldest. */
  Upstream.@Nullable Call droppedCall;

  /** An estimate of the reply to {@link #droppedCall}. */
  long droppedReplyBytes;

  /** What the {@link ReplyBudget} has reserved for the reply to {@link #call}. */
  long expectedReplyBytes;

  /** Whether the reply to the latest call is too large, whatever memory is free. */
  boolean exceedsReplyLimit;

  /** Whether the next call has only one command, because a batch has failed as a whole. */
  boolean isBatchingSuspended;

  private @Nullable SlotCommand first;
  private @Nullable SlotCommand last;

  SlotQueue(int slot) {
    this.slot = slot;
  }

  boolean isEmpty() {
    return first == null;
  }

  SlotCommand getFirst() {
    return requireNonNull(first);
  }

  void add(SlotCommand command) {
    if (last == null) {
      first = command;
    } else {
      last.next = command;
    }
    last = command;
  }

  SlotCommand removeFirst() {
    SlotCommand removed = getFirst();
    first = removed.next;
    removed.next = null;
    if (first == null) {
      last = null;
    }
    return removed;
  }

  /** It changes with the connection's user and RESP version. */
  Upstream getUpstream() {
    return requireNonNull(getFirst().request.upstream);
  }

  /**
   * Selects the commands of the next call, and returns its words. The call ends before a stopped
   * command. One that starts with a read has no write: a token stores the replies of its batch, and
   * only the first reply may be of any size.
   */
  byte[][] prepareCall(Predicate<SlotCommand> isStopped) {
    SlotCommand command = getFirst();
    sentCount = 1;
    hasSentWrite = command.kind.isWrite;
    if (command.next == null || !command.kind.isBatchable || isBatchingSuspended) {
      isBatchingSuspended = false;
      return command.words;
    }
    long byteCount = ReplicaCommands.countBytes(command.words);
    int wordCount = command.words.length;
    for (command = command.next; command != null; command = command.next) {
      byteCount += ReplicaCommands.countBytes(command.words);
      wordCount += STEP_WORD_COUNT + command.words.length;
      if (!command.kind.isBatchable
          || (command.kind.isWrite && !hasSentWrite)
          || byteCount > MAX_BATCH_BYTES
          || wordCount > MAX_BATCH_WORD_COUNT
          || isStopped.test(command)
          || !getUpstream().equals(command.request.upstream)) {
        break;
      }
      sentCount++;
    }
    return sentCount == 1 ? getFirst().words : encodeBatch();
  }

  private byte[][] encodeBatch() {
    List<byte[][]> commands = new ArrayList<>(sentCount);
    for (SlotCommand command = first;
        command != null && commands.size() < sentCount;
        command = command.next) {
      commands.add(command.words);
    }
    return ReplicaCommands.encodeBatch(commands, SlotKeys.getKey(slot), hasSentWrite);
  }
}
