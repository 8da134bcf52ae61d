package io.rejoindb.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.entry.ChangeReader;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.entry.RowChange;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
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
    cache.offerValue(KEY, OLD_VALUE, 5, false);
    beginWrite(10, RowChange.delete(KEY), RowChange.put(KEY, NEW_VALUE));
    assertThat(cache.findVersion(KEY, 9).value()).isEqualTo(OLD_VALUE);
    assertThat(cache.findVersion(KEY, 11).value()).isEqualTo(NEW_VALUE);
    beginWrite(12, RowChange.delete(KEY));
    assertThat(cache.findVersion(KEY, 11).value()).isEqualTo(NEW_VALUE);
    assertThat(cache.findVersion(KEY, 12).value()).isNull();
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
    cache.offerValue(KEY, OLD_VALUE, 9, false);
    assertThat(cache.findVersion(KEY, 10)).isNull();
    cache.offerValue(KEY, NEW_VALUE, 10, false);
    assertThat(cache.findVersion(KEY, 10).value()).isEqualTo(NEW_VALUE);
    assertThat(cache.findVersion(KEY, 9)).isNull();
  }

  @Test
  void forgetsAWriteThatFailed() {
    cache.offerValue(KEY, OLD_VALUE, 5, false);
    beginWrite(10, RowChange.put(KEY, NEW_VALUE));
    cache.clear();
    assertThat(cache.findVersion(KEY, 10)).isNull();
  }

  @Test
  void dropsARowThatBecomesTooLarge() {
    cache.offerValue(KEY, OLD_VALUE, 5, false);
    beginWrite(10, RowChange.put(KEY, new byte[1 << 20]));
    assertThat(cache.findVersion(KEY, 10)).isNull();
  }

  @Test
  void staysWithinItsCapacity() {
    List<RowKey> keys = IntStream.range(0, 5000).mapToObj(RowCacheTest::createKey).toList();
    for (RowKey key : keys) {
      cache.offerValue(key, new byte[1024], 5, false);
      cache.offerValue(key, new byte[1024], 5, false);
    }
    assertThat(keys.stream().filter(key -> cache.findVersion(key, 5) != null).count())
        .isBetween(500L, 1024L);
  }

  @Test
  void keepsItsRowsAndTheirUpdatesWhileItGrows() {
    RowCache growing = new RowCache(64 << 20, () -> Long.MAX_VALUE);
    growing.reset(true);
    byte[] update =
        EntryPayload.encodeChanges(GroupFormat.LATEST, List.of(RowChange.put(KEY, NEW_VALUE)));
    growing.offerValue(KEY, OLD_VALUE, 1, false);
    for (int id = 0; id < 40_000; id++) {
      growing.offerValue(createKey(id), new byte[1024], id + 1, true);
      // Each update moves KEY to the end of the ring, so that it is never the oldest row.
      growing.beginWrite(new ChangeReader(update, EntryPayload.CHANGES_OFFSET), id + 2);
      assertThat(growing.findVersion(KEY, id + 2))
          .extracting(VersionRing.Version::value)
          .isEqualTo(NEW_VALUE);
    }
    assertThat(IntStream.range(0, 40_000).filter(id -> growing.containsKey(createKey(id))).count())
        .as("rows cached, of which the initial capacity holds under 4,096")
        .isGreaterThan(4_096);
  }

  @Test
  void smallCacheGrowsAfterAFewMisses() {
    RowCache growing = new RowCache(64 << 20, () -> Long.MAX_VALUE);
    growing.reset(true);

    for (int id = 0; id < 1_000; id++) {
      growing.offerValue(createKey(id), new byte[8 << 10], 1, true);
    }

    assertThat(IntStream.range(0, 1_000).filter(id -> growing.containsKey(createKey(id))).count())
        .as("4 MiB hold 512 of these rows")
        .isGreaterThan(900);
  }

  @Test
  void growsOnlyIntoSpareMemoryAndShrinksWhenDisabled() {
    AtomicLong spareBytes = new AtomicLong(Long.MAX_VALUE);
    RowCache growing = new RowCache(64 << 20, spareBytes::get);
    assertThat(countRowsAfterFilling(growing)).isGreaterThan(4_096);

    growing.reset(false);
    spareBytes.set(0);
    assertThat(countRowsAfterFilling(growing)).isBetween(2_048L, 4_096L);
  }

  private static long countRowsAfterFilling(RowCache target) {
    target.reset(true);
    List<RowKey> keys = IntStream.range(0, 40_000).mapToObj(RowCacheTest::createKey).toList();
    keys.forEach(key -> target.offerValue(key, new byte[1024], 1, true));
    return keys.stream().filter(target::containsKey).count();
  }

  @Test
  void rowThatIsReadOutlastsRowsThatAreNot() {
    cache.offerValue(KEY, OLD_VALUE, 1, false);

    for (int id = 0; id < 10_000; id++) {
      cache.offerValue(createKey(id), new byte[1024], 1, true);
      assertThat(cache.findVersion(KEY, 1))
          .extracting(VersionRing.Version::value)
          .isEqualTo(OLD_VALUE);
    }
    assertThat(cache.containsKey(createKey(0))).isFalse();
  }

  @Test
  void updatesOfOneRowDoNotEvictOthers() {
    RowKey absentKey = createKey(1);
    cache.offerValue(createKey(0), createValue(0), 1, false);
    cache.offerValue(absentKey, null, 1, false);
    cache.offerValue(KEY, OLD_VALUE, 1, false);
    for (int sequence = 2; sequence < 10_000; sequence++) {
      beginWrite(sequence, RowChange.put(KEY, new byte[1024]));
    }
    beginWrite(10_000, RowChange.put(absentKey, NEW_VALUE));

    assertThat(cache.findVersion(createKey(0), 1))
        .extracting(VersionRing.Version::value)
        .isEqualTo(createValue(0));
    assertThat(cache.findVersion(absentKey, 9_999)).isEqualTo(new VersionRing.Version(null));
    assertThat(cache.findVersion(absentKey, 10_000))
        .extracting(VersionRing.Version::value)
        .isEqualTo(NEW_VALUE);
  }

  /** The ring wraps around about a thousand times under the readers. */
  @Test
  void readersNeverSeeAValueThatIsBeingOverwritten() {
    AtomicLong sequence = new AtomicLong();
    Runnable readRepeatedly =
        () -> {
          while (sequence.get() >= 0) {
            int id = ThreadLocalRandom.current().nextInt(100);
            VersionRing.Version version = cache.findVersion(createKey(id), Long.MAX_VALUE);
            assertThat(version == null || Arrays.equals(version.value(), createValue(id))).isTrue();
          }
        };
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(readRepeatedly, task -> new Thread(task).start());
    for (int step = 0; step < 100_000; step++) {
      int id = step % 100;
      cache.offerValue(createKey(id), createValue(id), sequence.incrementAndGet(), false);
    }
    sequence.set(-1);
    reader.join();
  }

  private static RowKey createKey(int id) {
    return RowKey.of(RowFamily.RECORD.allocateKey(Integer.BYTES).putInt(id));
  }

  private static byte[] createValue(int id) {
    byte[] value = new byte[20_000 + 100 * id];
    Arrays.fill(value, (byte) id);
    return value;
  }

  private void beginWrite(long sequence, RowChange... changes) {
    byte[] payload = EntryPayload.encodeChanges(GroupFormat.LATEST, List.of(changes));
    cache.beginWrite(new ChangeReader(payload, EntryPayload.CHANGES_OFFSET), sequence);
  }
}
