package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShadowFrontendTest {
  /** A reply of 1 MiB takes 62.5 ms at the rate limit. */
  @ParameterizedTest
  @CsvSource({"65, false", "125, true"})
  void closesTheConnectionOnlyIfRepliesStayAtTheRateLimit(
      long intervalMillis, boolean expectedOpen) {
    AtomicLong nowNanos = new AtomicLong();
    EmbeddedChannel channel = new EmbeddedChannel(new ShadowFrontend.ReplySink(nowNanos::get));
    byte[] reply = new byte[1 << 20];

    for (int count = 0; count < 100 && channel.isOpen(); count++) {
      var _ = channel.write(Unpooled.wrappedBuffer(reply));
      channel.runPendingTasks();
      nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(intervalMillis));
    }

    assertThat(channel.isOpen()).isEqualTo(expectedOpen);
    channel.finishAndReleaseAll();
  }
}
