package io.rejoindb.storage;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.storage.identity.Identity;
import io.rejoindb.storage.log.IntactSuffix;
import io.rejoindb.storage.log.Log;
import io.rejoindb.storage.log.LogOptions;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.storage.state.StateStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The open log and store of a data directory.
 *
 * @param summary the state at the time of opening
 */
record OpenData(Log log, StateStore store, LogSummary summary) implements Closeable {
  /**
   * Opens both, or leaves neither open and records corruption as a {@link CorruptLog}. The log is
   * opened on {@code executor}.
   */
  static OpenData open(
      DataDirectory directory,
      Identity identity,
      StateStore.Factory stores,
      LogOptions options,
      long saltSeed,
      Executor executor,
      boolean opensStore)
      throws IOException {
    CompletableFuture<Log> openedLog =
        CompletableFuture.supplyAsync(() -> openLog(directory, options, saltSeed), executor);
    StateStore store = null;
    try {
      // A direct executor has failed by now, and nothing more may then be written.
      if (openedLog.isDone()) {
        joinLog(openedLog);
      }
      store = openStore(directory, stores, openedLog, opensStore);
      Log log = joinLog(openedLog);
      DataDirectory.alignLog(log, store.getAppliedState(), identity.state());
      if (opensStore && store instanceof DiscardedStore) {
        // The process that discarded the store may have died before it compacted the log.
        log.reclaimSpace(store.getFlushedIndex());
      }
      LogSummary summary = DataDirectory.summarizeFromIndex(log, store.getAppliedState());
      if (store instanceof DiscardedStore) {
        return new OpenData(log, store, summary.withoutStore());
      }
      DiscardedStore.reserveMarkerSpace(directory, options.blockSize());
      return new OpenData(log, store, summary);
    } catch (IOException failure) {
      try (Log log = openedLog.exceptionally(_ -> null).join();
          StateStore _ = store) {
        if (failure instanceof CorruptDataException) {
          LogPosition last =
              log == null || store != null
                  ? findEndAfterStore(directory, stores, store, options)
                  : findEndOfWholeLog(log);
          boolean isRestorable =
              last != null
                  && last.index().isAfter(LogIndex.ZERO)
                  && !last.term().isAfter(identity.state().term());
          CorruptLog.saveRecord(
              directory.disk(), identity, isRestorable ? last : null, isRestorable);
        }
        throw failure;
      }
    }
  }

  /** Returns null unless {@code log} can replace a missing store. */
  private static @Nullable LogPosition findEndOfWholeLog(Log log) {
    return log.getRange().base().equals(LogPosition.ZERO) ? log.getRange().getLastPosition() : null;
  }

  /** Returns the end of a corrupt log, or null if the store is corrupt too. */
  private static @Nullable LogPosition findEndAfterStore(
      DataDirectory directory,
      StateStore.Factory stores,
      @Nullable StateStore store,
      LogOptions options) {
    try {
      AppliedState applied =
          store == null ? readAppliedState(directory, stores) : store.getAppliedState();
      return new IntactSuffix(directory.disk(), directory.getLogPath(), options, applied.position())
          .findLastPosition();
    } catch (IOException _) {
      return null; // The caller reports the log's corruption.
    }
  }

  private static AppliedState readAppliedState(DataDirectory directory, StateStore.Factory stores)
      throws IOException {
    return stores.verifyExcept(directory.disk(), directory.findStorePath(), _ -> true);
  }

  private static Log openLog(DataDirectory directory, LogOptions options, long saltSeed) {
    try {
      return Log.open(directory.disk(), directory.getLogPath(), options, saltSeed);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static Log joinLog(CompletableFuture<Log> openedLog) throws IOException {
    try {
      return openedLog.join();
    } catch (CompletionException wrapper) {
      switch (wrapper.getCause()) {
        case UncheckedIOException failure -> throw failure.getCause();
        case RuntimeException failure -> throw failure;
        case Error failure -> throw failure;
        case null, default -> throw wrapper;
      }
    }
  }

  private static StateStore openStore(
      DataDirectory directory,
      StateStore.Factory stores,
      CompletableFuture<Log> openedLog,
      boolean opensStore)
      throws IOException {
    DiscardedStore discarded = DiscardedStore.readMarker(directory);
    if (discarded == null && !opensStore) {
      return new DiscardedStore(readAppliedState(directory, stores));
    }
    if (discarded == null) {
      String path = directory.findOrCreateStorePath();
      AppliedState applied = stores.checkBeforeOpen(directory.disk(), path);
      // A crash leaves unreferenced files that the log can replace. After damage to the store's
      // metadata they may be the only copy of their entries.
      if (applied != null) {
        LogPosition base = joinLog(openedLog).getRange().base();
        if (base.index().isAfter(applied.position().index())) {
          throw new CorruptDataException(
              "the store is at " + applied.position() + ", before the log's base " + base);
        }
      }
      return stores.open(directory.disk(), path);
    }
    // The process that wrote the marker may have died before it synced or deleted anything.
    directory.disk().syncDirectory(directory.path());
    directory.disk().deleteRecursively(directory.getStorePath());
    return discarded;
  }

  @Override
  public void close() throws IOException {
    try (log) {
      store.close();
    }
  }
}
