package io.rejoindb.frontend.diagnostics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class HotKeysTest {
  @Test
  void keepsAFrequentKeyAmongManyOthersForTwoWindows() {
    HotKeys hotKeys = new HotKeys();
    for (int index = 0; index < 10_000; index++) {
      hotKeys.addSample((index % 50 == 0 ? "hot" : "key" + index).getBytes(UTF_8), 3, 0);
    }

    assertThat(hotKeys.listKeys(HotKeys.WINDOW_NANOS))
        .containsExactly(new HotKeys.HotKey(ByteBuffer.wrap("hot".getBytes(UTF_8)), 600));
    assertThat(hotKeys.listKeys(2 * HotKeys.WINDOW_NANOS)).isEmpty();
  }
}
