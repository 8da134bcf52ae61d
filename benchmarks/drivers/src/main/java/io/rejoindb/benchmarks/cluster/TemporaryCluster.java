package io.rejoindb.benchmarks.cluster;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.LocalOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Starts RejoinDB for an experiment. */
public final class TemporaryCluster {
  private TemporaryCluster() {}

  /** Creates a directory on a disk; /tmp is often in memory, where fsync does nothing. */
  public static Path createDirectory() throws IOException {
    return Files.createTempDirectory(Path.of("/var/tmp"), "rejoindb-experiment.");
  }

  /** Starts and initializes one group of five, with {@code witnessCount} witnesses. */
  public static LocalCluster start(Path directory, int witnessCount)
      throws IOException, InterruptedException {
    LocalCluster cluster =
        LocalCluster.create(
            new ClusterLayout("orders", 1, ClusterLayout.DEFAULT_GROUP_SIZE, witnessCount),
            LocalOptions.create(Launcher.getCurrent(), directory),
            Map.of());
    cluster.startAll();
    cluster.initialize();
    return cluster;
  }
}
