package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.store.CacheMissException;
import io.rejoindb.records.store.RocksStateStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PrefetcherTest extends ServingFixture {
  @Test
  void loadsTheRecordOfEveryRead() {
    List<Integer> ids = IntStream.range(0, 100).boxed().toList();
    callAll(ids.size(), id -> "SET k" + id + " v");
    failOver();
    assertThat(ids).noneMatch(this::isCached);

    leader
        .service
        .getActiveSession()
        .readPrefetcher()
        .prefetchRecords(
            ids.stream().map(id -> TestConnection.parseRequest("GET k" + id)).toList());

    TestReplica.waitUntil(() -> ids.stream().allMatch(this::isCached));
  }

  private boolean isCached(int id) {
    KeyspaceReader cached =
        new KeyspaceReader(
            ((RocksStateStore) leader.store).getCachedRows(), leader.service.createReadTime());
    try {
      return cached.findString(("k" + id).getBytes(UTF_8)) != null;
    } catch (CacheMissException _) {
      return false;
    }
  }
}
