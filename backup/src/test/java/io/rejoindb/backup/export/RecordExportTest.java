package io.rejoindb.backup.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.rejoindb.backup.ArchivedCluster;
import io.rejoindb.backup.live.ClusterBackup;
import io.rejoindb.config.ClusterLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordExportTest {
  @TempDir Path backups;
  @TempDir Path target;

  @Test
  void interruptedExportOfTheLatestPointContinuesWithALaterBackup() throws IOException {
    try (ArchivedCluster cluster =
        new ArchivedCluster(backups, new ClusterLayout("orders", 1, 3, 0))) {
      cluster.getGroup(0).writeKey("first", 1);
      cluster.createBackup(2);
      try {
        exportLatestPoint(
            cluster,
            line -> {
              throw new CancellationException(line);
            });
      } catch (CancellationException _) {
        cluster.getGroup(0).writeKey("second", 3);
        cluster.createBackup(4);
      }

      assertThatNoException().isThrownBy(() -> exportLatestPoint(cluster, _ -> {}));
      assertThat(target.resolve("group-0.jsonl")).content().contains("second");
    }
  }

  private void exportLatestPoint(ArchivedCluster cluster, Consumer<String> progress)
      throws IOException {
    var options = new ClusterBackup.Options(1, 1, Duration.ZERO, progress);
    var _ =
        new RecordExport(target, new RecordSelection(List.of(), ""), options)
            .exportPoint(cluster.getPoints().selectDefault());
  }
}
