package io.rejoindb.storage;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.Lineage;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.storage.identity.Identity;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.identity.VolumeRefusedException;
import io.rejoindb.storage.log.LogRange;
import io.rejoindb.storage.log.LogReader;
import java.io.IOException;
import java.util.List;

/**
 * The identity and the log positions of a data replica's volume, as a donor reports them. Every
 * process that opens the volume adds a generation, so equal values show that none has in between.
 */
public record OfferedLog(VolumeOwner owner, DurableState state, LogRange range) {
  /**
   * Reads the identity and the newest log segment, and modifies nothing. The caller holds the lock.
   *
   * @throws VolumeRefusedException if it is not a data replica's volume with data
   */
  public static OfferedLog read(Disk disk, StorageOptions options) throws IOException {
    Identity identity = DonorVolume.readIdentity(disk);
    return new OfferedLog(identity.owner(), identity.state(), openLog(disk, options).getRange());
  }

  /** Opens the log of a locked volume for reading, without verifying its store. */
  public static LogReader openLog(Disk disk, StorageOptions options) throws IOException {
    String directory = DonorVolume.readIdentity(disk).getDataDirectory();
    return LogReader.openReadOnly(
        disk, new DataDirectory(disk, directory).getLogPath(), options.log());
  }

  /** Returns the log for a donor's core, which needs no memberships and applies nothing. */
  public LogSummary toSummary() {
    return new LogSummary(
        range.base(),
        range.termStarts(),
        range.lastIndex(),
        range.base().index(),
        List.of(),
        Lineage.createUnknown(range.getLastPosition()),
        true);
  }
}
