package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.rejoindb.resp.Reply;
import java.io.IOException;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class ReplyWriterTest extends FrontendTestBase {
  @Test
  void closedConnectionDoesNotReferenceItsPartlySentReply() throws IOException {
    startFollower();
    ClientState state = new ClientState(0, server.frontend.getContext(), "client");
    EmbeddedChannel channel = new EmbeddedChannel();
    OutputQueue output = new OutputQueue(channel, state.memory.output(), () -> false, () -> {});
    ReplyWriter writer = new ReplyWriter(channel, state, output, _ -> false, _ -> {}, () -> {});
    WeakReference<byte[]> value = addLargeReply(writer, state);
    writer.encodeReadyReplies(new FrontendMetrics());
    assertThat(writer.isBlocked()).isTrue();

    channel.finishAndReleaseAll();
    writer.discardReplies();
    System.gc();

    assertThat(value.refersTo(null)).isTrue();
    assertThat(writer.getQueuedCount()).isZero();
  }

  private static WeakReference<byte[]> addLargeReply(ReplyWriter writer, ClientState state) {
    byte[] value = new byte[1 << 20];
    Exchange exchange = Exchange.ofReply(Reply.array(Reply.bulk(value), Reply.bulk(value)));
    exchange.admit(state, 0, state.memory.requests().createReservation());
    writer.addExchange(exchange);
    return new WeakReference<>(value);
  }
}
