package io.rejoindb.server.volume;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageSupervisorTest {
  @Test
  void reportsAFailureWhileTheCoreDropsItsEvents(@TempDir Path directory) throws Exception {
    IOException failure = new IOException("injected failure");
    try (StorageHarness listener = new StorageHarness(directory, "listener")) {
      new StorageSupervisor(_ -> {}, listener).fail(failure);

      listener.runUntil(() -> !listener.notifications.isEmpty());
      assertThat(listener.notifications).isEqualTo(List.of(failure));
    }
  }
}
