package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.platform.disk.DiskFullException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a follower's store on a small tmpfs. Skipped where the user may not mount one. */
class DiskFullTest extends ServingFixture {
  private static final int VOLUME_BYTES = 128 << 20;
  private static final int KEY_COUNT = 5000;

  private Path volume;
  private boolean isMounted;

  @BeforeEach
  void mountVolume() throws Exception {
    volume = Files.createDirectory(directory.resolve("small"));
    isMounted =
        runCommand(
            "mount", "-t", "tmpfs", "-o", "size=" + VOLUME_BYTES, "tmpfs", volume.toString());
    assumeTrue(isMounted || "true".equals(System.getenv("CI")), "mounting a tmpfs needs root");
    assertThat(isMounted).as("a tmpfs is mounted").isTrue();
    callAll(KEY_COUNT, index -> "SET k" + index + " " + (index + "x").repeat(1000));
  }

  @AfterEach
  void unmountVolume() throws Exception {
    assertThat(!isMounted || runCommand("umount", volume.toString())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void applyingResumesOnceThereIsRoom(boolean isRestarted) throws IOException {
    try (TestReplica replica = new TestReplica(volume)) {
      Path filler = fillVolumeAndFailApply(replica);
      assertThatThrownBy(() -> replica.store.checkpoint("copy"))
          .isInstanceOf(DiskFullException.class);
      assertThat(replica.store.getFlushedIndex()).isEqualTo(LogIndex.ZERO);
      if (isRestarted) {
        replica.store.close();
        assertThatThrownBy(() -> reopenStore(replica)).isInstanceOf(DiskFullException.class);
      }

      Files.delete(filler);
      if (isRestarted) {
        reopenStore(replica);
      }
      TestReplica.waitUntil(() -> tryCatchUp(replica));
      TestConnection connection = replica.startServing().connect();
      assertThat(connection.call("DBSIZE")).isEqualTo(Integer.toString(KEY_COUNT));
      for (int index = 0; index < KEY_COUNT; index += 10) {
        assertThat(connection.call("GET k" + index)).isEqualTo((index + "x").repeat(1000));
      }
      replica.store.checkpoint("copy");
      assertThat(replica.store.getFlushedIndex().value()).isEqualTo(leader.getLog().size());
    }
  }

  /** The scrubber and the source of a snapshot repeat a checkpoint that has failed. */
  @Test
  void repeatedCheckpointsDoNotKeepTheStoreFromResuming() throws IOException {
    try (TestReplica replica = new TestReplica(volume)) {
      Path filler = fillVolumeAndFailApply(replica);
      assertThat(tryCheckpoint(replica)).isFalse();
      Files.delete(filler);

      TestReplica.waitUntil(() -> tryCheckpoint(replica));

      TestReplica.waitUntil(() -> tryCatchUp(replica));
    }
  }

  private static boolean tryCheckpoint(TestReplica replica) {
    Throwable failure = catchThrowable(() -> replica.store.checkpoint("copy"));
    assertThat(failure == null || failure instanceof DiskFullException).as("%s", failure).isTrue();
    return failure == null;
  }

  private boolean tryCatchUp(TestReplica replica) {
    Throwable failure = replica.catchUpWith(leader).failures.poll();
    assertThat(failure == null || failure instanceof DiskFullException).as("%s", failure).isTrue();
    return failure == null;
  }

  private static void reopenStore(TestReplica replica) throws IOException {
    replica.store =
        replica.service.getStoreFactory().open(replica.disk, TestReplica.STORE_DIRECTORY);
  }

  private static boolean runCommand(String... command) throws Exception {
    return new ProcessBuilder(command).start().waitFor() == 0;
  }

  /** Returns the file that fills the volume. */
  private Path fillVolumeAndFailApply(TestReplica replica) {
    Path filler = volume.resolve("filler");
    assertThatThrownBy(() -> Files.write(filler, new byte[VOLUME_BYTES]))
        .hasMessageContaining("No space left");
    replica.catchUpWith(leader);
    assertThat(replica.failures.poll()).isInstanceOf(DiskFullException.class);
    return filler;
  }
}
