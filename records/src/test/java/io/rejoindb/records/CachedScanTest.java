package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.type.hash.HashType;
import io.rejoindb.store.CacheMissException;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.rocks.RocksStateStore;
import io.rejoindb.store.rocks.RowSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans of small partitions and hashes, which the row cache serves. */
class CachedScanTest extends ServingFixture {
  @Test
  void scannedPartitionStaysCachedThroughWrites() {
    write("MSET {p}a 1 {p}c 3");
    RowRange range = createRange("{p}");
    assertThatThrownBy(() -> scanCache(range)).isInstanceOf(CacheMissException.class);
    client.call("RJ.RANGE {p} LIMIT 1");
    RowReader earlierState = getStore().getCachedRows();
    List<String> earlierRows = scanCache(range);

    write("SET {p}b 2");
    write("DEL {p}a");
    write("SET {p}c 4");

    assertThat(scanCache(range)).hasSize(2).isEqualTo(scanRocksDb(range, ScanOrder.ASCENDING));
    assertThat(scan(earlierState, range, ScanOrder.ASCENDING)).isEqualTo(earlierRows);
  }

  @Test
  void largeHashIsReadFromTheCache() {
    write("HSET h a " + "x".repeat(3000) + " b 1");
    client.call("HGETALL h");
    write("HSET h c 2");
    write("HDEL h a");
    KeyspaceReader cached =
        new KeyspaceReader(
            getStore().getCachedRows(),
            new ReadTime(() -> AgreedTime.ofMillis(leader.timeMillis.get())));
    assertThat(HashType.INSTANCE.openReader(cached, "h".getBytes(UTF_8)).readAllElements())
        .extracting(field -> new String(field.name(), UTF_8))
        .containsExactlyInAnyOrder("b", "c");
  }

  @Test
  void listFromAnOldSnapshotIsNotCached() {
    write("SET {p}a 1");
    RowRange range = createRange("{p}");
    try (RowSnapshot snapshot = getStore().tryOpenSnapshot()) {
      write("SET {p}b 2");
      assertThat(scan(snapshot, range, ScanOrder.ASCENDING)).hasSize(1);
    }
    assertThat(client.call("RJ.RANGE {p}")).contains("{p}a", "{p}b");
  }

  @Test
  void partitionThatOutgrowsItsListIsScannedInRocksDb() {
    client.call("RJ.RANGE {p}");
    callAll(100, index -> "SET {p}%03d v".formatted(index));
    assertThat(client.call("RJ.RANGE {p} LIMIT 1 REVERSE")).contains("{p}099");
    assertThatThrownBy(() -> scanCache(createRange("{p}"))).isInstanceOf(CacheMissException.class);
  }

  /** The data is several times the cache, so that lists and rows are evicted separately. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void cachedScansAgreeWithRocksDb(int seed) {
    Random random = new Random(seed);
    int hitCount = 0;
    for (int step = 0; step < 4000; step++) {
      String prefix = "{p" + random.nextInt(1 + random.nextInt(20)) + "}";
      String key = prefix + random.nextInt(prefix.equals("{p1}") ? 200 : 30);
      int valueLength = random.nextInt(500) == 0 ? 33_000 : 1 + random.nextInt(12_000);
      write(
          random.nextInt(2000) == 0
              ? "FLUSHALL"
              : random.nextInt(3) == 0
                  ? "DEL " + key
                  : "SET " + key + " " + "v".repeat(valueLength));

      RowRange range = createRange(random.nextBoolean() ? prefix : prefix + random.nextInt(3));
      ScanOrder order = random.nextBoolean() ? ScanOrder.ASCENDING : ScanOrder.DESCENDING;
      List<String> expectedRows = scanRocksDb(range, order);
      try {
        assertThat(scan(getStore().getCachedRows(), range, order)).isEqualTo(expectedRows);
        hitCount++;
      } catch (CacheMissException _) {
        try (RowSnapshot snapshot = getStore().tryOpenSnapshot()) {
          assertThat(scan(snapshot, range, order)).isEqualTo(expectedRows);
        }
      }
    }
    assertThat(hitCount).isBetween(400, 3600);
  }

  /** Runs a write, and waits until it is applied. */
  private void write(String command) {
    client.call(command);
    TestReplica.waitUntil(() -> getStore().getAppliedIndex().value() == leader.getLog().size());
  }

  private RocksStateStore getStore() {
    return (RocksStateStore) leader.store;
  }

  private List<String> scanCache(RowRange range) {
    return scan(getStore().getCachedRows(), range, ScanOrder.ASCENDING);
  }

  private List<String> scanRocksDb(RowRange range, ScanOrder order) {
    return scan(getStore().getLatestRows(), range, order);
  }

  private static RowRange createRange(String prefix) {
    return RowRange.ofPrefix(RowKeys.forRecord(prefix.getBytes(UTF_8)).bytes());
  }

  /** Returns each row's key and the hash of its value, which includes its version. */
  private static List<String> scan(RowReader rows, RowRange range, ScanOrder order) {
    List<String> found = new ArrayList<>();
    try (RowCursor cursor = rows.openCursor(range, order)) {
      while (cursor.advance()) {
        found.add(cursor.getKey() + "=" + Arrays.hashCode(cursor.getValue()));
      }
    }
    return found;
  }
}
