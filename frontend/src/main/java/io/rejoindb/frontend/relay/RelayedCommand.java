package io.rejoindb.frontend.relay;

import io.rejoindb.client.ReservingListener;
import io.rejoindb.client.RoutingEngine;
import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.connection.session.RequestExchange;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A command that another process answers, for a library that cannot follow a redirection. All
 * earlier commands must have their replies, and the later ones wait.
 */
public final class RelayedCommand extends RequestExchange implements ReservingListener {
  private final Connection connection;
  private final RoutingEngine engine;
  private final Reservation replyMemory;
  private final boolean isWrite;

  private RelayedCommand(
      Connection connection, RelayEngines engines, boolean isWrite, @Nullable ReplyMapper mapper) {
    super(mapper);
    this.connection = connection;
    this.isWrite = isWrite;
    ClientSession session = connection.getSession();
    engine =
        engines
            .getEngines(connection.getLoop().getEventLoop())
            .getEngine(session.findCredential(), session.getVersion());
    replyMemory = session.getMemory().replies().createReservation();
    markBarrier();
  }

  /** Sends the read {@code words} to {@code group} after {@code delayNanos}. */
  public static Exchange startRead(
      Connection connection, RelayEngines engines, byte[][] words, GroupId group, long delayNanos) {
    RelayedCommand read = new RelayedCommand(connection, engines, /* isWrite= */ false, null);
    var _ =
        connection
            .getLoop()
            .getEventLoop()
            .schedule(
                () -> read.engine.submitToGroup(words, 0, group.value(), read),
                delayNanos,
                TimeUnit.NANOSECONDS);
    return read;
  }

  /** Sends the {@code PUBLISH} in {@code words} to the group of its channel, with a token. */
  public static Exchange startPublish(
      Connection connection, RelayEngines engines, byte[][] words, ReplyMapper mapper) {
    RelayedCommand write = new RelayedCommand(connection, engines, /* isWrite= */ true, mapper);
    var _ = write.engine.submit(words, HashSlots.computeSlot(words[1]), true, write);
    return write;
  }

  @Override
  public boolean isWrite() {
    return isWrite;
  }

  @Override
  public boolean isMeasured() {
    return false;
  }

  @Override
  public boolean tryReserveReply(long heapBytes) {
    return replyMemory.tryResize(heapBytes);
  }

  @Override
  public void onReplySkipped(long heapBytes) {
    accept(OverloadErrors.NO_REPLY_MEMORY);
  }

  @Override
  public boolean acceptsPackedReply() {
    return true;
  }

  @Override
  public void accept(Reply reply) {
    if (reply instanceof Reply.SimpleError error && error.code().equals("ROLLEDBACK")) {
      engine.clearWatermarks(); // As in SlotRelay, the client has no command for that.
    }
    if (isWrite && reply instanceof Reply.SimpleError) {
      connection.getSession().quit(); // No later write may pass it.
    }
    replyMemory.forceResize(ReplySizes.estimateHeapBytes(reply));
    setReceivedReply(reply, replyMemory);
    connection.execute(connection::advance);
  }
}
