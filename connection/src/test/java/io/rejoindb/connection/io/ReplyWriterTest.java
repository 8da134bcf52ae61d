package io.rejoindb.connection.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.rejoindb.connection.FakeBackend;
import io.rejoindb.connection.loop.ConnectionLoop;
import io.rejoindb.connection.session.Authenticator;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.resp.Reply;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class ReplyWriterTest {
  @Test
  void closedConnectionDoesNotReferenceItsPartlySentReply() {
    ClientSession session =
        new ClientSession(0, "client", Authenticator.NONE, new MemoryBudget(64 << 20), 0);
    EmbeddedChannel channel = new EmbeddedChannel();
    OutputQueue output =
        new OutputQueue(channel, session.getMemory().output(), () -> false, () -> {});
    ReplyWriter writer =
        new ReplyWriter(
            channel,
            new FakeBackend(null),
            new CommandBlocker(null, null, null, _ -> {}),
            new PushQueue(session.getMemory().replies()),
            output,
            _ -> {},
            () -> {});
    WeakReference<byte[]> value = addLargeReply(writer, session);
    writer.encodeReadyReplies(new ConnectionLoop(channel.eventLoop()));
    assertThat(writer.isReplyStarted()).isTrue();

    channel.finishAndReleaseAll();
    writer.discardReplies();
    System.gc();

    assertThat(value.refersTo(null)).isTrue();
    assertThat(writer.getQueuedCount()).isZero();
  }

  private static WeakReference<byte[]> addLargeReply(ReplyWriter writer, ClientSession session) {
    byte[] value = new byte[1 << 20];
    Exchange exchange = Exchange.ofReply(Reply.array(Reply.bulk(value), Reply.bulk(value)));
    exchange.admit(session, 0, session.getMemory().requests().createReservation());
    writer.addExchange(exchange);
    return new WeakReference<>(value);
  }
}
