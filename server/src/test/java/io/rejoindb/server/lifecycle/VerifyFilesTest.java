package io.rejoindb.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rejoindb.admin.operation.StateVerifier;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.server.node.LifecycleEvent;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code verify} on a leader whose files are damaged beneath its caches. */
class VerifyFilesTest {
  private static final int DAMAGE_OFFSET = 10;

  @TempDir Path directory;
  private InProcessCluster cluster;
  private String leader;

  @BeforeEach
  void cacheAllRecords() throws Exception {
    cluster =
        new InProcessCluster(
            directory, new ClusterLayout("t", 1, 3, 0), Map.of("leaders.balance", false));
    cluster.initialize();
    cluster.execute("SET order shipped");
    for (String name : new String[] {"t-0-0", "t-0-1", "t-0-2"}) {
      cluster.getRun(name).stop(); // Flushes its store.
    }
    cluster.startAll();
    leader = cluster.awaitGroup(GroupStatus::healthy).leader().value();
    assertThat(cluster.execute("GET order")).isEqualTo("shipped");
    assertThat(verifyGroup()).isEqualTo(StateVerifier.Verdict.IDENTICAL);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.abortAll();
  }

  @ParameterizedTest
  @CsvSource({"store, *.sst", "store, MANIFEST-*", "store, CURRENT", "log, *.log"})
  void findsTheDamageAndTheMemberIsRebuilt(String parent, String glob) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(cluster.getVolume(leader).resolve("data-1/" + parent), glob)) {
      invertByte(
          StreamSupport.stream(files.spliterator(), false)
              .min(Comparator.naturalOrder())
              .orElseThrow());
    }

    assertThat(verifyGroup()).isEqualTo(StateVerifier.Verdict.INCOMPLETE);

    cluster.getRun(leader).awaitEvent(LifecycleEvent.VOLUME_CORRUPT);
    cluster.awaitGroup(GroupStatus::healthy);
    assertThat(cluster.execute("GET order")).isEqualTo("shipped");
  }

  @Test
  void repairsAnIdentityCopy() throws IOException {
    Path volume = cluster.getVolume(leader);
    invertByte(volume.resolve("identity-a"));

    assertThat(verifyGroup()).isEqualTo(StateVerifier.Verdict.IDENTICAL);

    assertThat(volume.resolve("identity-a")).hasSameBinaryContentAs(volume.resolve("identity-b"));
  }

  /** A compaction may read a table file at any time, but an open store never reads CURRENT. */
  @Test
  @ExpectedToFail(
      value = "Only verify reads idle files",
      withExceptions = ConditionTimeoutException.class)
  void findsDamageWithoutVerify() throws IOException {
    invertByte(cluster.getVolume(leader).resolve("data-1/store/CURRENT"));

    await()
        .atMost(Duration.ofSeconds(3))
        .untilAsserted(() ->
            assertThat(List.copyOf(cluster.getRun(leader).logLines()))
                .anyMatch(line -> line.contains("event=" + LifecycleEvent.VOLUME_CORRUPT)));
  }

  private StateVerifier.Verdict verifyGroup() {
    return new StateVerifier(cluster.getAdmin(), InProcessCluster::createPoller)
        .verifyGroup(InProcessCluster.GROUP)
        .verdict();
  }

  private static void invertByte(Path path) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rwd")) {
      file.seek(DAMAGE_OFFSET);
      int original = file.read();
      file.seek(DAMAGE_OFFSET);
      file.write(~original);
    }
  }
}
