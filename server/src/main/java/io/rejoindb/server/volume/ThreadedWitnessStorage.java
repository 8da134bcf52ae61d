package io.rejoindb.server.volume;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.port.ReplicaStorage;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.storage.WitnessVolume;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/** The storage ports of a witness process. The saves that are pending share one write and sync. */
public final class ThreadedWitnessStorage implements Closeable {
  private record Save(GroupId group, DurableState state, Executor executor, Runnable onDurable) {}

  private final WitnessVolume volume;
  private final StorageSupervisor supervisor;
  private final StorageMetrics metrics = new StorageMetrics();
  private final BatchWorker<Save> writer;
  private final VolumeScrubber scrubber;

  /** Is held to use {@link #volume}. */
  private final Object volumeLock = new Object();

  /**
   * Starts the writer, and takes over {@code volume}.
   *
   * @param listenerExecutor runs the calls to {@code listener}
   */
  public ThreadedWitnessStorage(
      WitnessVolume volume, Executor listenerExecutor, StorageListener listener) {
    this.volume = volume;
    this.supervisor = new StorageSupervisor(listenerExecutor, listener);
    this.writer = new BatchWorker<>("witness-writer", this::writeStates);
    this.scrubber = new VolumeScrubber(supervisor, _ -> verifyFiles());
  }

  /** Returns the port of {@code group}'s core. Its callbacks run on {@code coreExecutor}. */
  public ReplicaStorage forGroup(GroupId group, Executor coreExecutor) {
    return new GroupStorage(group, coreExecutor);
  }

  /** Verifies the volume in the background, with a pause of {@code interval} between passes. */
  public void startScrubbing(Duration interval) {
    scrubber.start(interval, () -> true);
  }

  /** Returns whether the files were read and intact, and repairs them if not. Saves wait for it. */
  public boolean verifyFiles() {
    synchronized (volumeLock) {
      try {
        return !supervisor.isStopped() && volume.verifyAndRepairFiles();
      } catch (DiskFullException _) {
        return false;
      } catch (IOException | RuntimeException failure) {
        supervisor.fail(failure);
        return false;
      }
    }
  }

  public StorageMetrics getMetrics() {
    return metrics;
  }

  /** Drops the saves that have not started, waits for the others and closes the volume. */
  @Override
  public void close() throws IOException {
    supervisor.stop();
    writer.close();
    scrubber.close();
    synchronized (volumeLock) {
      volume.close();
    }
  }

  private void writeStates(List<Save> saves) {
    Map<GroupId, DurableState> latest = new HashMap<>();
    saves.forEach(save -> latest.put(save.group(), save.state()));
    StorageSupervisor.Operation write =
        () -> {
          synchronized (volumeLock) {
            metrics.measureSync(() -> volume.saveStates(latest));
          }
        };
    supervisor.run(() -> supervisor.retryWhileDiskFull(write, () -> {}));
    saves.forEach(save -> supervisor.deliver(save.executor(), save.onDurable()));
  }

  private final class GroupStorage extends NoLogStorage {
    private final GroupId group;
    private final Executor coreExecutor;

    GroupStorage(GroupId group, Executor coreExecutor) {
      this.group = group;
      this.coreExecutor = coreExecutor;
    }

    @Override
    public void saveState(DurableState state, Runnable onDurable) {
      writer.submit(new Save(group, state, coreExecutor, onDurable));
    }
  }
}
