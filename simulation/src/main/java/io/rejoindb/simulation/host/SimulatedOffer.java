package io.rejoindb.simulation.host;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.storage.DonorVolume;
import io.rejoindb.storage.ImageProvider;
import io.rejoindb.storage.OfferedLog;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.identity.VolumeRefusedException;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import java.io.IOException;
import java.util.List;

/**
 * A donor's use of a foreign volume. As in the server, it holds the lock while it verifies the
 * volume, and notices a later change only when it reads the volume again.
 */
final class SimulatedOffer implements ImageProvider {
  private final ReplicaProcess process;
  private final StorageOptions options;
  private final OfferedLog log;
  private final Runnable onOutdated;

  /** Reads the identity and the end of the log. The process holds the lock. */
  SimulatedOffer(ReplicaProcess process, StorageOptions options, Runnable onOutdated)
      throws IOException {
    this.process = process;
    this.options = options;
    this.log = OfferedLog.read(process.getDisk(), options);
    this.onOutdated = onOutdated;
  }

  OfferedLog getLog() {
    return log;
  }

  DonorVolume verifyVolume() throws IOException {
    try {
      return DonorVolume.open(process.getDisk(), new SimulatedStore.Factory(), options);
    } catch (VolumeRefusedException unreadable) {
      throw new CorruptDataException("the identity has become unreadable", unreadable);
    }
  }

  /** Reports the offer as outdated, and throws, if the volume is locked or has changed. */
  void checkUnchanged() throws IOException {
    ReplicaProcess holder = process.getVolume().getLockHolder();
    if ((holder != null && holder != process) || hasChanged()) {
      onOutdated.run();
      throw new ImageUnavailableException("the offered volume is locked or has changed");
    }
  }

  @Override
  public ImageSource exportImage(boolean includeLog) throws IOException {
    return verifyVolume().exportImage(includeLog);
  }

  List<LogEntry> readEntries(LogIndex firstIndex, LogIndex lastIndex, int maxByteCount)
      throws IOException {
    checkUnchanged();
    return OfferedLog.openLog(process.getDisk(), options)
        .readEntries(firstIndex, lastIndex, maxByteCount);
  }

  private boolean hasChanged() throws IOException {
    try {
      return !log.equals(OfferedLog.read(process.getDisk(), options));
    } catch (VolumeRefusedException unreadable) {
      return true;
    }
  }
}
