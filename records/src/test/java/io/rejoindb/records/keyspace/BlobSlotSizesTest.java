package io.rejoindb.records.keyspace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.string.StringWrites;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.overlay.RowOverlay;
import io.rejoindb.store.rocks.RocksStoreFixture;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The estimated size of a slot whose values are in blob files, beside a slot of small values. */
class BlobSlotSizesTest extends RocksStoreFixture {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1 << 20, SlotSizes.SAMPLE_BYTES})
  void estimateIsWithinAFactorOfTwo(int refinementBytes) throws Exception {
    putValues("a", 2000, 1000);
    putValues("b", 1000, 20_000);
    flushMemtable();

    SlotSizes sizes =
        SlotSizes.measureSlots(
            store.getLatestRows(),
            SlotSet.ALL,
            store::estimateRangeBytes,
            store.estimateBlobBytes(_ -> true),
            refinementBytes);

    assertThat(sizes.getSizeBytes(HashSlots.computeSlot(new byte[] {'b'})))
        .isBetween(10_000_000L, 40_000_000L);
    assertThat(sizes.getSizeBytes(HashSlots.computeSlot(new byte[] {'a'})))
        .isBetween(1_000_000L, 4_000_000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 24})
  void estimateReadsEachLargeRowOnceAndAtMost128MiB(int rowCount) throws Exception {
    byte[] value = new byte[8 << 20];
    random.nextBytes(value);
    for (int id = 0; id < rowCount; id++) {
      database.put(createKey(id).bytes(), value);
    }
    flushMemtable();
    List<RowKey> readKeys = new ArrayList<>();

    long estimatedBytes = store.estimateBlobBytes(readKeys::add);

    assertThat(readKeys.size()).isEqualTo(Math.min(rowCount, 16));
    assertThat(estimatedBytes).isCloseTo((long) rowCount * value.length, withinPercentage(5));
  }

  private void putValues(String tag, int keyCount, int valueBytes) throws IOException {
    KeyspaceWriter keyspace =
        new KeyspaceWriter(
            new RowOverlay(store.getLatestRows()),
            History.createInitial(new HistoryId(new UUID(0, 0))),
            TokenPolicy.DEFAULT);
    keyspace.getEntries().beginEntry(AgreedTime.ofMillis(0), 0);
    for (int index = 0; index < keyCount; index++) {
      byte[] key = "{%s}%d".formatted(tag, index).getBytes(UTF_8);
      byte[] value = new byte[valueBytes];
      random.nextBytes(value);
      keyspace.beginRequest(null);
      StringWrites.putString(keyspace, key, null, value, StoredRecord.NO_EXPIRY);
    }
    applyPayload(keyspace.getEntries().sealEntry());
  }
}
