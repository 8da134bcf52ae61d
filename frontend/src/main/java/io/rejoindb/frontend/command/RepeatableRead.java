package io.rejoindb.frontend.command;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.session.RequestExchange;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.resp.Reply;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A local read whose reply may be too large for the account of the requests. It runs when its reply
 * is the next one, and again after each wait for that reply's memory.
 */
final class RepeatableRead extends RequestExchange {
  private final Connection connection;
  private final Supplier<Reply> read;
  private final Reservation replyMemory;

  RepeatableRead(Connection connection, Supplier<Reply> read) {
    this.connection = connection;
    this.read = read;
    replyMemory = connection.getSession().getMemory().replies().createReservation();
  }

  @Override
  public boolean isWrite() {
    return false;
  }

  @Override
  public boolean isMeasured() {
    return false;
  }

  @Override
  protected @Nullable Reply findDataReply() {
    if (!connection.getReplies().isNext(this)) {
      return null;
    }
    Reply reply = read.get();
    return replyMemory.resizeOrWait(
            ReplySizes.estimateHeapBytes(reply), connection::onMemoryAvailable)
        ? reply
        : null;
  }

  @Override
  protected void releaseMemory(Reservation memory) {
    memory.release();
    replyMemory.release();
  }
}
