package io.rejoindb.records.keyspace;

import io.rejoindb.records.store.RocksStoreFactory;
import io.rejoindb.storage.disk.LocalDisk;
import java.io.IOException;

/** Gives each epoch of a history its own range of versions, so a forced recovery reuses none. */
public final class VersionEpochs {
  /** Leaves 11 years at 200,000 writes per second to each epoch, and 128 epochs below 2^53. */
  private static final int EPOCH_SHIFT = 46;

  private VersionEpochs() {}

  /** Returns the epoch of the highest version in the checkpoint in {@code directory}. */
  public static int readEpoch(LocalDisk disk, String directory) throws IOException {
    byte[] row = RocksStoreFactory.readRow(disk, directory, RowKeys.METADATA);
    return (int) (KeyspaceMetadata.decode(row).lastVersion >>> EPOCH_SHIFT);
  }

  /** Returns the number that precedes the first version of {@code epoch}. */
  static long getBaseVersion(long epoch) {
    return epoch << EPOCH_SHIFT;
  }
}
