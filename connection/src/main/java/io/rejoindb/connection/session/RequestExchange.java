package io.rejoindb.connection.session;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The exchange of a command or transaction that reads or writes records. A back end answers it. */
public abstract class RequestExchange extends Exchange {
  protected RequestExchange() {
    super(null);
  }

  /** {@code replyMapper} is the one that a {@link Transaction} gave its executor, or null. */
  protected RequestExchange(@Nullable ReplyMapper replyMapper) {
    super(replyMapper);
  }

  public abstract boolean isWrite();

  @Override
  public final boolean mayBeWrite() {
    return isWrite();
  }

  /**
   * Returns whether the latency counts in the metrics. It does not if the command waits on purpose.
   */
  public boolean isMeasured() {
    return true;
  }

  /** Returns whether the reply has parts that are read from a disk while they are encoded. */
  public boolean hasStreamedReply() {
    return false;
  }

  /**
   * Runs {@code encoding}, which encodes a slice of a streamed reply, on a thread that may block.
   * The result is false if the reply can no longer be read.
   */
  public CompletableFuture<Boolean> encodeSlice(Runnable encoding) {
    throw new UnsupportedOperationException(
        "the reply of " + getCommand().name() + " is not streamed");
  }
}
