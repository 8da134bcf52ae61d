package io.rejoindb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class MtuFallbackTest {
  private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.2");

  private final MtuFallback fallback = new MtuFallback();

  @Test
  void partitionThatStallsAllOpenConnectionsIsNoBlackHole() {
    assertThat(fallback.recordStall(HOST, 0, false, 10)).isFalse();
    assertThat(fallback.recordStall(HOST, 5, false, 11)).isFalse();
    assertThat(fallback.recordStall(InetAddress.ofLiteral("127.0.0.3"), 12, false, 13)).isFalse();

    assertThat(fallback.isActive(13)).isFalse();
  }

  @Test
  void distantStallsAreUnrelated() {
    assertThat(fallback.recordStall(HOST, 0, false, 10)).isFalse();

    assertThat(fallback.recordStall(HOST, 20, false, 11 + MtuFallback.MAX_STALL_INTERVAL.toNanos()))
        .isFalse();
  }

  @Test
  void stallOfTheNextConnectionActivatesItForALimitedTime() {
    assertThat(fallback.recordStall(HOST, 0, false, 10)).isFalse();

    assertThat(fallback.recordStall(HOST, 20, false, 30)).isTrue();

    assertThat(fallback.isActive(30)).isTrue();
    assertThat(fallback.isActive(30 + MtuFallback.DURATION.toNanos())).isFalse();
  }
}
