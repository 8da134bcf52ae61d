package io.rejoindb.simulation.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFile;
import io.rejoindb.simulation.disk.Device;
import io.rejoindb.simulation.disk.SimulatedCrash;
import io.rejoindb.simulation.disk.SimulatedDisk;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.storage.log.Log;
import io.rejoindb.storage.log.LogOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogCrashTest {
  private static final String DIRECTORY = "log";
  private static final LogOptions OPTIONS = new LogOptions(512, 8192, 16384, 8192);
  private static final int TRIAL_COUNT = 200;

  private final SeededRandom random = new SeededRandom(1);
  private long acknowledgedCount;

  @Test
  void segmentRecycledAfterInterruptedPreallocationSurvivesPowerLoss() throws IOException {
    Device device = new Device();
    SimulatedDisk disk = mountDevice(device);
    try (Log log = Log.create(disk, DIRECTORY, OPTIONS, 1, LogPosition.ZERO)) {
      disk.syncDirectory(Disk.ROOT);
      disk.crashAfter(3); // File creation, directory sync and zero fill precede the file sync.
      assertThatThrownBy(log::prepareSegment).isInstanceOf(SimulatedCrash.class);
    }
    disk.cancelFaults();
    try (Log log = Log.open(disk, DIRECTORY, OPTIONS, 2)) {
      log.prepareSegment();
      disk.crashAfter(1); // The first batch is written, but not synced.
      assertThatThrownBy(() -> log.restartAt(LogPosition.ZERO)).isInstanceOf(SimulatedCrash.class);
    }

    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      Device copy = device.copy();
      copy.losePower(random);
      try (Log log = Log.open(mountDevice(copy), DIRECTORY, OPTIONS, 3)) {
        assertThat(log.getRange().base()).isEqualTo(LogPosition.ZERO);
      }
    }
  }

  @Test
  void tailThatIsLostAfterAPowerLossIsRestoredOrReported() throws IOException {
    int restoredCount = 0;
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      Device device = new Device();
      SimulatedDisk disk = mountDevice(device);
      Log log = Log.create(disk, DIRECTORY, OPTIONS, 1, LogPosition.ZERO);
      disk.syncDirectory(Disk.ROOT);
      disk.crashAfter(random.nextInt(4, 40));
      assertThatThrownBy(() -> appendUntilCrash(log)).isInstanceOf(SimulatedCrash.class);
      device.losePower(random);
      disk = mountDevice(device);
      zeroSegmentTail(disk);

      try (Log reopened = Log.open(disk, DIRECTORY, OPTIONS, 2)) {
        assertThat(reopened.getRange().lastIndex().value())
            .as("trial %d", trial)
            .isGreaterThanOrEqualTo(acknowledgedCount);
        restoredCount++;
      } catch (CorruptDataException _) {
        // The member rejoins like an empty one.
      }
    }
    assertThat(restoredCount).isBetween(1, TRIAL_COUNT - 1);
  }

  private void appendUntilCrash(Log log) throws IOException {
    for (acknowledgedCount = 0; ; acknowledgedCount++) {
      LogPosition position = new LogPosition(new Term(1), new LogIndex(acknowledgedCount + 1));
      log.append(List.of(new DataEntry(position, new byte[(int) random.drawLogUniform(8, 6000)])));
    }
  }

  private void zeroSegmentTail(SimulatedDisk disk) throws IOException {
    String name = disk.list(DIRECTORY).stream().filter(n -> n.endsWith(".log")).toList().getLast();
    try (DiskFile file = disk.open(Disk.join(DIRECTORY, name), Disk.OpenMode.WRITE)) {
      int offset = random.nextInt((int) file.size() + 1);
      file.write(ByteBuffer.allocate((int) file.size() - offset), offset);
    }
  }

  private SimulatedDisk mountDevice(Device device) {
    return new SimulatedDisk(device, random, () -> {});
  }
}
