package io.rejoindb.server.standby;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.rejoindb.transport.Channels;
import io.rejoindb.transport.FrameHandler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleLeaderWarmerTest {
  private final EventLoop loop = Channels.createEventLoop("test");

  @AfterEach
  void stopLoop() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  @ParameterizedTest
  @CsvSource({"4, 3", "1000, 300"})
  void sendsRoundsOnlyWhileNeededAndClosesItsListener(int neededCheckCount, int expectedRoundCount)
      throws Exception {
    AtomicInteger checkCount = new AtomicInteger();
    StringBuilder received = new StringBuilder();
    CompletableFuture<Channel> closedChannel = new CompletableFuture<>();

    new IdleLeaderWarmer(
            loop,
            () -> checkCount.incrementAndGet() <= neededCheckCount,
            channel -> {
              channel
                  .pipeline()
                  .addLast(new FrameHandler(bytes -> received.append(bytes.toString(US_ASCII))));
              channel.closeFuture().addListener(_ -> closedChannel.complete(channel));
            })
        .start();

    assertThat(closedChannel.get(60, TimeUnit.SECONDS).parent().isOpen()).isFalse();
    assertThat(received.toString().lines().filter("SET"::equals)).hasSize(expectedRoundCount);
  }
}
