package io.rejoindb.connection.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TlsHandshakeQueueTest {
  private static final int HANDSHAKE_RECORD_TYPE = 22;

  /** Lends the queue its event loop, whose time the test advances. */
  private final EmbeddedChannel loop = new EmbeddedChannel();

  private final TlsHandshakeQueue queue = new TlsHandshakeQueue(loop.eventLoop());

  @BeforeEach
  void freezeTime() {
    loop.freezeTime();
  }

  @Test
  void startsOneHandshakePerIterationAndTheNewestFirst() {
    List<EmbeddedChannel> channels =
        Stream.generate(() -> sendByte(HANDSHAKE_RECORD_TYPE)).limit(3).toList();

    runIteration();
    assertThat(channels).map(TlsHandshakeQueueTest::hasStarted).containsExactly(false, false, true);

    runIteration();
    assertThat(channels).map(TlsHandshakeQueueTest::hasStarted).containsExactly(false, true, true);
  }

  @Test
  void skipsAClientThatHasLeft() {
    EmbeddedChannel waiting = sendByte(HANDSHAKE_RECORD_TYPE);
    EmbeddedChannel left = sendByte(HANDSHAKE_RECORD_TYPE);
    left.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    left.runPendingTasks();

    runIteration();

    assertThat(left.isOpen()).isFalse();
    assertThat(List.of(waiting, left))
        .map(TlsHandshakeQueueTest::hasStarted)
        .containsExactly(true, false);
  }

  @Test
  void passesPlainTextAtOnce() {
    assertThat(hasStarted(sendByte('*'))).isTrue();
  }

  @Test
  void closesAClientThatSendsMoreThanAHandshakeNeeds() {
    EmbeddedChannel channel = sendByte(HANDSHAKE_RECORD_TYPE);

    channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(new byte[100_000]));

    assertThat(channel.isOpen()).isFalse();
  }

  private EmbeddedChannel sendByte(int value) {
    EmbeddedChannel channel = new EmbeddedChannel();
    queue.addChannel(channel);
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {(byte) value}));
    return channel;
  }

  private void runIteration() {
    loop.advanceTimeBy(1, TimeUnit.MILLISECONDS);
    loop.runScheduledPendingTasks();
  }

  private static boolean hasStarted(EmbeddedChannel channel) {
    return !channel.inboundMessages().isEmpty();
  }
}
