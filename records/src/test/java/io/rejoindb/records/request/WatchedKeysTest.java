package io.rejoindb.records.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotEpoch;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WatchedKeysTest {
  @ParameterizedTest
  @CsvSource({"30000, 0", "1000, 4000"})
  void returnsEachEntryAcrossBlocks(int keyCount, int paddingLength) {
    WatchedKeys keys = new WatchedKeys();
    List<WatchedKeys.Entry> entries =
        IntStream.range(0, keyCount)
            .mapToObj(index ->
                new WatchedKeys.Entry(
                    (index + "p".repeat(paddingLength)).getBytes(UTF_8),
                    index + 1L,
                    -index,
                    index == 0 ? SlotEpoch.NONE : new SlotEpoch(index, 7)))
            .toList();

    for (WatchedKeys.Entry entry : entries) {
      assertThat(keys.containsKey(entry.key())).isFalse();
      keys.addEntry(entry);
    }

    assertThat(entries).allMatch(entry -> keys.containsKey(entry.key()));
    assertThat(
            StreamSupport.stream(keys.spliterator(), false)
                .map(WatchedKeysTest::formatEntry)
                .toList())
        .isEqualTo(entries.stream().map(WatchedKeysTest::formatEntry).toList());
  }

  private static String formatEntry(WatchedKeys.Entry entry) {
    return List.of(
            new String(entry.key(), UTF_8),
            entry.version(),
            entry.creationCount(),
            entry.ownershipEpoch())
        .toString();
  }
}
