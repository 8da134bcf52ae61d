package io.rejoindb.storage;

import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.storage.log.Log;
import io.rejoindb.storage.log.LogOptions;
import java.io.Closeable;
import java.io.IOException;

/**
 * The open log and store of a data directory.
 *
 * @param summary the state at the time of opening
 */
record OpenData(Log log, StateStore store, LogSummary summary) implements Closeable {
  /** Opens both, or leaves neither open. */
  static OpenData open(
      DataDirectory directory, StateStore.Factory stores, LogOptions options, long saltSeed)
      throws IOException {
    Log log = Log.open(directory.disk(), directory.getLogPath(), options, saltSeed);
    StateStore store = null;
    try {
      DiscardedStore discarded = DiscardedStore.readMarker(directory);
      if (discarded != null) {
        // The process that wrote the marker may have died before it synced or deleted anything.
        directory.disk().syncDirectory(directory.path());
        directory.disk().deleteRecursively(directory.getStorePath());
        return new OpenData(
            log,
            discarded,
            DataDirectory.summarizeFromIndex(log, discarded.getAppliedState()).withoutStore());
      }
      store = stores.open(directory.disk(), directory.findStorePath());
      return new OpenData(
          log, store, DataDirectory.summarizeFromIndex(log, store.getAppliedState()));
    } catch (IOException failure) {
      try (log;
          StateStore _ = store) {
        throw failure;
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (log) {
      store.close();
    }
  }
}
