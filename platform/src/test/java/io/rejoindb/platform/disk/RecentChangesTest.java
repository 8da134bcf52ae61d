package io.rejoindb.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentChangesTest {
  private static final List<Path> FILES =
      IntStream.range(0, 40).mapToObj(number -> Path.of(number + ".sst")).toList();

  private final Set<Path> syncedFiles = ConcurrentHashMap.newKeySet();

  @Test
  void aSyncDoesNotWaitForTheEarlierOnes() throws IOException {
    CompletableFuture<Boolean> lastSync = new CompletableFuture<>();

    RecentChanges.syncFiles(
        FILES,
        file -> {
          if (file.equals(FILES.getFirst())) {
            lastSync.orTimeout(30, TimeUnit.SECONDS).join();
          } else if (file.equals(FILES.getLast())) {
            lastSync.complete(true);
          }
          syncedFiles.add(file);
        });

    assertThat(syncedFiles).containsExactlyInAnyOrderElementsOf(FILES);
  }

  @Test
  void aFailedSyncIsThrownAfterTheOthersHaveEnded() {
    IOException failure = new IOException("Input/output error");

    assertThatThrownBy(() ->
            RecentChanges.syncFiles(
                FILES,
                file -> {
                  if (file.equals(FILES.get(1))) {
                    throw failure;
                  }
                  syncedFiles.add(file);
                }))
        .isSameAs(failure);
    assertThat(syncedFiles).hasSize(FILES.size() - 1);
  }
}
