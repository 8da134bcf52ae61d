package io.rejoindb.server.volume;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.storage.AppliedState;
import io.rejoindb.storage.StateStore;
import io.rejoindb.storage.disk.DiskFullException;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A store that rejects applies while {@code isDiskFull}, as RocksDB does after a failed flush. */
record FaultyStore(StateStore store, BooleanSupplier isDiskFull) implements StateStore {
  @Override
  public void apply(List<LogEntry> entries) throws IOException {
    if (isDiskFull.getAsBoolean()) {
      throw new DiskFullException("store");
    }
    store.apply(entries);
  }

  @Override
  public AppliedState getAppliedState() {
    return store.getAppliedState();
  }

  @Override
  public LogIndex getFlushedIndex() throws IOException {
    return store.getFlushedIndex();
  }

  @Override
  public long getSizeBytes() throws IOException {
    return store.getSizeBytes();
  }

  @Override
  public long getFileBytes() throws IOException {
    return store.getFileBytes();
  }

  @Override
  public void requestFlush() throws IOException {
    store.requestFlush();
  }

  @Override
  public void checkpoint(String directory) throws IOException {
    store.checkpoint(directory);
  }

  @Override
  public void close() throws IOException {
    store.close();
  }
}
