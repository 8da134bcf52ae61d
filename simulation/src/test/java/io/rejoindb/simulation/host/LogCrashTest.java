package io.rejoindb.simulation.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.simulation.disk.Device;
import io.rejoindb.simulation.disk.SimulatedCrash;
import io.rejoindb.simulation.disk.SimulatedDisk;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.storage.log.Log;
import io.rejoindb.storage.log.LogOptions;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class LogCrashTest {
  private static final String DIRECTORY = "log";
  private static final LogOptions OPTIONS = new LogOptions(512, 8192, 16384, 8192);
  private static final int TRIAL_COUNT = 200;

  private final SeededRandom random = new SeededRandom(1);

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

  private SimulatedDisk mountDevice(Device device) {
    return new SimulatedDisk(device, random, () -> {});
  }
}
