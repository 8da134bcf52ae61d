package io.rejoindb.acceptance.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.client.Command;
import io.rejoindb.client.Commands;
import io.rejoindb.client.IndexSchema;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.Search;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespVersion;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** {@code force-recover} of a group that has lost every volume. */
@Execution(ExecutionMode.CONCURRENT)
class RebuildGroupTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 2, 3, 1);
  private static final GroupId GROUP = new GroupId(0);
  private static final List<MemberName> MEMBERS = LAYOUT.getMembers(GROUP);

  /** Slots 3300 and 15495. */
  private static final String LOST_KEY = "b";

  private static final String OTHER_GROUP_KEY = "a";

  @RegisterExtension final Clusters clusters = new Clusters();

  private LocalCluster cluster;
  private RejoinClient client;

  @Test
  void emptyGroupServesAndTheOldVolumesNeverDo() throws Exception {
    startCluster();
    long oldVersion = client.execute(Commands.getVersion(LOST_KEY));
    Map<MemberName, Path> oldVolumes = restartOn(createEmptyVolumes());
    assertThat(forceRecover(1)).contains("no running replica", "--from-backup", "--empty");

    assertThat(forceRecover(0, "--empty")).contains("without any of its earlier records");

    assertThat(client.execute(Commands.get(LOST_KEY))).isEmpty();
    assertThat(client.execute(Commands.increment(OTHER_GROUP_KEY, 1))).isEqualTo(2);
    client.execute(Commands.increment(LOST_KEY, 10));
    assertThat(client.execute(Commands.getVersion(LOST_KEY))).isGreaterThan(oldVersion);
    assertThat(forceRecover(0, "--empty")).contains("nothing was changed");
    cluster.waitUntilHealthy();

    // Only the observers' files show the rebuild.
    Map<MemberName, Path> newVolumes = new HashMap<>();
    cluster.killAll();
    for (MemberName name : MEMBERS) {
      newVolumes.put(name, cluster.getVolumes().attachVolume(name, oldVolumes.get(name)));
    }
    cluster.start(MEMBERS);
    cluster.start(LAYOUT.getMembers(new GroupId(1)));
    cluster.start(LAYOUT.getWitnesses(GROUP));
    cluster.waitUntil(
        GROUP,
        group ->
            group.obstacle() == RecoveryObstacle.Kind.BEHIND_WATERMARK
                || group.obstacle() == RecoveryObstacle.Kind.OTHER_HISTORY);
    assertThat(MEMBERS).noneMatch(name -> cluster.getProcess(name).hasLoggedEvent("PROVEN"));

    newVolumes.remove(MEMBERS.getLast());
    restartOn(newVolumes);
    cluster.waitUntilVolumesOpen();
    cluster.waitUntil(GROUP, group -> group.obstacle() == RecoveryObstacle.Kind.OTHER_HISTORY);
    Cli.assertSucceeds(
        "declare-lost", "--config", cluster.getConfig().getFile(), MEMBERS.getLast());
    cluster.waitUntilHealthy();
    assertThat(cluster.getProcess(MEMBERS.getLast()).hasLoggedEvent("HISTORY_REPLACED")).isTrue();
    assertThat(client.execute(Commands.increment(LOST_KEY, 1))).isEqualTo(11);
  }

  @Test
  void groupFromABackupHasTheArchivedWritesAndTokens() throws Exception {
    startCluster();
    Path backups = clusters.createDirectory().resolve("backups");
    Path configFile = cluster.getConfig().getFile();
    Cli.assertSucceeds("backup", "--config", configFile, "--directory", backups);
    var increment = Commands.increment(LOST_KEY, 1).withToken("archived");
    String largeValue = "x".repeat(300_000);
    client.execute(increment);
    client.execute(Commands.set("{b}large", largeValue));
    try (Cli archiver = Cli.start("archive", "--config", configFile, "--directory", backups)) {
      archiver.waitForOutput("Group 0: current");
    }
    restartOn(createEmptyVolumes());

    assertThat(forceRecover(0, "--from-backup", backups)).contains("serves a new history, from");

    assertThat(client.execute(increment)).isEqualTo(2);
    assertThat(client.execute(Commands.increment(LOST_KEY, 1))).isEqualTo(3);
    assertThat(client.execute(Commands.get("{b}large")).orElseThrow())
        .asString(UTF_8)
        .isEqualTo(largeValue);
    cluster.waitUntilHealthy();
    Cli.assertSucceeds("verify", "--config", configFile);
  }

  @Test
  void onlyANamedBackupRebuildsAGroupUpToADamagedSegment() throws Exception {
    startCluster();
    Path backups = clusters.createDirectory().resolve("backups");
    Path configFile = cluster.getConfig().getFile();
    Cli.assertSucceeds("backup", "--config", configFile, "--directory", backups);
    List<Path> segments = new ArrayList<>();
    // Each run of the archiver starts a segment.
    for (String value : List.of("intact-value", "damaged-value", "later-value")) {
      client.execute(Commands.set("{b}archived", value));
      try (Cli _ = Cli.start("archive", "--config", configFile, "--directory", backups)) {
        Conditions.waitUntil(
            "the archived " + value, () -> findSegment(backups, value).isPresent());
      }
      segments.add(findSegment(backups, value).orElseThrow());
    }
    assertThat(segments).doesNotHaveDuplicates();
    String content = Files.readString(segments.get(1), ISO_8859_1);
    Files.writeString(segments.get(1), content.replace("damaged", "DAMAGED"), ISO_8859_1);
    restartOn(createEmptyVolumes());
    Path namedBackup = backups.resolve("backup-000001");

    assertThat(forceRecover(1, "--from-backup", backups)).contains("--from-backup " + namedBackup);
    forceRecover(0, "--from-backup", namedBackup);

    assertThat(client.execute(Commands.get("{b}archived")).orElseThrow())
        .asString(UTF_8)
        .isEqualTo("intact-value");
  }

  @Test
  void groupFromABackupHasTheSlotsThatItAcquiredLater() throws Exception {
    startCluster();
    Path backups = clusters.createDirectory().resolve("backups");
    String configOption = "--config=" + cluster.getConfig().getFile();
    var increment = Commands.increment(OTHER_GROUP_KEY, 1).withToken("moved");
    String largeValue = "x".repeat(5 << 20);
    client.execute(increment);
    client.execute(Commands.set("{a}large", largeValue));
    callCommand("HSET", "{a}order", "state", "open");
    client.getIndexes().create(IndexSchema.of("orders", "{a}").withTag("state"));
    Cli.assertSucceeds("backup", configOption, "--directory=" + backups);
    client.execute(Commands.increment(OTHER_GROUP_KEY, 1));
    Cli.assertSucceeds("move-slots", configOption, "--slots=15000-16000", "--to=0");
    restartOn(createEmptyVolumes());

    assertThat(forceRecover(0, "--from-backup", backups))
        .contains("slots 15000-16000 had at their former owners")
        .doesNotContain("EMPTY");

    assertThat(client.execute(increment)).isEqualTo(2);
    assertThat(client.execute(Commands.increment(OTHER_GROUP_KEY, 0))).isEqualTo(2);
    assertThat(client.execute(Commands.get("{a}large")).orElseThrow()).hasSize(largeValue.length());
    assertThat(client.execute(Commands.increment(LOST_KEY, 0))).isOne();
    assertThat(client.execute(Command.read("DBSIZE".getBytes(UTF_8)).withSlot(0)))
        .isEqualTo(Reply.integer(4));
    assertThat(client.getIndexes().search(Search.of("orders", "@state:{open}")).totalCount())
        .isOne();
    cluster.waitUntilHealthy();
    Cli.assertSucceeds("verify", configOption);
  }

  @Test
  void groupThatWasAddedAfterTheBackupHasItsSlots() throws Exception {
    cluster =
        clusters.start(
            clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Clusters.STABLE_LEADER));
    client = clusters.connect(cluster);
    client.execute(Commands.increment(OTHER_GROUP_KEY, 1));
    String configOption = "--config=" + cluster.getConfig().getFile();
    Path backups = clusters.createDirectory();
    Cli.assertSucceeds("backup", configOption, "--directory=" + backups);
    int basePort = clusters.closeLater(PortRange.reserve(30)).getBasePort();
    Cli.assertSucceeds(
        "add-groups", configOption, "--total=2", "--no-wait", "--base-port=" + basePort);
    cluster.applyGroupChanges();
    Cli.assertSucceeds("add-groups", configOption, "--total=2");
    Cli.assertSucceeds("move-slots", configOption, "--slots=15495", "--to=1");
    Map<MemberName, Path> volumes = new HashMap<>();
    for (MemberName name : cluster.getLayout().getMembers(new GroupId(1))) {
      volumes.put(name, cluster.getVolumes().createEmptyVolume(name));
    }
    restartOn(volumes);

    Cli.assertSucceeds(
        "force-recover",
        configOption,
        "--group=1",
        "--accept-data-loss",
        "--from-backup=" + backups);

    assertThat(client.execute(Commands.increment(OTHER_GROUP_KEY, 1))).isEqualTo(2);
    cluster.waitUntilHealthy();
    Cli.assertSucceeds("verify", configOption);
  }

  /** The catalog takes several requests, and no {@code FT} command spreads it after the rebuild. */
  @Test
  void rebuiltGroupHasTheLatestIndexCatalog() throws Exception {
    startCluster();
    Path backups = clusters.createDirectory();
    client.getIndexes().create(IndexSchema.of("orders", "old:").withTag("state"));
    Cli.assertSucceeds("backup", "--config", cluster.getConfig().getFile(), "--directory", backups);
    client.getIndexes().drop("orders");
    for (int index = 0; index < 8; index++) {
      IndexSchema schema = IndexSchema.of("orders" + index, "new:");
      for (int fieldIndex = 0; fieldIndex < 16; fieldIndex++) {
        schema = schema.withTag("x".repeat(100) + fieldIndex);
      }
      client.getIndexes().create(schema);
    }
    Command<Reply> readCatalog =
        Command.read(
            "RJ.CATALOG".getBytes(UTF_8), LOST_KEY.getBytes(UTF_8), "3300-3300".getBytes(UTF_8));
    restartOn(createEmptyVolumes());

    forceRecover(0, "--from-backup", backups);

    assertThat(
            new String(
                RespEncoder.encodeToBytes(client.execute(readCatalog), RespVersion.RESP2), UTF_8))
        .contains("orders7")
        .doesNotContain("old:");
  }

  @Test
  void twoGroupsFromABackupKeepTheLaterCopyOfAReturnedSlot() throws Exception {
    startCluster();
    Path backups = clusters.createDirectory().resolve("backups");
    String configOption = "--config=" + cluster.getConfig().getFile();
    Cli.assertSucceeds("backup", configOption, "--directory=" + backups);
    Cli.assertSucceeds("move-slots", configOption, "--slots=15495", "--to=0");
    client.execute(Commands.increment(OTHER_GROUP_KEY, 1));
    Cli.assertSucceeds("move-slots", configOption, "--slots=15495", "--to=1");
    try (Cli archiver = Cli.start("archive", configOption, "--directory=" + backups)) {
      archiver.waitForOutput("Group 0: current");
      archiver.waitForOutput("Group 1: current");
    }
    Directories.deleteTree(backups.resolve("archive/group-1"));
    Map<MemberName, Path> emptyVolumes = createEmptyVolumes();
    for (MemberName name : LAYOUT.getMembers(new GroupId(1))) {
      emptyVolumes.put(name, cluster.getVolumes().createEmptyVolume(name));
    }
    restartOn(emptyVolumes);

    forceRecover(0, "--group=1", "--from-backup", backups);

    assertThat(client.execute(Commands.increment(OTHER_GROUP_KEY, 1))).isEqualTo(3);
  }

  private void callCommand(String... words) {
    client.execute(
        Command.write(Stream.of(words).map(word -> word.getBytes(UTF_8)).toArray(byte[][]::new)));
  }

  @Test
  void survivingLogOrSilentMemberPreventsARebuild() throws Exception {
    startCluster();
    MemberName survivor = MEMBERS.getLast();
    Cli.assertSucceeds("verify", "--config", cluster.getConfig().getFile());
    cluster.kill(List.of(survivor));
    Map<MemberName, Path> emptyVolumes = createEmptyVolumes();
    emptyVolumes.remove(survivor);
    restartOn(emptyVolumes);

    assertThat(forceRecover(1, "--empty", "--timeout=10s"))
        .contains(survivor + ", which may have the best log");
    cluster.start(survivor);
    assertThat(forceRecover(1, "--empty"))
        .contains("is not rebuilt, because " + survivor + " has a log");

    forceRecover(0);
    assertThat(client.execute(Commands.increment(LOST_KEY, 1))).isEqualTo(2);
  }

  private static Optional<Path> findSegment(Path backups, String value) {
    try {
      for (Path file : Directories.listTree(backups)) {
        if (file.toString().matches(".*/archive/.*\\.log")
            && Files.readString(file, ISO_8859_1).contains(value)) {
          return Optional.of(file);
        }
      }
    } catch (IOException _) {
      // The archiver has renamed a temporary file during the listing.
    }
    return Optional.empty();
  }

  private void startCluster() throws Exception {
    cluster = clusters.start(clusters.create(LAYOUT, 0, Clusters.STABLE_LEADER));
    client = clusters.connect(cluster);
    client.execute(Commands.increment(LOST_KEY, 1));
    client.execute(Commands.increment(OTHER_GROUP_KEY, 1));
  }

  private Map<MemberName, Path> createEmptyVolumes() throws Exception {
    Map<MemberName, Path> volumes = new HashMap<>();
    for (MemberName name : MEMBERS) {
      volumes.put(name, cluster.getVolumes().createEmptyVolume(name));
    }
    return volumes;
  }

  /** Restarts members on {@code volumes}, and returns their earlier ones. */
  private Map<MemberName, Path> restartOn(Map<MemberName, Path> volumes) throws Exception {
    cluster.kill(volumes.keySet());
    Map<MemberName, Path> earlierVolumes = new HashMap<>();
    for (MemberName name : volumes.keySet()) {
      earlierVolumes.put(name, cluster.getVolumes().attachVolume(name, volumes.get(name)));
    }
    cluster.start(volumes.keySet());
    for (MemberName name : volumes.keySet()) {
      cluster.getProcess(name).waitForEvent("GENERATION_OPENED", LocalCluster.TIMEOUT);
    }
    return earlierVolumes;
  }

  private String forceRecover(int expectedExitCode, Object... options) throws Exception {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "force-recover",
                "--config",
                cluster.getConfig().getFile(),
                "--group=0",
                "--accept-data-loss"));
    arguments.addAll(List.of(options));
    Cli.Result result = Cli.run(arguments.toArray());
    assertThat(result.exitCode()).as(result.toString()).isEqualTo(expectedExitCode);
    return result.output() + result.errorOutput();
  }
}
