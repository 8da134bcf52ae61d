package io.rejoindb.storage;

import static io.rejoindb.storage.Fixtures.BLOCK;
import static io.rejoindb.storage.Fixtures.CLUSTER;
import static io.rejoindb.storage.Fixtures.SMALL;
import static io.rejoindb.storage.Fixtures.createOwner;
import static io.rejoindb.storage.Fixtures.flipBit;
import static io.rejoindb.storage.Fixtures.listSorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.identity.VolumeRefusedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessVolumeTest {
  private static final VolumeOwner OWNER =
      new VolumeOwner(CLUSTER, null, new MemberName("orders-witness-0"));
  private static final List<GroupId> GROUPS =
      IntStream.range(0, 50).mapToObj(GroupId::new).toList();

  private final RandomGenerator random = new Random(1);
  @TempDir Path directory;

  @Test
  void idleAndBusyGroupsSurviveCompactionAndRestarts() throws IOException {
    try (LocalDisk disk = LocalDisk.lock(directory)) {
      GroupId busy = GROUPS.get(3);
      for (int start = 1; start <= 5; start++) {
        try (WitnessVolume volume = WitnessVolume.open(disk, OWNER, GROUPS, SMALL, random)) {
          assertThat(volume.getState(GROUPS.getLast()).generations()).hasSize(start);
          assertThat(volume.getState(busy).term().value()).isEqualTo(23L * (start - 1));
          for (int i = 0; i < 23; i++) {
            DurableState state = volume.getState(busy);
            volume.saveStates(Map.of(busy, state.withVote(state.term().next(), null)));
          }
        }
      }
      assertThat(disk.list("data-1/log")).hasSizeLessThanOrEqualTo(3);
    }
  }

  @Test
  void aCorruptVolumeStartsEmpty() throws IOException {
    try (LocalDisk disk = LocalDisk.lock(directory)) {
      for (int start = 0; start < 2; start++) {
        WitnessVolume.open(disk, OWNER, GROUPS, SMALL, random).close();
      }
      flipBit(listSorted(directory.resolve("data-1/log")).getFirst(), BLOCK + 50);
      try (WitnessVolume volume = WitnessVolume.open(disk, OWNER, GROUPS, SMALL, random)) {
        assertThat(volume.getCorruptionFoundAtOpen()).isNotNull();
        assertThat(volume.getState(GROUPS.getFirst()).generations()).hasSize(1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void verificationRepairsADamagedLog(boolean isLastBatch) throws IOException {
    List<GroupId> groups = GROUPS.subList(0, 1);
    try (LocalDisk disk = LocalDisk.lock(directory)) {
      WitnessVolume.open(disk, OWNER, groups, SMALL, random).close();
      try (WitnessVolume volume = WitnessVolume.open(disk, OWNER, groups, SMALL, random)) {
        assertThat(volume.verifyAndRepairFiles()).isTrue();
        flipBit(
            listSorted(directory.resolve("data-1/log")).getFirst(),
            (isLastBatch ? 2 : 1) * BLOCK + 50);

        assertThat(volume.verifyAndRepairFiles()).isFalse();
        assertThat(volume.verifyAndRepairFiles()).isTrue();
      }
      try (WitnessVolume volume = WitnessVolume.open(disk, OWNER, groups, SMALL, random)) {
        assertThat(volume.getState(groups.getFirst()).generations()).hasSize(3);
      }
    }
  }

  @Test
  void aReplicasVolumeIsRefused() throws IOException {
    try (TestVolume replica = new TestVolume(directory, createOwner(0, 0))) {
      assertThatThrownBy(() -> WitnessVolume.open(replica.disk, OWNER, GROUPS, SMALL, random))
          .isInstanceOf(VolumeRefusedException.class)
          .hasMessageContaining("orders-0-0");
    }
  }
}
