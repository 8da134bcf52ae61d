package io.rejoindb.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.backup.live.ClusterBackup;
import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.LocalOptions;
import io.rejoindb.testbed.cluster.PortRange;
import io.rejoindb.transport.TestCertificates;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class BackupRestoreTest {
  private static final GroupId GROUP = new GroupId(0);

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void aBackupUnderChurnRestoresACommittedPrefixAsANewCluster() throws Exception {
    LocalCluster original = clusters.start(1, 1);
    RejoinClient client = clusters.connect(original);
    AtomicInteger acknowledgedCount = new AtomicInteger();
    AtomicBoolean stopped = new AtomicBoolean();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> writeSequence(client, acknowledgedCount, stopped), Thread.ofVirtual()::start);
    Path backups = clusters.createDirectory();
    int requiredCount;
    try {
      Conditions.waitUntil("100 writes", () -> acknowledgedCount.get() >= 100);
      requiredCount = acknowledgedCount.get();
      try (Cli backup = startBackup(original, backups)) {
        restartLeader(original);
        assertSucceeded(backup.waitForExit());
      }
    } finally {
      stopped.set(true);
    }
    writer.join();

    LocalCluster restored = restoreAndStart(backups);
    RejoinClient restoredClient = clusters.connect(restored);
    int restoredCount = Integer.parseInt(readText(restoredClient, "count").orElseThrow());
    assertThat(restoredCount).isBetween(requiredCount, acknowledgedCount.get());
    for (int number = 1; number <= restoredCount; number++) {
      assertThat(readText(restoredClient, "order:" + number)).contains("value " + number);
    }
    assertThat(readText(restoredClient, "order:" + (restoredCount + 2))).isEmpty();

    restoredClient.execute(Commands.set("restored", "yes"));
    assertThat(readText(client, "restored")).isEmpty();
    assertThat(restored.getConfig().getClusterId())
        .isNotEqualTo(original.getConfig().getClusterId());
    assertThat(Cli.run("init", "--config", restored.getConfig().getFile()).exitCode()).isEqualTo(1);
    original.waitUntilHealthy();
  }

  @Test
  void oneRestoredGroupServesWhileAnotherWaits() throws Exception {
    LocalCluster original =
        clusters.start(clusters.create(new ClusterLayout("orders", 2, 3, 0), 0, Map.of()));
    clusters.connect(original).execute(Commands.increment("b", 1));
    Path backups = clusters.createDirectory();
    createBackup(original, backups);

    LocalCluster restored = restoreCluster(backups);
    restored.start(restored.getLayout().getMembers(new GroupId(0)));
    // These are a majority of the observers of group 0. Their own group waits for its third member.
    restored.start(restored.getLayout().getMembers(new GroupId(1)).subList(0, 2));

    assertThat(clusters.connect(restored).execute(Commands.increment("b", 1))).isEqualTo(2);
  }

  @Test
  void backupsAreIncrementalAndDamageIsNeitherRestoredNorInherited() throws Exception {
    LocalCluster original = clusters.start(1, 0);
    RejoinClient client = clusters.connect(original);
    byte[] value = new byte[3 << 20];
    new Random(1).nextBytes(value);
    client.execute(Commands.set("large", value));
    Path backups = clusters.createDirectory();
    assertThat(createBackup(original, backups).sumTransferredBytes()).isGreaterThan(value.length);
    client.execute(Commands.set("later", "write"));
    BackupManifest second = createBackup(original, backups);
    assertThat(second.sumTransferredBytes()).isLessThan(1 << 20);

    var largest =
        Collections.max(
            second.groups().getFirst().files(),
            Comparator.comparingLong(BackupManifest.BackupFile::sizeBytes));
    flipBit(backups.resolve("backup-000002/group-0").resolve(largest.name()), 1 << 20);
    Path target = clusters.createDirectory().resolve("restored");
    Cli.Result refused = Cli.run("restore", "--backup", backups, "--directory", target);
    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.errorOutput()).contains(largest.name() + " is damaged");
    assertThat(target.getParent()).isEmptyDirectory();

    // A flush between the value's chunks can leave some of them in another, intact file.
    assertThat(createBackup(original, backups).sumTransferredBytes())
        .isGreaterThanOrEqualTo(largest.sizeBytes());
    original.killAll();
    RejoinClient restoredClient =
        clusters.connect(restoreAndStart(backups.resolve("backup-000003")));
    assertThat(restoredClient.execute(Commands.get("large")).orElseThrow()).isEqualTo(value);
    assertThat(readText(restoredClient, "later")).contains("write");
  }

  @Test
  void noVersionRepeatsInAnyOrderOfRestores() throws Exception {
    LocalCluster original =
        clusters.start(clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Map.of()));
    RejoinClient client = clusters.connect(original);
    Path backups = clusters.createDirectory();
    List<Long> versions = new ArrayList<>(updateOrder(client));
    for (int i = 0; i < 2; i++) {
      createBackup(original, backups);
      versions.addAll(updateOrder(client));
    }
    long lastOriginalVersion = versions.getLast();

    for (String name : List.of("backup-000002", "backup-000001", "backup-000001")) {
      LocalCluster restored = restoreAndStart(backups.resolve(name));
      List<Long> restoredVersions = updateOrder(clusters.connect(restored));
      restored.killAll();
      assertThat(restoredVersions).allMatch(version -> version > lastOriginalVersion);
      versions.addAll(restoredVersions);
      versions.addAll(updateOrder(client));
    }

    assertThat(versions).doesNotHaveDuplicates();
  }

  @Test
  void aBackupOverTlsRestoresEveryGroup() throws Exception {
    LocalCluster original =
        clusters.create(new ClusterLayout("orders", 2, 3, 0), 0, Map.of("tls.enabled", true));
    TestCertificates.writeFiles(original.getOptions().directory().resolve("tls"));
    RejoinClient client = clusters.connect(clusters.start(original));
    List<String> keys = IntStream.range(0, 20).mapToObj(number -> "order:" + number).toList();
    keys.forEach(key -> client.execute(Commands.set(key, key)));
    Path backups = clusters.createDirectory();

    assertThat(createBackup(original, backups).groups()).hasSize(2);

    original.killAll();
    LocalCluster restored = restoreAndStart(backups);
    RejoinClient restoredClient = clusters.connect(restored);
    assertThat(restored.getConfig().findTlsFiles()).isPresent();
    assertThat(keys).allSatisfy(key -> assertThat(readText(restoredClient, key)).contains(key));
  }

  @Test
  void inspectDescribesAStoppedVolumeAndFindsDamage() throws Exception {
    LocalCluster cluster = clusters.start(1, 1);
    MemberName leader = cluster.waitForLeader(GROUP);
    Path volume = cluster.getVolumes().getVolume(leader);
    assertThat(Cli.run("inspect", "--volume", volume).errorOutput()).contains("locked by process");
    cluster.waitUntilHealthy();
    cluster.killAll();

    Cli.Result intact = Cli.run("inspect", "--volume", volume);
    assertSucceeded(intact);
    assertThat(intact.output()).contains("member " + leader + " of group 0", "VOTER", "all valid");
    Path witnessVolume = cluster.getVolumes().getVolume(new MemberName("orders-witness-0"));
    assertThat(Cli.run("inspect", "--json", "--volume", witnessVolume).output())
        .contains("\"generations\"", "\"problems\": []");

    try (Stream<Path> segments = Files.list(volume.resolve("data-1/log"))) {
      flipBit(segments.sorted().findFirst().orElseThrow(), 40);
    }
    Cli.Result damaged = Cli.run("inspect", "--volume", volume);
    assertThat(damaged.exitCode()).isEqualTo(1);
    assertThat(damaged.output()).contains("member " + leader, "is corrupt at offset 0");
  }

  /**
   * Writes each order and then the count, so any committed prefix has every order up to its count.
   */
  private static void writeSequence(
      RejoinClient client, AtomicInteger acknowledgedCount, AtomicBoolean stopped) {
    for (int number = 1; !stopped.get(); number++) {
      client.execute(Commands.set("order:" + number, "value " + number));
      client.execute(Commands.set("count", Integer.toString(number)));
      acknowledgedCount.set(number);
    }
  }

  /** Updates one key several times, and returns its versions. */
  private static List<Long> updateOrder(RejoinClient client) {
    List<Long> versions = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      client.execute(Commands.set("order", "value " + i));
      versions.add(client.execute(Commands.getVersion("order")));
    }
    return versions;
  }

  private static void restartLeader(LocalCluster cluster) throws Exception {
    MemberName leader = cluster.waitForLeader(GROUP);
    cluster.kill(List.of(leader));
    cluster.start(leader);
  }

  private LocalCluster restoreAndStart(Path backup) throws Exception {
    LocalCluster cluster = restoreCluster(backup);
    cluster.startAll();
    cluster.waitUntilHealthy();
    return cluster;
  }

  private LocalCluster restoreCluster(Path backup) throws Exception {
    Path directory = clusters.createDirectory().resolve("restored");
    PortRange ports = clusters.closeLater(PortRange.reserve(64));
    assertSucceeded(
        Cli.run(
            "restore",
            "--backup",
            backup,
            "--directory",
            directory,
            "--base-port",
            ports.getBasePort()));
    ClusterConfig config = ClusterConfig.load(directory.resolve(ClusterConfig.FILE_NAME));
    if (config.findTlsFiles().isPresent()) {
      TestCertificates.writeFiles(directory.resolve("tls"));
    }
    LocalCluster restored =
        clusters.closeLater(
            LocalCluster.open(config, LocalOptions.create(Cli.getLauncher(), directory)));
    return restored;
  }

  private static Cli startBackup(LocalCluster cluster, Path backups) throws Exception {
    return Cli.start(
        "backup", "--json", "--config", cluster.getConfig().getFile(), "--directory", backups);
  }

  private static BackupManifest createBackup(LocalCluster cluster, Path backups) throws Exception {
    try (Cli backup = startBackup(cluster, backups)) {
      Cli.Result result = backup.waitForExit();
      assertSucceeded(result);
      return Json.parse(result.output(), ClusterBackup.Result.class).manifest();
    }
  }

  private static Optional<String> readText(RejoinClient client, String key) {
    return client
        .execute(Commands.get(key))
        .map(bytes -> new String(bytes, StandardCharsets.UTF_8));
  }

  private static void assertSucceeded(Cli.Result result) {
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }

  private static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }
}
