package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static io.rejoindb.acceptance.faults.GroupAssertions.moveLeaderTo;
import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.testbed.cluster.Treatment;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flipped bits on one volume, found at a restart or at run time, under checked load. */
@Execution(ExecutionMode.CONCURRENT)
class CorruptionTest {

  private static final BulkRecords SMALL_RECORDS = new BulkRecords(500, 4 << 10);

  /** Large enough for RocksDB's blob files. */
  private static final BulkRecords LARGE_RECORDS = new BulkRecords(16, 256 << 10);

  /** The last eight bytes of a complete RocksDB table, read as a big-endian number. */
  private static final long TABLE_MAGIC_NUMBER = Long.reverseBytes(0x88e241b785f4cff7L);

  /** Makes the leader read the damaged data. */
  private interface DamagedRead {
    void run() throws Exception;
  }

  @RegisterExtension final Clusters clusters = new Clusters();

  private LocalCluster cluster;
  private RejoinClient client;
  private BackgroundLoad load;
  private List<MemberName> members;
  private MemberName target;
  private Path volume;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = clusters.startWithStableLeaders(1, 1);
    client = clusters.connect(cluster);
    SMALL_RECORDS.writeAll(client);
    LARGE_RECORDS.writeAll(client);
    load = clusters.startLoad(cluster);
    members = listLeaderFirst(cluster);
    target = members.getFirst();
    volume = cluster.getProcess(target).getVolume();
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity-a", "identity-b"})
  void damagedIdentityCopyIsRepairedFromTheOther(String fileName) throws Exception {
    cluster.kill(List.of(target));
    flipBit(volume.resolve(fileName), 40);

    ServerProcess process = cluster.start(target);
    process.waitForEvent("PROVEN", TIMEOUT);

    assertThat(process.readLog()).contains("Repairing [" + fileName + "]");
    assertThat(process.findTreatment()).contains(Treatment.ADMITTED);
    assertRepaired();
  }

  @Test
  void logDamageIsFoundAtRestart() throws Exception {
    // A restart skips the flushed segments, so the value goes into a memtable that is nearly empty.
    restartTargetAsLeader();
    BulkRecords unflushedRecords = new BulkRecords(1, 192 << 10);
    unflushedRecords.writeAll(client);
    load.waitForWrites();
    cluster.kill(List.of(target));
    corruptValue(".log", unflushedRecords.createValue(0));

    assertRebuilds(cluster.start(target));
  }

  @Test
  void manifestDamageIsFoundAtRestart() throws Exception {
    cluster.getProcess(target).stop();
    for (Path file : Directories.listTree(volume)) {
      if (file.getFileName().toString().startsWith("MANIFEST-")) {
        flipBit(file, Files.size(file) / 2);
      }
    }

    assertRebuilds(cluster.start(target));
  }

