package io.rejoindb.store.files;

import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Makes every change to the options of an open database. After a failed write to its manifest,
 * RocksDB keeps the files of both possible states, but a change of options makes it forget that and
 * delete files that the manifest on disk may name. Thread-safe.
 */
public final class OptionsUpdater {
  /** A call to the database. */
  public interface DatabaseCall {
    void run() throws RocksDBException;
  }

  private final RocksDB database;
  private final DatabaseCall writableCheck;
  private boolean isDeletionDisabled;

  /** {@code writableCheck} must throw while a background error stops writes. */
  public OptionsUpdater(RocksDB database, DatabaseCall writableCheck) {
    this.database = database;
    this.writableCheck = writableCheck;
  }

  /** Returns whether {@code update} has succeeded. The next write reports a full or bad disk. */
  public synchronized boolean tryUpdate(DatabaseCall update) {
    try {
      writableCheck.run();
      // The manifest can still fail before the update.
      if (!isDeletionDisabled) {
        database.disableFileDeletions();
        isDeletionDisabled = true;
      }
      try {
        update.run();
      } finally {
        resumeDeletions();
      }
      return true;
    } catch (RocksDBException _) {
      return false;
    }
  }

  /** Throws, and keeps obsolete files, until the database has recovered from a background error. */
  public synchronized void resumeDeletions() throws RocksDBException {
    writableCheck.run();
    if (isDeletionDisabled) {
      isDeletionDisabled = false;
      database.enableFileDeletions();
    }
  }
}
