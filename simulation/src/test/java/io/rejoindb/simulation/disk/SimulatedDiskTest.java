package io.rejoindb.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFile;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.simulation.kernel.SeededRandom;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
  private static final int TRIAL_COUNT = 200;

  private final SeededRandom random = new SeededRandom(1);
  private final Device device = new Device();
  private final SimulatedDisk disk = mount(device);

  @Test
  void syncedFileSurvivesPowerLoss() throws IOException {
    writeSector("file", 0, 1, true);
    disk.syncDirectory(Disk.ROOT);

    assertThat(device.losePower(random)).isFalse();
    assertThat(disk.readAllBytes("file")).isEqualTo(createSector(1));
  }

  @Test
  void unsyncedSectorEndsOldNewOrDamaged() throws IOException {
    writeSector("file", 0, 1, true);
    writeSector("file", 1, 1, true);
    disk.syncDirectory(Disk.ROOT);
    writeSector("file", 1, 2, false);

    Set<String> outcomes = new HashSet<>();
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      byte[] bytes = mountAfterPowerLoss().readAllBytes("file");
      byte[] second = Arrays.copyOfRange(bytes, FileInode.SECTOR_SIZE, bytes.length);
      assertThat(bytes).startsWith(createSector(1));
      outcomes.add(
          Arrays.equals(second, createSector(1))
              ? "old"
              : Arrays.equals(second, createSector(2)) ? "new" : "damaged");
    }

    assertThat(outcomes).containsExactlyInAnyOrder("old", "new", "damaged");
  }

  @Test
  void unsyncedRenameIsKeptOrLostWhole() throws IOException {
    writeSector("before", 0, 1, true);
    disk.syncDirectory(Disk.ROOT);
    disk.rename("before", "after");

    Set<List<String>> outcomes = new HashSet<>();
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      outcomes.add(mountAfterPowerLoss().list(Disk.ROOT));
    }

    assertThat(outcomes).containsExactlyInAnyOrder(List.of("before"), List.of("after"));
  }

  @Test
  void copyDoesNotSeeLaterWrites() throws IOException {
    writeSector("file", 0, 1, true);
    Device copy = device.copy();
    writeSector("file", 0, 2, true);

    assertThat(mount(copy).readAllBytes("file")).isEqualTo(createSector(1));
  }

  @Test
  void fullDeviceAllowsOnlyOverwrites() throws IOException {
    writeSector("file", 0, 1, true);
    device.setFull(true);

    writeSector("file", 0, 2, true);
    assertThatThrownBy(() -> writeSector("file", 1, 2, true)).isInstanceOf(DiskFullException.class);
    assertThatThrownBy(() -> disk.createDirectory("new")).isInstanceOf(DiskFullException.class);
  }

  @Test
  void crashedProcessChangesNothingMore() throws IOException {
    disk.crashAfter(1);
    disk.createDirectory("first");

    assertThatThrownBy(() -> disk.createDirectory("second")).isInstanceOf(SimulatedCrash.class);
    assertThatThrownBy(() -> disk.delete("first")).isInstanceOf(SimulatedCrash.class);
    assertThat(mount(device).list(Disk.ROOT)).containsExactly("first");
  }

  private SimulatedDisk mount(Device mounted) {
    return new SimulatedDisk(mounted, random, () -> {});
  }

  private SimulatedDisk mountAfterPowerLoss() {
    Device copy = device.copy();
    copy.losePower(random);
    return mount(copy);
  }

  private void writeSector(String path, int sectorIndex, int value, boolean synced)
      throws IOException {
    try (DiskFile file = disk.open(path, Disk.OpenMode.WRITE)) {
      file.write(ByteBuffer.wrap(createSector(value)), (long) sectorIndex * FileInode.SECTOR_SIZE);
      if (synced) {
        file.sync();
      }
    }
  }

  private static byte[] createSector(int value) {
    byte[] sector = new byte[FileInode.SECTOR_SIZE];
    Arrays.fill(sector, (byte) value);
    return sector;
  }
}
