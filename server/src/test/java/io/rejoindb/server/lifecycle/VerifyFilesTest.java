package io.rejoindb.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import io.rejoindb.admin.Poller;
import io.rejoindb.admin.operation.StateVerifier;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.server.node.LifecycleEvent;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code verify} on a leader whose files are damaged beneath its caches. */
class VerifyFilesTest {
  private static final int DAMAGE_OFFSET = 10;
  private static final String TABLE_GLOB = "*.sst";

  /** Fewer passes than can start in 3 s. A time limit would depend on the machine's load. */
  private static final int MAX_PASS_COUNT = 2;

  @TempDir Path directory;
  private InProcessCluster cluster;
  private String leader;

  private void cacheAllRecords(int witnessCount, String scrubInterval) throws Exception {
    cluster =
        new InProcessCluster(
            directory,
            new ClusterLayout("t", 1, 3, witnessCount),
            Map.of("leaders.balance", false, "records.scrub_interval", scrubInterval));
    cluster.initialize();
    cluster.execute("SET order shipped");
    cluster.execute("SET invoice paid");
    for (String name : new String[] {"t-0-0", "t-0-1", "t-0-2"}) {
      cluster.getRun(name).stop(); // Flushes its store.
    }
    List.of("t-0-0", "t-0-1", "t-0-2").forEach(cluster::start);
    leader = cluster.awaitGroup(GroupStatus::healthy).leader().value();
    assertThat(cluster.execute("GET order")).isEqualTo("shipped");
    assertVerdict(StateVerifier.Verdict.IDENTICAL);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.abortAll();
  }

  @ParameterizedTest
  @CsvSource({"store, *.sst", "store, MANIFEST-*", "store, CURRENT", "log, *.log"})
  void findsTheDamageAndTheMemberIsRebuilt(String parent, String glob) throws Exception {
    cacheAllRecords(0, "24h");
    damageFirstFile(leader, parent, glob);

    assertVerdict(StateVerifier.Verdict.INCOMPLETE);

    cluster.getRun(leader).awaitEvent(LifecycleEvent.VOLUME_CORRUPT);
    cluster.awaitGroup(GroupStatus::healthy);
    assertThat(cluster.execute("GET order")).isEqualTo("shipped");
  }

  /** The rebuilt member applies the marker again, and has intact files by the next poll. */
  @Test
  void reportsAMemberThatIsRebuiltBetweenTwoPolls() throws Exception {
    cacheAllRecords(0, "1s");
    AtomicBoolean isDamaged = new AtomicBoolean();
    Poller poller =
        new Poller(
            Duration.ofMinutes(2),
            awaited -> {
              if (!isDamaged.getAndSet(true)) {
                assertThatNoException().isThrownBy(this::damageLeaderAndAwaitRebuild);
              }
            });
    Thread.sleep(Duration.ofSeconds(1)); // The poller reports progress from then on.

    StateVerifier.GroupDigests digests =
        new StateVerifier(cluster.getAdmin(), () -> poller).verifyGroup(InProcessCluster.GROUP);

    assertThat(isDamaged).isTrue();
    assertThat(digests.verdict()).isEqualTo(StateVerifier.Verdict.INCOMPLETE);
  }

  private void damageLeaderAndAwaitRebuild() throws Exception {
    damageFirstFile(leader, "store", "CURRENT");
    cluster.getRun(leader).awaitEvent(LifecycleEvent.VOLUME_CORRUPT);
    cluster.awaitGroup(GroupStatus::healthy);
  }

  @Test
  void repairsAnIdentityCopy() throws Exception {
    cacheAllRecords(0, "24h");
    Path volume = cluster.getVolume(leader);
    invertByte(volume.resolve("identity-a"));

    assertVerdict(StateVerifier.Verdict.IDENTICAL);

    assertThat(volume.resolve("identity-a")).hasSameBinaryContentAs(volume.resolve("identity-b"));
  }

  @Test
  void reportsAndRepairsTheDamagedLogOfAWitness() throws Exception {
    cacheAllRecords(1, "24h");
    damageFirstFile("t-witness-0", "log", "*.log");

    assertVerdict(StateVerifier.Verdict.INCOMPLETE);
    assertVerdict(StateVerifier.Verdict.IDENTICAL);
  }

