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
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import java.util.concurrent.TimeUnit;

/** A read that the leader of one group answers, for a library that cannot follow a redirection. */
public final class RelayedRead extends RequestExchange implements ReservingListener {
  private final Connection connection;
  private final RoutingEngine engine;
  private final Reservation replyMemory;

  private RelayedRead(Connection connection, RoutingEngine engine) {
    this.connection = connection;
    this.engine = engine;
    replyMemory = connection.getSession().getMemory().replies().createReservation();
    markBarrier();
  }

  /**
   * Sends {@code words} to {@code group} after {@code delayNanos}. All earlier commands must have
   * their replies.
   */
  public static Exchange start(
      Connection connection, RelayEngines engines, byte[][] words, GroupId group, long delayNanos) {
    ClientSession session = connection.getSession();
    var loop = connection.getLoop().getEventLoop();
    var engine = engines.getEngines(loop).getEngine(session.findCredential(), session.getVersion());
    RelayedRead read = new RelayedRead(connection, engine);
    var _ =
        loop.schedule(
            () -> engine.submitToGroup(words, 0, group.value(), read),
            delayNanos,
            TimeUnit.NANOSECONDS);
    return read;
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
    replyMemory.forceResize(ReplySizes.estimateHeapBytes(reply));
    setReceivedReply(reply, replyMemory);
    connection.execute(connection::advance);
  }
}
