package io.rejoindb.server.volume;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.storage.state.StateStore;
import java.io.IOException;
import java.util.List;

/** A store that runs {@code beforeApply}, which may block or fail as RocksDB's writes do. */
record FaultyStore(StateStore store, StorageSupervisor.Operation beforeApply)
    implements StateStore {
  @Override
  public void apply(List<LogEntry> entries) throws IOException {
    beforeApply.run();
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