  @ParameterizedTest
  @CsvSource({"store, *.sst", "store, CURRENT", "log, *.log"})
  void findsDamageWithoutVerify(String parent, String glob) throws Exception {
    cacheAllRecords(0, "1s");

    damageFirstFile(leader, parent, glob);

    try (WatchService watcher = directory.getFileSystem().newWatchService()) {
      cluster.getVolume(leader).register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
      assertThat(countPassesUntilCorruption(watcher)).isLessThanOrEqualTo(MAX_PASS_COUNT);
      cluster.awaitGroup(GroupStatus::healthy);
      await("a pass that the watcher detects")
          .atMost(InProcessCluster.TIMEOUT)
          .until(() -> countNewPasses(watcher) > 0);
    }
    assertThat(cluster.execute("GET order")).isEqualTo("shipped");
  }

  /**
   * A pass fails on {@code CURRENT} before it creates a checkpoint directory, but after it has
   * repaired the identity. So this test counts passes by their repairs.
   */
  @Test
  void reportsADamagedCurrentFileWithinThePassLimit() throws Exception {
    cacheAllRecords(0, "1s");
    Path identityCopy = cluster.getVolume(leader).resolve("identity-a");
    Path intactCopy = identityCopy.resolveSibling("identity-b");

    damageFirstFile(leader, "store", "CURRENT");

    for (int passCount = 0; passCount <= MAX_PASS_COUNT && !isCorruptionReported(); passCount++) {
      invertByte(identityCopy);
      await()
          .atMost(InProcessCluster.TIMEOUT)
          .until(() -> isCorruptionReported() || Files.mismatch(identityCopy, intactCopy) < 0);
    }
    assertThat(isCorruptionReported()).isTrue();
  }

  private boolean isCorruptionReported() {
    return cluster.getRun(leader).logLines().stream()
        .anyMatch(line -> line.contains("event=" + LifecycleEvent.VOLUME_CORRUPT));
  }

  private long countPassesUntilCorruption(WatchService watcher) {
    AtomicLong passCount = new AtomicLong();
    await()
        .atMost(InProcessCluster.TIMEOUT)
        .until(() -> {
          long newPassCount = countNewPasses(watcher);
          boolean isReported = isCorruptionReported();
          passCount.addAndGet(isReported ? 0 : newPassCount);
          return isReported;
        });
    return passCount.get();
  }

  /** Each pass of the scrubber creates one checkpoint directory, unless CURRENT is damaged. */
  private static long countNewPasses(WatchService watcher) {
    WatchKey key = watcher.poll();
    if (key == null) {
      return 0;
    }
    List<WatchEvent<?>> events = key.pollEvents();
    key.reset();
    return events.stream()
        .filter(event -> String.valueOf(event.context()).matches("export-\\d+"))
        .count();
  }

  private void damageFirstFile(String member, String parent, String glob) throws IOException {
    if (glob.equals(TABLE_GLOB)) {
      compactTables(member);
    }
    invertByte(listFiles(member, parent, glob).getFirst());
  }

  /**
   * Leaves one cached table, so that the next flush starts no compaction. That would replace a
   * damaged table by an intact one, from the block cache. Each verification flushes once.
   */
  private void compactTables(String member) {
    await()
        .atMost(InProcessCluster.TIMEOUT)
        .until(() -> {
          boolean isCompacted = listFiles(member, "store", TABLE_GLOB).size() == 1;
          if (!isCompacted) {
            assertVerdict(StateVerifier.Verdict.IDENTICAL);
          }
          return isCompacted;
        });
    // Only the first read of a key loads the table's block into the cache.
    assertThat(cluster.execute("GET invoice")).isEqualTo("paid");
  }

  private List<Path> listFiles(String member, String parent, String glob) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(cluster.getVolume(member).resolve("data-1/" + parent), glob)) {
      return StreamSupport.stream(files.spliterator(), false).sorted().toList();
    }
  }

  private void assertVerdict(StateVerifier.Verdict expected) {
    StateVerifier.GroupDigests digests =
        new StateVerifier(cluster.getAdmin(), InProcessCluster::createPoller)
            .verifyGroup(InProcessCluster.GROUP);
    assertThat(digests.verdict()).as("the verdict of %s", digests).isEqualTo(expected);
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
