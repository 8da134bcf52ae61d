package io.rejoindb.server.volume;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.port.FetchResult;
import io.rejoindb.consensus.port.ReplicaStorage;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The base of a storage port whose core never writes a log: a witness, or a refused volume. */
public abstract class NoLogStorage implements ReplicaStorage {
  @Override
  public void appendEntries(List<LogEntry> entries, Runnable onDurable) {
    throw createFailure("appendEntries");
  }

  @Override
  public void setEntriesAside(LogIndex firstIndex, Runnable onDurable) {
    throw createFailure("setEntriesAside");
  }

  @Override
  public void readEntries(
      LogIndex firstIndex, LogIndex lastIndex, int maxByteCount, Consumer<List<LogEntry>> onRead) {
    throw createFailure("readEntries");
  }

  @Override
  public void applyEntries(List<LogEntry> entries, Runnable onApplied) {
    throw createFailure("applyEntries");
  }

  @Override
  public void verifyFiles(boolean requiresStore, Consumer<Boolean> onFinished) {
    throw createFailure("verifyFiles");
  }

  @Override
  public void retainLog(@Nullable LogIndex firstIndex) {}

  @Override
  public void fetchImage(Peer source, boolean includeLog, Consumer<FetchResult> onFetched) {
    throw createFailure("fetchImage");
  }

  @Override
  public void discardImage() {}

  @Override
  public void discardStore(Runnable onDiscarded) {
    throw createFailure("discardStore");
  }

  @Override
  public void installImage(Runnable onDurable) {
    throw createFailure("installImage");
  }

  private static IllegalStateException createFailure(String operation) {
    return new IllegalStateException(operation + " was called on a storage that has no log");
  }
}
