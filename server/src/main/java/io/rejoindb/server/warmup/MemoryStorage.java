package io.rejoindb.server.warmup;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.port.FetchResult;
import io.rejoindb.consensus.port.ReplicaStorage;
import io.rejoindb.storage.StateStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The storage of one core of a {@link MemoryGroup}. It never compacts, and so needs no images. */
final class MemoryStorage implements ReplicaStorage {
  private final StateStore store;
  private final Executor coreExecutor;
  private final List<LogEntry> log = new ArrayList<>();

  /** All cores share {@code store}, which skips the entries that it has applied. */
  MemoryStorage(StateStore store, Executor coreExecutor) {
    this.store = store;
    this.coreExecutor = coreExecutor;
  }

  @Override
  public void saveState(DurableState state, Runnable onDurable) {
    coreExecutor.execute(onDurable);
  }

  @Override
  public void appendEntries(List<LogEntry> entries, Runnable onDurable) {
    log.subList(getOffset(entries.getFirst().index()), log.size()).clear();
    log.addAll(entries);
    coreExecutor.execute(onDurable);
  }

  @Override
  public void setEntriesAside(LogIndex firstIndex, Runnable onDurable) {
    throw new IllegalStateException("a warm-up group never recovers");
  }

  @Override
  public void readEntries(
      LogIndex firstIndex, LogIndex lastIndex, int maxByteCount, Consumer<List<LogEntry>> onRead) {
    List<LogEntry> entries = List.of(log.get(getOffset(firstIndex)));
    coreExecutor.execute(() -> onRead.accept(entries));
  }

  @Override
  public void applyEntries(List<LogEntry> entries, Runnable onApplied) {
    try {
      store.apply(entries);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    coreExecutor.execute(onApplied);
  }

  @Override
  public void retainLog(@Nullable LogIndex firstIndex) {}

  @Override
  public void fetchImage(Peer source, boolean includeLog, Consumer<FetchResult> onFetched) {
    coreExecutor.execute(() -> onFetched.accept(new FetchResult.Failed()));
  }

  @Override
  public void discardImage() {}

  @Override
  public void discardStore(Runnable onDiscarded) {
    throw new IllegalStateException("no image lacks space");
  }

  @Override
  public void installImage(Runnable onDurable) {
    throw new IllegalStateException("no image is staged");
  }

  private static int getOffset(LogIndex index) {
    return Math.toIntExact(index.value() - 1);
  }
}
