package io.rejoindb.testbed.bench;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.testbed.load.CheckedLoad;
import io.rejoindb.testbed.load.CommandSender;
import io.rejoindb.testbed.load.KeyDistribution;
import io.rejoindb.testbed.load.LoadOptions;
import io.rejoindb.testbed.load.ValueSizes;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Writes a scenario's data and backlog, with histories that are checked like the measured one. */
final class BulkLoader implements Closeable {
  private static final int VALUE_BYTES = 4096;

  private final CommandSender sender;
  private final ClusterLayout layout;
  private final Path historyDirectory;
  private final Consumer<String> progress;
  private final Map<Path, CheckedLoad> loadsByHistoryFile = new LinkedHashMap<>();

  BulkLoader(
      CommandSender sender,
      ClusterLayout layout,
      Path historyDirectory,
      Consumer<String> progress) {
    this.sender = sender;
    this.layout = layout;
    this.historyDirectory = historyDirectory;
    this.progress = progress;
  }

  /** Writes {@code byteCount} bytes of incompressible values to new keys of {@code keySpace}. */
  void writeData(String keySpace, long byteCount) throws IOException, InterruptedException {
    if (byteCount == 0) {
      return;
    }
    progress.accept("Writing %,d MiB of %s".formatted(byteCount >> 20, keySpace));
    long keysPerGroup = Math.ceilDiv(byteCount, (long) VALUE_BYTES * layout.initialGroupCount());
    LoadOptions options =
        LoadOptions.builder()
            .workload(LoadOptions.WorkloadKind.KEY_VALUE)
            .keySpace(keySpace)
            .keysPerGroup(Math.toIntExact(keysPerGroup))
            .distribution(KeyDistribution.UNIFORM)
            .valueSizes(new ValueSizes.Fixed(VALUE_BYTES))
            .rates(0, 1)
            .preload(true)
            .build();
    Path historyFile = historyDirectory.resolve(keySpace + ".history");
    CheckedLoad load = CheckedLoad.start(sender, layout, options, historyFile);
    loadsByHistoryFile.put(historyFile, load);
    load.stop();
  }

  /** Reads all data back, and returns the completed history files. */
  List<Path> readBack(Duration retryTimeout) throws IOException, InterruptedException {
    for (CheckedLoad load : loadsByHistoryFile.values()) {
      load.readBack(retryTimeout);
      load.close();
    }
    return List.copyOf(loadsByHistoryFile.keySet());
  }

  @Override
  public void close() throws IOException {
    for (CheckedLoad load : loadsByHistoryFile.values()) {
      load.close();
    }
  }
}
