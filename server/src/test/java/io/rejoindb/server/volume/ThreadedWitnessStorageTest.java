package io.rejoindb.server.volume;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.WitnessVolume;
import io.rejoindb.storage.identity.IdentityFiles;
import io.rejoindb.storage.identity.VolumeOwner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadedWitnessStorageTest {
  @Test
  void pendingSavesOfAllGroupsShareOneSync(@TempDir Path directory) throws Exception {
    VolumeOwner owner =
        new VolumeOwner(new ClusterId(new UUID(1, 1)), null, new MemberName("witness"));
    List<GroupId> groups = IntStream.range(0, 50).mapToObj(GroupId::new).toList();
    CountDownLatch saved = new CountDownLatch(groups.size());
    try (StorageHarness listener = new StorageHarness(directory, "listener")) {
      try (LocalDisk localDisk =
          LocalDisk.lock(Files.createDirectory(directory.resolve("witness")))) {
        FaultyDisk disk = new FaultyDisk(localDisk);
        WitnessVolume volume =
            WitnessVolume.open(disk, owner, groups, StorageOptions.DEFAULT, new Random());
        try (ThreadedWitnessStorage storage =
            new ThreadedWitnessStorage(volume, Runnable::run, listener)) {
          disk.syncGate = new CompletableFuture<>();
          for (GroupId group : groups) {
            DurableState state = DurableState.EMPTY.withVote(new Term(group.value()), null);
            storage.forGroup(group, Runnable::run).saveState(state, saved::countDown);
          }
          assertThat(saved.getCount()).isEqualTo(groups.size());
          disk.syncGate.complete(null);
          assertThat(saved.await(30, TimeUnit.SECONDS)).isTrue();
          assertThat(storage.getMetrics().getSyncCount()).isLessThanOrEqualTo(2);
        }
        assertThat(
                WitnessVolume.readStates(
                    disk, IdentityFiles.read(disk).getIdentity(), StorageOptions.DEFAULT))
            .hasSize(groups.size())
            .allSatisfy(
                (group, state) -> assertThat(state.term().value()).isEqualTo(group.value()));
      }
    }
  }
}
