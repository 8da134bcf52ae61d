package io.rejoindb.acceptance.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.ClockFaults;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.archive.OwnershipEvent;
import io.rejoindb.backup.point.OwnerAlignment;
import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.backup.restore.BackupSource;
import io.rejoindb.backup.restore.RestoredStore;
import io.rejoindb.client.ChangeFeed;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.resp.feed.RecordMirror;
import io.rejoindb.resp.feed.RecordMirror.MirroredRecord;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.LocalOptions;
import io.rejoindb.testbed.cluster.PortRange;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Compares restores to many times with the clients' history, while slots move and leaders die. */
class RestoreHistoryTest {
  /** How far the clocks of group 1 are ahead. */
  private static final long SKEW_MILLIS = 1000 * Long.getLong("restore.skewSeconds", 0);

  /** Adds moves and times, and starts a restored cluster at every step of the first move. */
  private static final boolean IS_THOROUGH = Boolean.getBoolean("restore.thorough");

  @RegisterExtension final Clusters clusters = new Clusters();
  private Path backups;
  private List<RecordedWriter> writers;

  @Test
  void everyTimeEqualsTheHistory() throws Exception {
    LocalCluster cluster = startCluster();
    RejoinClient client = clusters.connect(cluster);
    backups = clusters.createDirectory();
    Cli archiver = PointInTimeRestoreTest.startArchiver(clusters, cluster, backups);
    String cursor = client.openFeed(ChangeFeed.Start.NOW).getCursor();
    writers =
        IntStream.range(0, 6)
            .mapToObj(tag -> clusters.closeLater(new RecordedWriter(client, "{" + tag + "}")))
            .toList();
    Thread.sleep(2 * Math.abs(SKEW_MILLIS));
    long startMillis = System.currentTimeMillis() - Math.abs(SKEW_MILLIS);
    for (int move = 1; move <= (IS_THOROUGH ? 6 : 1); move++) {
      writers.forEach(RecordedWriter::waitForWrites);
      assertThat(ChangeFeedTest.moveSlotsAndKillLeader(cluster, new GroupId(move % 2)).exitCode())
          .isZero();
      cluster.waitUntilHealthy();
    }
    writers.forEach(RecordedWriter::waitForWrites);
    writers.forEach(RecordedWriter::close);
    long endMillis = System.currentTimeMillis();
    Thread.sleep(Math.abs(SKEW_MILLIS));
    archiver.getProcess().destroyForcibly().waitFor();
    PointInTimeRestoreTest.startArchiver(clusters, cluster, backups);
    cluster.killAll();

    List<OwnershipEvent> events = selectPoint(endMillis).readOwnershipEvents();
    TreeSet<Long> times = new TreeSet<>();
    events.forEach(event -> times.addAll(List.of(event.timeMillis() - 1, event.timeMillis())));
    for (long time = startMillis;
        time < endMillis;
        time += (endMillis - startMillis) / (IS_THOROUGH ? 60 : 6)) {
      times.add(time);
    }
    List<Long> restoredTimes = new ArrayList<>();
    for (long time : times) {
      if (tryCheckTime(time)) {
        restoredTimes.add(time);
      }
    }
    System.out.printf("Restored %d of %d times%n", restoredTimes.size(), times.size());
    assertThat(restoredTimes).hasSizeGreaterThan(times.size() / 4);

    List<Long> stepTimes =
        events.stream()
            .filter(event -> IS_THOROUGH || event.ownership().hasFrozenSlots())
            .map(OwnershipEvent::timeMillis)
            .filter(restoredTimes::contains)
            .sorted()
            .distinct()
            .limit(IS_THOROUGH ? 10 : 1)
            .toList();
    assertThat(stepTimes).isNotEmpty();
    for (long time : stepTimes) {
      checkRestoredCluster(time, cursor);
    }
    checkOwnershipFiles(restoredTimes.getLast());
  }

  private LocalCluster startCluster() throws Exception {
    ClusterLayout layout = new ClusterLayout("orders", 2, 3, 0);
    Launcher launcher = Cli.getLauncher();
    if (SKEW_MILLIS != 0) {
      ClockFaults clocks = new ClockFaults(clusters.createDirectory(), launcher);
      for (MemberName name : layout.getMembers(new GroupId(1))) {
        clocks.setSkew(name, Duration.ofMillis(SKEW_MILLIS));
      }
      launcher = clocks.getLauncher();
    }
    return clusters.start(
        clusters.create(layout, 0, Map.of("records.log_retention", "256MiB"), launcher));
  }

