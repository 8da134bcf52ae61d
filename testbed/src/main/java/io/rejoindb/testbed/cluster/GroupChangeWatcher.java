package io.rejoindb.testbed.cluster;

import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Makes a local cluster follow {@code add-groups} and {@code remove-group}. */
public final class GroupChangeWatcher implements AutoCloseable {
  private static final long POLL_INTERVAL_MILLIS = 200;

  private final LocalCluster cluster;
  private final Consumer<String> errorLog;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private String lastError = "";

  public GroupChangeWatcher(LocalCluster cluster, Consumer<String> errorLog) {
    this.cluster = cluster;
    this.errorLog = errorLog;
    timer.scheduleWithFixedDelay(
        this::applyChanges, 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    timer.close();
  }

  private void applyChanges() {
    try {
      cluster.applyGroupChanges();
    } catch (IOException | RuntimeException e) {
      String error = "Cannot apply the group changes: " + e.getMessage();
      if (!error.equals(lastError)) {
        errorLog.accept(error);
      }
      lastError = error;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
