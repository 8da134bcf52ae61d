package io.rejoindb.simulation.host;

import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.simulation.disk.Device;
import io.rejoindb.simulation.disk.SimulatedCrash;
import io.rejoindb.simulation.disk.SimulatedDisk;
import io.rejoindb.simulation.disk.SimulatedSyncFailure;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.log.LogOptions;
import java.io.IOException;

/** A device whose every mount ends in a fault, after a random number of disk operations. */
final class CrashingDevice {
  static final StorageOptions OPTIONS =
      new StorageOptions(new LogOptions(512, 2048, 4096, 1024), 2048, 2048, 8192, 4096, 64);

  /** Uses a mounted disk until a fault ends it. */
  interface Workload {
    void run(SimulatedDisk disk) throws IOException;
  }

  final Device device = new Device();
  private final SeededRandom random;

  CrashingDevice(SeededRandom random) {
    this.random = random;
  }

  SimulatedDisk mount() {
    return new SimulatedDisk(device, random, () -> {});
  }

  /** Runs {@code workload} into a crash or failed sync, and then usually cuts the power. */
  void runUntilFault(Workload workload) throws IOException {
    SimulatedDisk disk = mount();
    disk.crashAfter((int) random.drawLogUniform(1, 400));
    try {
      workload.run(disk);
    } catch (SimulatedCrash | SimulatedSyncFailure expected) {
      device.setFull(false);
      if (random.drawChance(0.7)) {
        device.losePower(random);
      }
    }
  }

  /** Runs {@code action}, sometimes on a full disk first, and sometimes into a failed sync. */
  void runWithFaults(SimulatedDisk disk, DiskAction action) throws IOException {
    if (random.drawChance(0.01)) {
      disk.failNextSync();
    }
    device.setFull(random.drawChance(0.1));
    try {
      action.run();
    } catch (DiskFullException full) {
      device.setFull(false);
      action.run();
    }
    device.setFull(false);
  }
}
