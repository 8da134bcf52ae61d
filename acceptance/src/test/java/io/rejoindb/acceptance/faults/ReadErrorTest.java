package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.ReadFaults;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files whose reads fail with EIO, which the background checks find, under checked load. */
@Execution(ExecutionMode.CONCURRENT)
class ReadErrorTest {
  /** Large enough for RocksDB's blob files. */
  private static final BulkRecords RECORDS = new BulkRecords(4, 256 << 10);

  private static final String BLOB_PATTERN = ".*/data-1/store/.*\\.blob";
  private static final String FIRST_SEGMENT_PATTERN = ".*/data-1/log/0*1-.*\\.log";

  @RegisterExtension final Clusters clusters = new Clusters();

  private ReadFaults faults;
  private LocalCluster cluster;
  private List<MemberName> members;
  private BackgroundLoad load;

  @BeforeEach
  void startCluster() throws Exception {
    faults = new ReadFaults(clusters.createDirectory());
    Map<String, Object> settings = Map.of("records.scrub_interval", "1s");
    cluster =
        clusters.start(
            clusters.create(Clusters.createLayout(1, 1), 0, settings, faults.createLauncher()));
    RECORDS.writeAll(clusters.connect(cluster));
    verifyReplicas(); // Flushes the stores.
    members = listLeaderFirst(cluster);
    load = clusters.startLoad(cluster);
  }

  @ParameterizedTest
  @ValueSource(strings = {BLOB_PATTERN, FIRST_SEGMENT_PATTERN + "|.*/newest-segment"})
  void snapshotReplacesAnUnreadableFile(String pathPattern) throws Exception {
    ServerProcess process = cluster.getProcess(members.getFirst());

    failReads(process, pathPattern);

    process.waitForEvent("VOLUME_UNREADABLE", TIMEOUT);
    Conditions.waitUntil("an installed image", () -> process.readLog().contains("_INSTALLED "));
    assertNothingLost();
  }

  @Test
  void unreadableLogIsSetAsideAtAStartOnlyWhileEveryOtherMemberVotes() throws Exception {
    MemberName damagedName = members.getLast();
    MemberName otherName = members.get(1);
    ServerProcess stopped = cluster.getProcess(damagedName);
    stopped.stop();
    cluster.getProcess(otherName).stop();
    for (Path file : listFiles(stopped, ".*/data-1/log/.*\\.log")) {
      faults.failReads(file);
    }
    Path setAsideDirectory = stopped.getVolume().resolve("set-aside-1");

    ServerProcess refusing = cluster.start(damagedName);
    refusing.expectExit();
    assertThat(refusing.waitForExit(TIMEOUT)).isEqualTo(ServerProcess.EXIT_VOLUME_FAILED);
    assertThat(refusing.hasLoggedEvent("VOLUME_CORRUPT")).isFalse();

    cluster.start(otherName);
    cluster.waitUntil(GROUP, status -> status.isProvenVoter(otherName));
    cluster.start(damagedName);

    cluster.waitUntilHealthy();
    assertThat(setAsideDirectory.resolve("log")).isNotEmptyDirectory();
    RECORDS.assertIntact(clusters.connect(cluster));
    load.verify();
    verifyReplicas();
  }

  @Test
  void shortReadsAreNoCorruption() throws Exception {
    ServerProcess follower = cluster.getProcess(members.getLast());
    follower.pause();
    for (Path file : listFiles(follower, FIRST_SEGMENT_PATTERN)) {
      faults.shortenReads(file);
    }
    follower.resume();

    verifyReplicas();

    assertThat(follower.hasLoggedEvent("VOLUME_CORRUPT")).isFalse();
    assertNothingLost();
  }

  @Test
  void witnessRewritesAnUnreadableLog() throws Exception {
    ServerProcess witness = getWitness();

    failReads(witness, FIRST_SEGMENT_PATTERN);

    Conditions.waitUntil(
        "a repair or an exit",
        () -> witness.readLog().contains("Repairing the log") || !witness.isAlive());
    assertThat(witness.stop()).isZero();
    cluster.start(witness.getName());
    assertNothingLost();
  }

  @Test
  void temporaryErrorsOnAllReplicasCostNoData() throws Exception {
    List<ServerProcess> processes = members.stream().map(cluster::getProcess).toList();
    for (ServerProcess process : processes) {
      process.expectExit();
      process.pause();
    }
    for (ServerProcess process : processes) {
      failReads(process, BLOB_PATTERN);
    }

    Conditions.waitUntil(
        "an exit", () -> processes.stream().anyMatch(process -> !process.isAlive()));
    cluster.kill(members);
    faults.removeFaults();
    cluster.start(members);

    assertNothingLost();
  }

  @Test
  void witnessSetsALogAsideThatIsUnreadableAtItsStart() throws Exception {
    ServerProcess stopped = getWitness();
    stopped.stop();
    for (Path file : listFiles(stopped, FIRST_SEGMENT_PATTERN)) {
      faults.failReads(file);
    }

    cluster.start(stopped.getName());

    cluster.waitUntilHealthy();
    assertThat(stopped.getVolume().resolve("set-aside-1/log")).isNotEmptyDirectory();
    load.verify();
  }

  private ServerProcess getWitness() {
    return cluster.getAllProcesses().stream()
        .filter(process -> !members.contains(process.getName()))
        .findFirst()
        .orElseThrow();
  }

  /** The pause keeps {@code process} from deleting a listed file. */
  private void failReads(ServerProcess process, String pathPattern)
      throws IOException, InterruptedException {
    process.pause();
    for (Path file : listFiles(process, pathPattern)) {
      faults.failReads(file);
    }
    process.resume();
  }

  private static List<Path> listFiles(ServerProcess process, String pathPattern)
      throws IOException {
    List<Path> files =
        Directories.listTree(process.getVolume()).stream()
            .filter(file -> file.toString().matches(pathPattern))
            .toList();
    assertThat(files).isNotEmpty();
    return files;
  }

  private void assertNothingLost() throws Exception {
    cluster.waitUntilHealthy();
    RECORDS.assertIntact(clusters.connect(cluster));
    load.verify();
    verifyReplicas();
    assertThat(cluster.getAllProcesses())
        .allSatisfy(
            process -> assertThat(process.getVolume().resolve("set-aside-1")).doesNotExist());
  }

  private void verifyReplicas() throws IOException, InterruptedException {
    Cli.assertSucceeds(
        "verify", "--config", cluster.getConfig().getFile(), "--request-timeout", "30s");
  }
}
