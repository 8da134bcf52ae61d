package io.rejoindb.records.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowCacheTest {
  private static final RowKey KEY = new RowKey(new byte[] {'r', 1});
  private static final byte[] OLD_VALUE = {1};
  private static final byte[] NEW_VALUE = {2};

  private final RowCache cache = new RowCache(1 << 20);

  @BeforeEach
  void enableCache() {
    cache.reset(true);
  }

  @Test
  void readerSeesOnlyTheValueAtItsSequenceNumber() {
    cache.offerValue(KEY, OLD_VALUE, 5);
    beginWrite(10, RowChange.delete(KEY), RowChange.put(KEY, NEW_VALUE));
    assertThat(cache.findVersion(KEY, 9).value()).isEqualTo(OLD_VALUE);
    assertThat(cache.findVersion(KEY, 11).value()).isEqualTo(NEW_VALUE);
    cache.finishWrite(true);
    assertThat(cache.findVersion(KEY, 9)).isNull();
    assertThat(cache.findVersion(KEY, 11).value()).isEqualTo(NEW_VALUE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"put", "family", "disabled"})
  void refusesAValueThatWasReadBeforeAWrite(String kind) {
    cache.reset(!kind.equals("disabled"));
    beginWrite(
        10,
        kind.equals("family")
            ? RowChange.deleteRange(RowFamily.RECORD.getRange())
            : RowChange.put(KEY, NEW_VALUE));
    if (kind.equals("disabled")) {
      cache.reset(true);
    }
    cache.offerValue(KEY, OLD_VALUE, 9);
    assertThat(cache.findVersion(KEY, 10)).isNull();
    cache.offerValue(KEY, NEW_VALUE, 10);
    assertThat(cache.findVersion(KEY, 10).value()).isEqualTo(NEW_VALUE);
    assertThat(cache.findVersion(KEY, 9)).isNull();
  }

  @Test
  void forgetsAWriteThatFailed() {
    cache.offerValue(KEY, OLD_VALUE, 5);
    beginWrite(10, RowChange.put(KEY, NEW_VALUE));
    cache.finishWrite(false);
    assertThat(cache.findVersion(KEY, 10)).isNull();
  }

  @Test
  void dropsARowThatBecomesTooLarge() {
    cache.offerValue(KEY, OLD_VALUE, 5);
    beginWrite(10, RowChange.put(KEY, new byte[1 << 20]));
    assertThat(cache.findVersion(KEY, 10)).isNull();
  }

  @Test
  void staysWithinItsCapacityAndKeepsAHotRow() {
    cache.offerValue(KEY, OLD_VALUE, 5);
    List<RowKey> keys =
        IntStream.range(0, 5000)
            .mapToObj(index -> RowKey.of(RowFamily.RECORD.allocateKey(4).putInt(index)))
            .toList();
    for (RowKey key : keys) {
      cache.offerValue(key, new byte[1024], 5);
      cache.offerValue(key, new byte[1024], 5);
      assertThat(cache.findVersion(KEY, 5)).isNotNull();
    }
    assertThat(keys.stream().filter(key -> cache.findVersion(key, 5) != null).count())
        .isBetween(500L, 1024L);
  }

  private void beginWrite(long sequence, RowChange... changes) {
    byte[] payload = EntryPayload.encodeChanges(List.of(changes));
    cache.beginWrite(new ChangeReader(payload, EntryPayload.CHANGES_OFFSET), sequence);
  }
}
