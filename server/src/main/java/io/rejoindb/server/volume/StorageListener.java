package io.rejoindb.server.volume;

import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.disk.CorruptDataException;
import org.jspecify.annotations.Nullable;

/**
 * What the storage tells its host. A failure is reported on any thread, and all else on the core's
 * executor.
 */
public interface StorageListener {
  /** The log has dropped the entries up to {@code base}. The host tells the core. */
  void onLogCompacted(LogPosition base);

  /**
   * A write or an image waits for free space or, if {@code reason} is null, none does any longer.
   */
  void onDiskFullChanged(@Nullable String reason);

  /**
   * The volume's data is corrupt, and no further callback runs. The host drops the core, calls
   * {@link ThreadedReplicaStorage#setCorruptDataAsideAndClose}, and opens the volume again.
   */
  void onCorruption(CorruptDataException corruption);

  /** An operation failed for good, and no further callback runs. The process exits. */
  void onFailure(Throwable failure);
}
