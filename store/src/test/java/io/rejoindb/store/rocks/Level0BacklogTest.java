package io.rejoindb.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.store.entry.RowChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rocksdb.MutableColumnFamilyOptions;

/** Many flushes of few bytes, as range deletions cause, while no compaction takes their files. */
class Level0BacklogTest extends RocksStoreFixture {
  @Test
  void backlogGetsFurtherCompactionThreadsUntilItHasEnded() throws Exception {
    database.setOptions(
        MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
    for (int id = 0; id < 20; id++) {
      applyChanges(List.of(RowChange.put(createKey(id), new byte[1])));
      flushMemtable();
    }
    assertThat(readOptionsAfterWrite()).contains("max_background_jobs=4");

    database.compactRange();

    assertThat(readOptionsAfterWrite()).contains("max_background_jobs=2");
  }

  private String readOptionsAfterWrite() throws IOException, InterruptedException {
    Thread.sleep(150);
    applyChanges(List.of());
    try (Stream<Path> files = Files.list(directory)) {
      return Files.readString(
          files
              .filter(file -> file.getFileName().toString().startsWith("OPTIONS-"))
              .max(Comparator.naturalOrder())
              .orElseThrow());
    }
  }
}