  /** Returns false if the time is refused, because slots had no single owner for over a second. */
  private boolean tryCheckTime(long timeMillis) throws IOException {
    RestorePoint point;
    try {
      point = OwnerAlignment.alignPoint(selectPoint(timeMillis), SlotSet.ALL, List.of());
    } catch (AdminException refusal) {
      assertThat(refusal).hasMessageContaining("no single owner");
      return false;
    }
    RecordMirror mirror = new RecordMirror();
    for (GroupId group : point.findOwners(SlotSet.ALL)) {
      try (RestoredStore store = RestoredStore.open(point, group, clusters.createDirectory())) {
        store.scanRecords(SlotSet.ALL, new byte[0], write -> mirror.applyChanges(List.of(write)));
      }
    }
    assertThat(point.getCompleteTime().toEpochMilli()).isBetween(timeMillis - 1000, timeMillis);
    assertHistory(mirror.getRecords(), point, point.getCompleteTime().toEpochMilli());
    return true;
  }

  private void checkRestoredCluster(long timeMillis, String cursor) throws Exception {
    Path directory = clusters.createDirectory().resolve("restored");
    int basePort = clusters.closeLater(PortRange.reserve(32)).getBasePort();
    Cli.assertSucceeds(
        "restore",
        "--backup=" + backups,
        "--time=" + Instant.ofEpochMilli(timeMillis),
        "--directory=" + directory,
        "--base-port=" + basePort);
    ClusterConfig config = ClusterConfig.load(directory.resolve(ClusterConfig.FILE_NAME));
    try (LocalCluster restored =
        LocalCluster.open(config, LocalOptions.create(Cli.getLauncher(), directory))) {
      restored.startAll();
      restored.waitUntilHealthy();
      Cli.assertSucceeds("move-slots", "--config=" + config.getFile(), "--slots=0-9000", "--to=1");
      RejoinClient client = clusters.connect(restored);
      CheckedConsumer consumer = new CheckedConsumer(client, ChangeFeed.Start.EXISTING);
      consumer.catchUp();
      assertHistory(
          consumer.getRecords(),
          OwnerAlignment.alignPoint(selectPoint(timeMillis), SlotSet.ALL, List.of()),
          Long.MAX_VALUE / 2);
      assertThatThrownBy(() -> client.resumeFeed(cursor).poll(LocalCluster.TIMEOUT))
          .hasMessageStartingWith("CURSORINVALID");
      assertThat(restored.getAllProcesses()).noneMatch(ServerProcess::hasCrashed);
    }
    Directories.deleteTree(directory);
  }

  /** Without one of these files, a restore is refused or right. */
  private void checkOwnershipFiles(long timeMillis) throws IOException {
    for (Path file : Directories.listTree(backups)) {
      if (file.toString().endsWith(".ownership")) {
        byte[] content = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(content, content.length - 1));
        assertThatThrownBy(selectPoint(timeMillis)::readOwnershipEvents)
            .hasMessageContaining(file.getFileName() + " is damaged");
        Files.delete(file);
        try {
          var _ = tryCheckTime(timeMillis);
        } catch (AdminException refusal) {
          assertThat(refusal).hasMessageContaining("lacks an ownership file");
        }
        Files.write(file, content);
      }
    }
  }

  private void assertHistory(
      Map<String, MirroredRecord> records, RestorePoint point, long expiredMillis) {
    long timeMillis = point.getCompleteTime().toEpochMilli();
    long skewMillis = Math.abs(SKEW_MILLIS);
    writers.forEach(writer ->
        writer.assertState(
            records,
            timeMillis - skewMillis,
            timeMillis + 999 + skewMillis,
            expiredMillis + skewMillis));
  }

  private RestorePoint selectPoint(long timeMillis) throws IOException {
    return clusters
        .closeLater(BackupSource.open(backups))
        .getPoints()
        .selectTime(Instant.ofEpochMilli(timeMillis));
  }
}
