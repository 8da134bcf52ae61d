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
  private record Save(GroupId group, DurableState state, Runnable onDurable) {}

  private final WitnessVolume volume;
  private final StorageSupervisor supervisor;
  private final StorageMetrics metrics = new StorageMetrics();
  private final BatchWorker<Save> writer;

  /**
   * Starts the writer, and takes over {@code volume}.
   *
   * @param coreExecutor runs each callback on the cores' thread, in submission order
   */
  public ThreadedWitnessStorage(
      WitnessVolume volume, Executor coreExecutor, StorageListener listener) {
    this.volume = volume;
    this.supervisor = new StorageSupervisor(coreExecutor, listener);
    this.writer = new BatchWorker<>("witness-writer", this::writeStates);
  }

  /** Returns the port of {@code group}'s core. Its callbacks run from the shared executor. */
  public ReplicaStorage forGroup(GroupId group) {
    return new GroupStorage(group);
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

  private void writeStates(List<Save> batch) {
    List<Save> saves = List.copyOf(batch);
    Map<GroupId, DurableState> latest = new HashMap<>();
    saves.forEach(save -> latest.put(save.group(), save.state()));
    StorageSupervisor.Operation write = () -> metrics.measureSync(() -> volume.saveStates(latest));
    supervisor.run(() -> supervisor.retryWhileDiskFull(write, () -> {}));
    supervisor.deliver(() -> saves.forEach(save -> save.onDurable().run()));
  }

  private final class GroupStorage extends NoLogStorage {
    private final GroupId group;

    GroupStorage(GroupId group) {
      this.group = group;
    }

    @Override
    public void saveState(DurableState state, Runnable onDurable) {
      writer.submit(new Save(group, state, onDurable));
    }
  }
}
