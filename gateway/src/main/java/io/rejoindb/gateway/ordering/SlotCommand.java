package io.rejoindb.gateway.ordering;

import io.rejoindb.resp.Reply;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A command on one slot, which a {@link ClientRequest} sends. */
public final class SlotCommand {
  /**
   * What a command does, which decides whether it gets a token and may join a batch. Unbatched
   * commands are those on many keys, which may be slow.
   */
  public enum Kind {
    READ(false, true),
    WRITE(true, true),
    /** A read such as {@code RJ.WAIT}, which is quick, but which no batch can run. */
    QUICK_READ(false, false),
    UNBATCHED_READ(false, false),
    UNBATCHED_WRITE(true, false);

    final boolean isWrite;
    final boolean isBatchable;

    Kind(boolean isWrite, boolean isBatchable) {
      this.isWrite = isWrite;
      this.isBatchable = isBatchable;
    }

    public static Kind selectBatchable(boolean isWrite) {
      return isWrite ? WRITE : READ;
    }

    public boolean isWrite() {
      return isWrite;
    }

    public boolean isQuick() {
      return isBatchable || this == QUICK_READ;
    }
  }

  final ClientRequest request;
  final int slot;
  final Kind kind;
  final byte[][] words;
  final Consumer<Reply> replyConsumer;

  /** The reply of a command that is not to be sent. */
  @Nullable Reply refusal;

  /** The next command in its {@link SlotQueue}. */
  @Nullable SlotCommand next;

  SlotCommand(
      ClientRequest request, int slot, Kind kind, byte[][] words, Consumer<Reply> replyConsumer) {
    this.request = request;
    this.slot = slot;
    this.kind = kind;
    this.words = words;
    this.replyConsumer = replyConsumer;
  }
}
