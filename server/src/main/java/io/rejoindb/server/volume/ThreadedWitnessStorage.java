package io.rejoindb.server.volume;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.port.ReplicaStorage;
import io.rejoindb.storage.WitnessVolume;
import java.io.Closeable;
import java.io.IOException;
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
  }

  /** Returns the port of {@code group}'s core. Its callbacks run on {@code coreExecutor}. */
  public ReplicaStorage forGroup(GroupId group, Executor coreExecutor) {
    return new GroupStorage(group, coreExecutor);
  }

  public StorageMetrics getMetrics() {
    return metrics;
  }

  /** Drops the saves that have not started, waits for the others and closes the volume. */
  @Override
  public void close() throws IOException {
    supervisor.stop();
    writer.close();
    volume.close();
  }

  private void writeStates(List<Save> saves) {
    Map<GroupId, DurableState> latest = new HashMap<>();
    saves.forEach(save -> latest.put(save.group(), save.state()));
    StorageSupervisor.Operation write = () -> metrics.measureSync(() -> volume.saveStates(latest));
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