  @Test
  void leaderSendsNoDamagedLogEntryToALearner() throws Exception {
    ServerProcess leader = restartTargetAsLeader();
    corruptValue(".log", SMALL_RECORDS.createValue(0));

    List<ServerProcess> learners = new ArrayList<>();
    assertLeaderFindsDamage(
        leader,
        () -> {
          learners.add(restartOnEmptyVolume(members.getLast()));
          learners.getLast().waitForEvent("PROVEN", TIMEOUT);
        });

    assertRebuilds(leader);
    assertThat(learners).noneMatch(learner -> learner.hasLoggedEvent("VOLUME_CORRUPT"));
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", ".blob"})
  void leaderServesNoValueFromADamagedDataFile(String suffix) throws Exception {
    ServerProcess leader = restartTargetAsLeader();
    BulkRecords records = suffix.equals(".sst") ? SMALL_RECORDS : LARGE_RECORDS;
    corruptValue(suffix, records.createValue(7));

    assertLeaderFindsDamage(leader, () -> records.assertIntact(client));

    assertRebuilds(leader);
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", ".blob"})
  void damagedSnapshotIsNotPassedToALearner(String suffix) throws Exception {
    // Overwrites push the first entries out of the 32 MiB of log that are kept after a flush.
    for (int round = 0; round < 40; round++) {
      new BulkRecords(2, 1 << 20).writeAll(client);
    }
    ServerProcess source = restartTargetAsLeader();
    moveLeaderTo(cluster, members.get(1));
    corruptValue(suffix, (suffix.equals(".sst") ? SMALL_RECORDS : LARGE_RECORDS).createValue(7));

    // The leader draws the source from its followers.
    while (!source.hasLoggedEvent("VOLUME_CORRUPT")) {
      ServerProcess learner = restartOnEmptyVolume(members.getLast());
      learner.waitForEvent("PROVEN", TIMEOUT, "VOLUME_CORRUPT");
      assertThat(learner.readLog())
          .contains("event=SNAPSHOT_INSTALLED")
          .doesNotContain(" bytes from " + target);
    }

    assertRebuilds(source);
  }

  @Test
  void verifyFindsDamageThatAFollowerNeverReads() throws Exception {
    ServerProcess follower = restartTargetAsLeader();
    moveLeaderTo(cluster, members.get(1));
    corruptValue(".sst", SMALL_RECORDS.createValue(7));

    Cli.run("verify", "--config", cluster.getConfig().getFile());

    assertRebuilds(follower);
  }

  /** The restart flushes the store, and empties the caches. */
  private ServerProcess restartTargetAsLeader() throws Exception {
    cluster.getProcess(target).stop();
    ServerProcess process = cluster.start(target);
    process.waitForEvent("PROVEN", TIMEOUT);
    moveLeaderTo(cluster, target);
    return process;
  }

  /**
   * Asserts that the target's {@code process} finds the damage if it leads during {@code read}. It
   * repeats {@code read} only after the target has lost its leadership without finding it.
   */
  private void assertLeaderFindsDamage(ServerProcess process, DamagedRead read) throws Exception {
    do {
      moveLeaderTo(cluster, target);
      Term term = cluster.getAdmin().getGroupStatus(GROUP).term();
      read.run();
      GroupStatus status = cluster.getAdmin().getGroupStatus(GROUP);
      if (target.equals(status.leader()) && status.term().equals(term)) {
        assertThat(process.readLog())
            .as("the log of %s, which led throughout term %s", target, term)
            .contains("event=VOLUME_CORRUPT");
      }
    } while (!process.hasLoggedEvent("VOLUME_CORRUPT"));
  }

  private ServerProcess restartOnEmptyVolume(MemberName member) throws Exception {
    cluster.kill(List.of(member));
    cluster.getVolumes().attachVolume(member, cluster.getVolumes().createEmptyVolume(member));
    return cluster.start(member);
  }

  /**
   * Asserts that {@code process} finds the damage, keeps the evidence and rejoins without exiting.
   */
  private void assertRebuilds(ServerProcess process) throws Exception {
    process.waitForEvent("VOLUME_CORRUPT", TIMEOUT);
    Conditions.waitUntil(
        "a promotion after the corruption",
        () -> {
          String log = process.readLog();
          return log.lastIndexOf("event=PROVEN") > log.indexOf("event=VOLUME_CORRUPT");
        });
    assertThat(process.readLog()).containsOnlyOnce("event=VOLUME_CORRUPT");
    assertThat(volume.resolve("set-aside-1")).isNotEmptyDirectory();
    assertRepaired();
  }

  private void assertRepaired() throws Exception {
    cluster.waitUntilHealthy();
    moveLeaderTo(cluster, target);
    SMALL_RECORDS.assertIntact(client);
    LARGE_RECORDS.assertIntact(client);
    load.verify();
    Cli.assertSucceeds(
        "verify", "--config", cluster.getConfig().getFile(), "--request-timeout", "30s");
    cluster.getProcess(target).stop();
    Cli.assertSucceeds("inspect", "--volume", volume);
  }

  /** Flips one bit of {@code value} in each of the target's files that ends with {@code suffix}. */
  private void corruptValue(String suffix, byte[] value) throws Exception {
    String prefix = new String(value, 0, 16, StandardCharsets.ISO_8859_1);
    ServerProcess process = cluster.getProcess(target);
    int fileCount = 0;
    pauseBetweenCompactions(process);
    for (Path file : Directories.listTree(volume)) {
      int offset =
          file.toString().endsWith(suffix)
              ? Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(prefix)
              : -1;
      if (offset >= 0) {
        flipBit(file, offset);
        fileCount++;
      }
    }
    process.resume();
    assertThat(fileCount).as("%s files that hold the value", suffix).isPositive();
  }

  /** A compaction that has already read a value would replace the damaged file by an intact one. */
  private void pauseBetweenCompactions(ServerProcess process) throws Exception {
    Poller poller = new Poller(TIMEOUT, _ -> {});
    process.pause();
    // A process that was killed during a flush leaves a table that stays incomplete.
    while (process.isAlive() && hasIncompleteTable()) {
      process.resume();
      poller.waitFor("the end of a flush or compaction of " + process);
      process.pause();
    }
  }

  private boolean hasIncompleteTable() throws IOException {
    for (Path file : Directories.listTree(volume)) {
      if (file.toString().endsWith(".sst") && !endsWithMagicNumber(file)) {
        return true;
      }
    }
    return false;
  }

  private static boolean endsWithMagicNumber(Path table) throws IOException {
    ByteBuffer contents = ByteBuffer.wrap(Files.readAllBytes(table));
    return contents.limit() >= Long.BYTES
        && contents.getLong(contents.limit() - Long.BYTES) == TABLE_MAGIC_NUMBER;
  }

  private static void flipBit(Path file, long offset) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.seek(offset);
      int original = content.read();
      content.seek(offset);
      content.write(original ^ 1);
    }
  }
}
