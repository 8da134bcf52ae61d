package io.rejoindb.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.unix.RawUnixChannelOption;
import io.rejoindb.transport.Channels;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LossMeterTest {
  private static final int SOL_SOCKET = 1;
  private static final long BPF_RETURN_ZERO = 6;
  private static final RawUnixChannelOption ATTACH_FILTER =
      new RawUnixChannelOption("SO_ATTACH_FILTER", SOL_SOCKET, 26, 2 * Long.BYTES);

  private final EventLoop loop = Channels.createEventLoop("loss-meter-test");
  private final LossMeter meter = new LossMeter();

  @AfterEach
  void stopLoop() {
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void reportsLossOnlyOnceTheReceiverDropsPackets() throws InterruptedException {
    CompletableFuture<Channel> receiver = new CompletableFuture<>();
    Channel listener =
        Channels.createServerBootstrap()
            .group(loop)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    receiver.complete(channel);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    Channel sender =
        Channels.createClientBootstrap(loop)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(listener.localAddress())
            .sync()
            .channel();
    for (int i = 0; i < 3; i++) {
      assertThat(sendAndMeasure(sender)).isZero();
    }

    try (Arena arena = Arena.ofConfined()) {
      long program = arena.allocateFrom(ValueLayout.JAVA_LONG, BPF_RETURN_ZERO).address();
      receiver
          .join()
          .config()
          .setOption(
              ATTACH_FILTER,
              ByteBuffer.allocateDirect(2 * Long.BYTES)
                  .order(ByteOrder.nativeOrder())
                  .putLong(1)
                  .putLong(program)
                  .flip());
    }
    double lossRate = 0;
    for (int i = 0; i < 100 && lossRate == 0; i++) {
      lossRate = sendAndMeasure(sender);
    }

    assertThat(lossRate).isPositive();
    sender.close().sync();
    assertThat(meter.takeLossRate(sender)).isZero();
  }

  private double sendAndMeasure(Channel sender) throws InterruptedException {
    sender.writeAndFlush(Unpooled.copyInt(1)).sync();
    Thread.sleep(100);
    return meter.takeLossRate(sender);
  }
}
