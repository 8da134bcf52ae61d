package io.rejoindb.acceptance.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.ClockFaults;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.SyncFaults;
import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.ProcessGateway;
import io.rejoindb.admin.status.MemberState;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.backup.export.RecordRestore;
import io.rejoindb.backup.export.RecordSelection;
import io.rejoindb.backup.export.RecordWriter;
import io.rejoindb.backup.live.ClusterBackup;
import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.backup.restore.BackupSource;
import io.rejoindb.client.Command;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.LocalOptions;
import io.rejoindb.testbed.cluster.PortRange;
import io.rejoindb.testbed.load.ClusterClients;
import java.io.RandomAccessFile;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Exit code 0, and the archiver's state {@code current}, mean a complete and current result. */
@Execution(ExecutionMode.CONCURRENT)
class RestoreCompletenessTest {
  private static final GroupId GROUP = new GroupId(0);
  private static final Duration SKEW = Duration.ofHours(1);

  /** With two groups, these are in group 0 and group 1. */
  private static final String LOW_KEY = "{b}order";

  private static final String HIGH_KEY = "{a}order";

  @RegisterExtension final Clusters clusters = new Clusters();
  private LocalCluster cluster;
  private RejoinClient client;
  private String configOption;
  private Path backups;

  @Test
  void restoreRecordsChangesNothingIfTheBackupIsForeignOrAGroupIsDamaged() throws Exception {
    startCluster(2, Cli.getLauncher());
    client.execute(Commands.set(LOW_KEY, "1"));
    createBackup();
    client.execute(Commands.delete(LOW_KEY));
    client.execute(Commands.set(HIGH_KEY, "1"));

    Path currentFile = backups.resolve("backup-000001/group-1/CURRENT");
    byte[] content = Files.readAllBytes(currentFile);
    Files.writeString(currentFile, "");
    assertThat(restoreRecords("--parallel=1").errorOutput()).contains("group-1 is damaged");
    assertThat(client.execute(Commands.exists(LOW_KEY))).isFalse();
    Files.write(currentFile, content);

    String foreignId = UUID.randomUUID().toString();
    editManifest("backup-000001", cluster.getConfig().getClusterId().toString(), foreignId);
    assertThat(restoreRecords("--parallel=2").errorOutput())
        .contains("--from-cluster " + foreignId);
    assertThat(client.execute(Commands.exists(HIGH_KEY))).isTrue();
    assertThat(restoreRecords("--from-cluster=" + foreignId).output())
        .contains("1 written, 1 deleted");
  }

  @Test
  void deleteOthersReachesEveryGroupAlthoughTheClientMissedAMove() throws Exception {
    startCluster(2, Cli.getLauncher());
    createBackup();
    // Each I/O thread loads its own slot map.
    client =
        clusters.closeLater(
            ClusterClients.createBuilder(cluster.getConfig(), null)
                .timeout(LocalCluster.TIMEOUT)
                .ioThreadCount(1)
                .build());
    client.execute(Commands.set(HIGH_KEY, "1"));
    Cli.assertSucceeds("move-slots", configOption, "--slots=0-99", "--to=1");

    new RecordRestore(
            client,
            cluster.getAdmin(),
            new RecordSelection(List.of(), ""),
            new RecordWriter.Options(true, 1000, 1, _ -> {}),
            clusters.createDirectory())
        .restoreRecords(selectBackup());

    assertThat(client.execute(Commands.exists(HIGH_KEY))).isFalse();
  }

  @Test
  void deleteOthersChangesNothingIfItCannotFindTheOwners() throws Exception {
    startCluster(1, Cli.getLauncher());
    client.execute(Commands.set(LOW_KEY, "1"));
    createBackup();
    client.execute(Commands.delete(LOW_KEY));
    var failingGateway =
        (ProcessGateway)
            Proxy.newProxyInstance(
                ProcessGateway.class.getClassLoader(),
                new Class<?>[] {ProcessGateway.class},
                (_, _, _) -> {
                  throw new IllegalStateException("no status");
                });
    var restore =
        new RecordRestore(
            client,
            new AdminClient(cluster.getConfig(), failingGateway),
            new RecordSelection(List.of(), ""),
            new RecordWriter.Options(true, 1000, 1, _ -> {}),
            clusters.createDirectory());

    assertThatThrownBy(() -> restore.restoreRecords(selectBackup()))
        .hasMessageContaining("no status");
    assertThat(client.execute(Commands.exists(LOW_KEY))).isFalse();
  }

  @Test
  void importOverwritesInTheOrderOfItsArguments() throws Exception {
    startCluster(1, Cli.getLauncher());
    Path directory = clusters.createDirectory();
    String line = "{\"kind\":\"set\",\"key\":\"%s\",\"value\":\"%s\"}\n";
    Path first =
        Files.writeString(
            directory.resolve("first"),
            line.formatted(HIGH_KEY, "1").repeat(200) + line.formatted(LOW_KEY, "earlier"));
    Path second = Files.writeString(directory.resolve("second"), line.formatted(LOW_KEY, "later"));

    Cli.assertSucceeds(
        "import", configOption, "--overwrite", "--progress-directory=" + directory, first, second);

    assertThat(exportRecords(configOption)).contains("later").doesNotContain("earlier");
  }

  @Test
  void anArchiverWhoseWriteHangsIsBehind() throws Exception {
    startCluster(1, Cli.getLauncher());
    SyncFaults syncs = new SyncFaults(clusters.createDirectory());
    Cli archiver =
        clusters.closeLater(
            new Cli(syncs.getLauncher(), "archive", configOption, "--directory=" + backups));
    archiver.waitForOutput("Group 0: current");

    syncs.blockSyncs(archiver.getProcess().toHandle());

    archiver.waitForOutput("Group 0: behind");
  }

  @Test
  void aRestoreWithoutATimeHasTheArchivedWrites() throws Exception {
    startCluster(1, Cli.getLauncher());
    Cli archiver = startArchiver();
    writeKeys("order:", 100);
    assertThat(exportAt(Instant.now())).hasLineCount(100);
    archiver.getProcess().destroyForcibly().waitFor();
    Path directory = clusters.createDirectory().resolve("restored");
    int basePort = clusters.closeLater(PortRange.reserve(30)).getBasePort();

    assertThat(
            Cli.assertSucceeds(
                "restore",
                "--backup=" + backups,
                "--directory=" + directory,
                "--base-port=" + basePort))
        .contains("backup-000001 and the archive up to");

    LocalCluster restored =
        clusters.closeLater(
            LocalCluster.open(
                ClusterConfig.load(directory.resolve(ClusterConfig.FILE_NAME)),
                LocalOptions.create(Cli.getLauncher(), directory)));
    restored.startAll();
    RejoinClient restoredClient = clusters.connect(restored);
    assertThat(IntStream.range(0, 100))
        .allMatch(number -> restoredClient.execute(Commands.exists("order:" + number)));
    String firstBackup = "--backup=" + backups.resolve("backup-000001");
    assertThat(exportRecords(firstBackup)).isEmpty();
    assertThat(exportRecords(firstBackup, "--time=latest")).hasLineCount(100);
  }

  @Test
  void aBackupDoesNotInheritADamagedHash() throws Exception {
    startCluster(1, Cli.getLauncher());
    byte[] value = new byte[3 << 20];
    new Random(1).nextBytes(value);
    client.execute(Commands.set(LOW_KEY, value));
    createBackup();
    editManifest("backup-000001", "(\"sha256\": \")\\w{8}", "$100000000");

    createBackup();

    assertThat(exportRecords("--backup=" + backups)).contains(LOW_KEY);
  }

  @Test
  void aBackupRefusesASourceThatRestartedOnAnotherGroupsVolume() throws Exception {
    startCluster(2, Cli.getLauncher());
    client.execute(Commands.set(LOW_KEY, "1"));
    for (int count = 0; count < 100; count++) {
      client.execute(Commands.set(HIGH_KEY, "1"));
    }
    MemberName source = findFollower(GROUP);
    MemberName volumeOwner = findFollower(new GroupId(1));
    ProcessGateway gateway = cluster.getAdmin().getGateway();
    Observation earlierStatus = gateway.observe(source, gateway.readAddresses().get(source));
    cluster.getProcess(volumeOwner).stop();
    cluster.kill(List.of(source));
    cluster.getVolumes().swapVolumes(source, volumeOwner);
    cluster.start(source);
    cluster.waitUntil(
        GROUP,
        status ->
            status.members().stream().anyMatch(member -> member.state() == MemberState.REFUSED));
    var outdatedGateway =
        (ProcessGateway)
            Proxy.newProxyInstance(
                ProcessGateway.class.getClassLoader(),
                new Class<?>[] {ProcessGateway.class},
                (_, method, arguments) ->
                    method.getName().equals("observe") && arguments[0].equals(source)
                        ? earlierStatus
                        : method.invoke(gateway, arguments));

    createBackupInProcess(new AdminClient(cluster.getConfig(), outdatedGateway), _ -> {});

    assertThat(exportRecords("--backup=" + backups)).contains(LOW_KEY);
  }

  @Test
  void aBackupContinuesAfterTheClusterSecretHasChanged() throws Exception {
    startCluster(2, Cli.getLauncher());
    Path secretFile = cluster.getConfig().getSecrets().getClusterSecretFile();

    createBackupInProcess(
        cluster.getAdmin(),
        line -> {
          if (line.startsWith("Group 0:")) {
            assertThatCode(
                    () -> {
                      cluster.killAll();
                      Files.writeString(secretFile, UUID.randomUUID() + "\n");
                      cluster.startAll();
                    })
                .doesNotThrowAnyException();
          }
        });

    assertThat(backups.resolve("backup-000001/group-1")).exists();
  }

  @Test
  void aBackupStartsAgainWithoutAGroupThatWasRemovedAndStopped() throws Exception {
    startCluster(2, Cli.getLauncher());
    client.execute(Commands.set(HIGH_KEY, "1"));
    AdminClient outdatedAdmin = cluster.getAdmin();
    List<MemberName> removedMembers = cluster.getLayout().getMembers(new GroupId(1));
    Cli.assertSucceeds("move-slots", configOption, "--slots=8192-16383", "--to=0");
    Cli.assertSucceeds("remove-group", configOption, "--group=1");
    cluster.kill(removedMembers);

    createBackupInProcess(outdatedAdmin, _ -> {});

    assertThat(exportRecords("--backup=" + backups)).contains(HIGH_KEY);
  }

  @Test
  void aBackupOmitsAnAddedGroupThatDoesNotExistYet() throws Exception {
    startCluster(1, Cli.getLauncher());
    client.execute(Commands.set(LOW_KEY, "1"));
    configureSecondGroup();

    Cli.assertSucceeds("backup", configOption, "--directory=" + backups, "--timeout=1m");

    assertThat(exportRecords("--backup=" + backups)).contains(LOW_KEY);
  }

  @Test
  void theArchiverTakesABackupAlthoughAnAddedGroupDoesNotExistYet() throws Exception {
    startCluster(1, Cli.getLauncher());
    configureSecondGroup();

    try (Cli archiver = Cli.start("archive", configOption, "--directory=" + backups)) {
      archiver.waitForOutput("Group 0: current");
    }
  }

  @Test
  void aBackupWaitsForAStoppedAddedGroupThatOwnsSlots() throws Exception {
    startCluster(1, Cli.getLauncher());
    client.execute(Commands.set(LOW_KEY, "1"));
    cluster.addGroups(2);
    Cli.assertSucceeds("move-slots", configOption, "--slots=0-8191", "--to=1");
    List<MemberName> addedMembers = cluster.getLayout().getMembers(new GroupId(1));
    cluster.kill(addedMembers);

    try (Cli backup = Cli.start("backup", configOption, "--directory=" + backups, "--timeout=2m")) {
      backup.waitForOutput("group 1 to answer");
      cluster.start(addedMembers);

      assertThat(backup.waitForExit().exitCode()).isZero();
    }
    assertThat(selectBackup().manifest().groups()).hasSize(2);
  }

  @Test
  void aBackupSkipsASourceWhoseVolumeIsStalled() throws Exception {
    SyncFaults syncs = new SyncFaults(clusters.createDirectory());
    startCluster(1, syncs.getLauncher());
    MemberName source = findFollower(GROUP);
    syncs.blockSyncs(cluster.getProcess(source));
    client.execute(Commands.set(LOW_KEY, "1"));
    cluster.waitUntil(
        GROUP,
        status -> status.findMember(source).orElseThrow().reason().contains("does not complete"));
    List<String> lines = new CopyOnWriteArrayList<>();

    createBackupInProcess(cluster.getAdmin(), lines::add);

    assertThat(lines).isNotEmpty().noneMatch(line -> line.contains("has not prepared the image"));
  }

  @Test
  void aRepeatedExportHasTheWritesSinceTheFailedRun() throws Exception {
    startCluster(2, Cli.getLauncher());
    Path directory = clusters.createDirectory();
    Cli.assertSucceeds("export", configOption, "--directory=" + directory);
    // This is the directory of a run that ended after its first file.
    Cli.assertSucceeds("backup", configOption, "--directory=" + directory.resolve("snapshot"));
    Files.delete(directory.resolve("group-1.jsonl"));
    Path manifest = directory.resolve("export.json");
    Files.writeString(manifest, Files.readString(manifest).replace("checksums", "unknown"));
    List.of(LOW_KEY, HIGH_KEY).forEach(key -> client.execute(Commands.set(key, "1")));

    Cli.assertSucceeds("export", configOption, "--directory=" + directory);

    assertThat(directory.resolve("group-0.jsonl")).content().contains(LOW_KEY);
    assertThat(directory.resolve("group-1.jsonl")).content().contains(HIGH_KEY);
  }

  @Test
  void anInterruptedImportIsRefusedIfItsRecordsAreGone() throws Exception {
    startCluster(1, Cli.getLauncher());
    List<String> keys = IntStream.range(0, 200).mapToObj(number -> "order:" + number).toList();
    Path file =
        Files.write(
            clusters.createDirectory().resolve("orders.jsonl"),
            keys.stream()
                .map("{\"kind\":\"set\",\"key\":\"%s\",\"value\":\"1\"}"::formatted)
                .toList());
    String progressOption = "--progress-directory=" + backups;
    try (Cli _ = Cli.start("import", configOption, progressOption, "--rate=2", file)) {
      Conditions.waitUntil("saved progress", () -> client.execute(Commands.exists(keys.get(6))));
    }
    keys.forEach(key -> client.execute(Commands.delete(key)));
    client.execute(Commands.set(keys.get(1), "written by a client"));

    Cli.Result refusal = Cli.run("import", configOption, progressOption, file);
    assertThat(refusal.exitCode()).isOne();
    assertThat(refusal.errorOutput()).contains("orders.jsonl:1 ", "--keep-deleted", "--restart");
    assertThat(keys).filteredOn(key -> client.execute(Commands.exists(key))).hasSize(1);
    Cli.assertSucceeds("import", configOption, progressOption, "--restart", file);

    assertThat(keys).allMatch(key -> client.execute(Commands.exists(key)));
  }

  @Test
  void aTwiceInterruptedImportKeepsChangesToFinishedLines() throws Exception {
    startCluster(1, Cli.getLauncher());
    Path file =
        Files.write(
            clusters.createDirectory().resolve("orders.jsonl"),
            IntStream.range(0, 200)
                .mapToObj(number ->
                    "{\"kind\":\"set\",\"key\":\"order:%d\",\"value\":\"%d\"}"
                        .formatted(number == 20 ? 0 : number, number))
                .toList());
    List<Object> arguments =
        List.of(
            "import",
            configOption,
            "--progress-directory=" + backups,
            "--overwrite",
            "--keep-deleted",
            file);
    interruptImport(arguments, "--rate=10", "order:60");
    IntStream.range(0, 15).forEach(number -> client.execute(Commands.delete("order:" + number)));
    client.execute(Commands.set("order:25", "-1"));
    interruptImport(arguments, "--rate=10", "order:90");

    Cli.assertSucceeds(arguments.toArray());

    assertThat(client.execute(Commands.increment("order:25", 0))).isEqualTo(-1);
    assertThat(IntStream.range(0, 15))
        .noneMatch(number -> client.execute(Commands.exists("order:" + number)));
    assertThat(client.execute(Commands.increment("order:199", 0))).isEqualTo(199);
  }

  @Test
  void anImportPublishesNoHashThatAForcedRecoveryHasTruncated() throws Exception {
    startCluster(1, Cli.getLauncher());
    String fields =
        IntStream.range(0, 100)
            .mapToObj(number -> "\"%d\":\"%s\"".formatted(number, "x".repeat(100_000)))
            .collect(Collectors.joining(","));
    Path file =
        Files.writeString(
            clusters.createDirectory().resolve("order.jsonl"),
            "{\"kind\":\"hash\",\"key\":\"order\",\"fields\":{%s}}".formatted(fields));
    MemberName survivor = findFollower(GROUP);

    try (Cli command =
        Cli.start("import", configOption, "--progress-directory=" + backups, "--rate=200", file)) {
      Conditions.waitUntil("the first batches", () -> countFields() > 10);
      cluster.kill(List.of(survivor));
      long expectedCount = Math.min(100, countFields() + 10);
      Conditions.waitUntil("further batches", () -> countFields() >= expectedCount);
      forceRecovery(GROUP, survivor);
      var _ = command.waitForExit();
    }

    assertThat(client.execute(Commands.getFields("order")).size()).isIn(0, 100);
    Cli.assertSucceeds(
        "import", configOption, "--progress-directory=" + backups, "--restart", file);
    assertThat(client.execute(Commands.getFields("order")).size()).isEqualTo(100);
    // An existing key fails another condition than a truncated temporary key, and is no error.
    Cli.assertSucceeds("import", configOption, "--progress-directory=" + backups, file);
  }

  @Test
  void anImportFailsIfAForcedRecoveryHasLostWholeRecords() throws Exception {
    startCluster(1, Cli.getLauncher());
    List<String> keys = IntStream.range(0, 300).mapToObj(number -> "order:" + number).toList();
    Path file =
        Files.write(
            clusters.createDirectory().resolve("orders.jsonl"),
            keys.stream()
                .map("{\"kind\":\"set\",\"key\":\"%s\",\"value\":\"1\"}"::formatted)
                .toList());
    String progressOption = "--progress-directory=" + backups;
    MemberName survivor = findFollower(GROUP);
    cluster.kill(List.of(survivor));

    try (Cli command = Cli.start("import", configOption, progressOption, "--rate=30", file)) {
      Conditions.waitUntil("the first records", () -> client.execute(Commands.exists(keys.get(9))));
      forceRecovery(GROUP, survivor);
      Cli.Result result = command.waitForExit();
      assertThat(result.exitCode()).as(result.toString()).isOne();
      assertThat(result.errorOutput()).contains("group 0 was force-recovered");
    }

    assertThat(Cli.run("import", configOption, progressOption, "--keep-deleted", file).exitCode())
        .isOne();
    Cli.assertSucceeds("import", configOption, progressOption, "--restart", file);
    assertThat(keys).allMatch(key -> client.execute(Commands.exists(key)));
  }

  @Test
  void theArchiverTakesABackupAfterARemovalAndAfterADamagedManifest() throws Exception {
    startCluster(2, Cli.getLauncher());
    client.execute(Commands.set(HIGH_KEY, "1"));
    startArchiver().getProcess().destroyForcibly().waitFor();
    Cli.assertSucceeds("move-slots", configOption, "--slots=8192-16383", "--to=0");
    Cli.assertSucceeds("remove-group", configOption, "--group=1");

    try (Cli archiver = Cli.start("archive", configOption, "--directory=" + backups)) {
      archiver.waitForOutput("Group 0: current");
      assertThat(backups.resolve("backup-000002")).exists();
      assertThat(exportAt(Instant.now())).contains(HIGH_KEY);
    }

    Files.writeString(backups.resolve("backup-000002/manifest.json"), "{");
    try (Cli archiver = Cli.start("archive", configOption, "--directory=" + backups)) {
      archiver.waitForOutput("Group 0: current");
      assertThat(backups.resolve("backup-000003")).exists();
    }
  }

  @Test
  void aRunningArchiverReportsARemovedGroup() throws Exception {
    startCluster(2, Cli.getLauncher());
    Cli archiver = startArchiver();

    Cli.assertSucceeds("move-slots", configOption, "--slots=8192-16383", "--to=0");
    Cli.assertSucceeds("remove-group", configOption, "--group=1");

    archiver.waitForOutput("Group 1: removed");
  }

  @Test
  void aRunningArchiverReplacesADamagedManifest() throws Exception {
    startCluster(1, Cli.getLauncher());
    client.execute(Commands.set(LOW_KEY, "1"));
    Cli archiver = startArchiver();

    Files.writeString(backups.resolve("backup-000001/manifest.json"), "{");

    archiver.waitForOutput("Wrote backup-000002");
    assertThat(exportAt(Instant.now())).contains(LOW_KEY);
  }

  @Test
  void theArchiverReplacesABackupWithADamagedFile() throws Exception {
    startCluster(1, Cli.getLauncher());
    client.execute(Commands.set(LOW_KEY, "1"));
    createBackup();
    Files.writeString(backups.resolve("backup-000001/group-0/CURRENT"), "");

    startArchiver();

    assertThat(exportAt(Instant.now())).contains(LOW_KEY);
  }

  @Test
  void aRunningArchiverReplacesABackupAndASegmentWithAFlippedBit() throws Exception {
    startCluster(1, Cli.getLauncher());
    Cli archiver = startArchiver();

    flipFirstBit(backups.resolve("backup-000001/group-0/CURRENT"));
    archiver.waitForOutput("Wrote backup-000002");

    client.execute(Commands.set(LOW_KEY, "1"));
    assertThat(exportAt(Instant.now())).contains(LOW_KEY);
    try (Stream<Path> files = Files.walk(backups.resolve("archive"))) {
      flipFirstBit(
          files.filter(file -> file.toString().endsWith(".log")).findFirst().orElseThrow());
    }
    archiver.waitForOutput("Wrote backup-000003");
    assertThat(exportAt(Instant.now())).contains(LOW_KEY);
  }

  @Test
  void anAddedGroupIsRestoredFromABackupThatPrecedesIt() throws Exception {
    startCluster(1, Cli.getLauncher());
    startArchiver();
    // The lock of a running backup keeps the archiver from taking one.
    try (LocalDisk lock = LocalDisk.lock(backups)) {
      lock.lockForWriting();
      client.execute(Commands.set(HIGH_KEY, "1"));
      cluster.addGroups(2);
      Cli.assertSucceeds("move-slots", configOption, "--slots=8192-16383", "--to=1");
      client.execute(Commands.set(HIGH_KEY + "2", "1"));
      Instant time = Instant.now();

      assertThat(exportAt(time)).isEmpty();
      Path directory = clusters.createDirectory();
      assertThat(runExport(directory, "--backup=" + backups, "--time=" + time).exitCode()).isZero();
      assertThat(Files.readAllLines(directory.resolve("group-1.jsonl"))).hasSize(2);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 20", "false, 60", "true, 60"})
  void aRollbackOfAllVolumesDoesNotMixTwoLogs(boolean hasOnlyBackup, int newKeyCount)
      throws Exception {
    startCluster(1, Cli.getLauncher());
    assertRollbackMixesNoLogs(hasOnlyBackup, newKeyCount);
  }

  /** Writes one key first, and returns the copies. */
  private Map<MemberName, Path> restartWithCopiedVolumes() throws Exception {
    client.execute(Commands.set(LOW_KEY, "1"));
    cluster.killAll();
    Map<MemberName, Path> copies = new HashMap<>();
    for (MemberName member : cluster.getLocalNames()) {
      copies.put(
          member,
          cluster.getVolumes().copyIdleVolume(member, cluster.getVolumes().getVolume(member)));
    }
    cluster.startAll();
    cluster.waitUntilHealthy();
    return copies;
  }

  private void rollBackVolumes(Map<MemberName, Path> copies) throws Exception {
    cluster.killAll();
    for (Map.Entry<MemberName, Path> copy : copies.entrySet()) {
      cluster.getVolumes().attachVolume(copy.getKey(), copy.getValue());
    }
    cluster.startAll();
    cluster.waitUntilHealthy();
    client = clusters.connect(cluster);
  }

  private void assertRollbackMixesNoLogs(boolean hasOnlyBackup, int newKeyCount) throws Exception {
    Map<MemberName, Path> copies = restartWithCopiedVolumes();
    Cli archiver = startArchiver();
    writeKeys("lost:", 20);
    Instant lostTime = Instant.now();
    assertThat(exportAt(lostTime)).contains("lost:19");
    archiver.getProcess().destroyForcibly().waitFor();
    if (hasOnlyBackup) {
      Directories.deleteTree(backups.resolve("archive"));
      createBackup();
    }
    rollBackVolumes(copies);
    writeKeys("new:", newKeyCount);
    Instant unarchivedTime = Instant.now();

    startArchiver();

    assertThat(exportAt(Instant.now())).doesNotContain("lost:").hasLineCount(1 + newKeyCount);
    assertThat(
            runExport(clusters.createDirectory(), "--backup=" + backups, "--time=" + unarchivedTime)
                .errorOutput())
        .contains("does not cover");
    if (!hasOnlyBackup) {
      assertThat(exportAt(lostTime)).doesNotContain("new:").hasLineCount(21);
    }
  }

  @Test
  void theArchiverFollowsAGroupThatItsConfigurationLacks() throws Exception {
    startCluster(1, Cli.getLauncher());
    Path configFile = cluster.getConfig().getFile().toAbsolutePath();
    Path outdatedConfig =
        Files.copy(configFile, clusters.createDirectory().resolve(configFile.getFileName()));
    for (String name : List.of("secrets", "addresses")) {
      Files.createSymbolicLink(
          outdatedConfig.resolveSibling(name), configFile.resolveSibling(name));
    }

    try (Cli archiver = Cli.start("archive", "--config", outdatedConfig, "--directory", backups)) {
      archiver.waitForOutput("Group 0: current");
      cluster.addGroups(2);
      Cli.assertSucceeds("move-slots", configOption, "--slots=8192-16383", "--to=1");
      client.execute(Commands.set(HIGH_KEY, "1"));
      Instant time = Instant.now();

      archiver.waitForOutput("Group 1: current");
      assertThat(exportAt(time)).isEmpty();
      Path directory = clusters.createDirectory();
      assertThat(runExport(directory, "--backup=" + backups).exitCode()).isZero();
      assertThat(directory.resolve("group-1.jsonl")).content().contains(HIGH_KEY);
    }
  }

  @Test
  void theArchiverIsNotCurrentWhileItsBackupIsDatedInTheFuture() throws Exception {
    startCluster(1, Cli.getLauncher());
    createBackup();
    editManifest(
        "backup-000001", "(\"time_millis\": )\\d+", "$1" + Instant.now().plus(SKEW).toEpochMilli());

    try (Cli archiver = Cli.start("archive", configOption, "--directory=" + backups)) {
      archiver.waitForOutput("Group 0: waiting for its clock to reach the time of the backup");
    }

    // This is the state after a correction of the archiver's own clock.
    editManifest("backup-000001", "(\"started_at\": \")[^\"]+", "$1" + Instant.now().plus(SKEW));
    startArchiver();
    assertThat(backups.resolve("backup-000002")).exists();
  }

  @Test
  void aLeaderWhoseClockIsAheadArchivesNoFutureTimeWhileAFollowerIsDown() throws Exception {
    ClockFaults clocks = new ClockFaults(clusters.createDirectory(), Cli.getLauncher());
    startCluster(1, clocks.getLauncher());
    clocks.setSkew(cluster.waitForLeader(GROUP), SKEW);
    cluster.kill(List.of(findFollower(GROUP)));
    client.execute(Commands.set(HIGH_KEY, "1"));
    startArchiver();
    client.execute(Commands.set(LOW_KEY, "1"));

    assertThat(exportAt(Instant.now())).contains(LOW_KEY);
  }

  @Test
  void laterTimesAreRestoredAfterTheClocksOfAnIdleGroupAreSetBack() throws Exception {
    ClockFaults clocks = new ClockFaults(clusters.createDirectory(), Cli.getLauncher());
    List<MemberName> members = new ClusterLayout("orders", 1, 3, 0).getMembers(GROUP);
    startCluster(1, clocks.getLauncher());
    Cli archiver = startArchiver();
    restartWithSkew(clocks, members, SKEW);
    client.execute(Commands.set(HIGH_KEY, "1"));
    assertThat(exportAt(Instant.now().plus(SKEW).plusSeconds(1))).contains(HIGH_KEY);
    restartWithSkew(clocks, members, Duration.ZERO);
    archiver.waitForOutput("Wrote backup-000002");
    client.execute(Commands.set(LOW_KEY, "1"));

    assertThat(exportAt(Instant.now())).contains(HIGH_KEY, LOW_KEY);
  }

  /** A running group would hold the step instead of following it. */
  private void restartWithSkew(ClockFaults clocks, List<MemberName> members, Duration skew)
      throws Exception {
    cluster.kill(members);
    for (MemberName member : members) {
      clocks.setSkew(member, skew);
    }
    cluster.start(members);
    cluster.waitUntilHealthy();
  }

  private void startCluster(int groupCount, Launcher launcher) throws Exception {
    cluster =
        clusters.start(
            clusters.create(new ClusterLayout("orders", groupCount, 3, 0), 0, Map.of(), launcher));
    client = clusters.connect(cluster);
    configOption = "--config=" + cluster.getConfig().getFile();
    backups = clusters.createDirectory();
  }

  private void configureSecondGroup() throws Exception {
    Cli.assertSucceeds(
        "add-groups",
        configOption,
        "--total=2",
        "--no-wait",
        "--base-port=" + clusters.closeLater(PortRange.reserve(30)).getBasePort());
  }

  /** Recovers {@code group} from the volume of {@code survivor}, which is stopped. */
  private void forceRecovery(GroupId group, MemberName survivor, String... options)
      throws Exception {
    List<MemberName> members = cluster.getLayout().getMembers(group);
    List<MemberName> lostMembers = members.stream().filter(name -> !name.equals(survivor)).toList();
    cluster.kill(lostMembers);
    for (MemberName name : lostMembers) {
      cluster.getVolumes().attachVolume(name, cluster.getVolumes().createEmptyVolume(name));
    }
    cluster.start(members);
    cluster.waitUntil(group, status -> status.advice().contains("force-recover"));
    Cli.assertSucceeds(
        Stream.concat(
                Stream.of("force-recover", configOption, "--group=" + group, "--accept-data-loss"),
                Stream.of(options))
            .toArray());
  }

  /** Returns the number of fields of all keys, which must be few. */
  private long countFields() {
    Command<Reply> scan = Command.read("SCAN".getBytes(UTF_8), "0".getBytes(UTF_8)).withSlot(0);
    Reply.Array keys = (Reply.Array) ((Reply.Array) client.execute(scan)).elements().getLast();
    return keys.elements().stream()
        .map(key -> Command.read("HLEN".getBytes(UTF_8), ((Reply.Bulk) key).toBytes()))
        .mapToLong(command -> ((Reply.Int) client.execute(command)).value())
        .sum();
  }

  private void writeKeys(String prefix, int keyCount) {
    IntStream.range(0, keyCount)
        .forEach(number -> client.execute(Commands.set(prefix + number, "1")));
  }

  private void interruptImport(List<Object> arguments, String rateOption, String lastKey)
      throws Exception {
    try (Cli _ = Cli.start(Stream.concat(arguments.stream(), Stream.of(rateOption)).toArray())) {
      Conditions.waitUntil(lastKey, () -> client.execute(Commands.exists(lastKey)));
    }
  }

  private static void flipFirstBit(Path file) throws Exception {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      int firstByte = content.read();
      content.seek(0);
      content.write(firstByte ^ 0x40);
    }
  }

  private RestorePoint selectBackup() throws Exception {
    return clusters.closeLater(BackupSource.open(backups)).getPoints().selectBackup();
  }

  private Cli startArchiver() throws Exception {
    return PointInTimeRestoreTest.startArchiver(clusters, cluster, backups);
  }

  private void createBackup() throws Exception {
    Cli.assertSucceeds("backup", configOption, "--directory=" + backups);
  }

  private void createBackupInProcess(AdminClient admin, Consumer<String> progress)
      throws Exception {
    var _ =
        ClusterBackup.createBackup(
            admin, backups, new ClusterBackup.Options(1, 1L << 30, LocalCluster.TIMEOUT, progress));
  }

  /** Returns the member that a first backup takes as its source. */
  private MemberName findFollower(GroupId group) {
    MemberName leader = cluster.waitForLeader(group);
    return cluster.getLayout().getMembers(group).stream()
        .filter(name -> !name.equals(leader))
        .findFirst()
        .orElseThrow();
  }

  /** Also removes the checksum, which the manifest of an earlier release lacks. */
  private void editManifest(String backupName, String pattern, String replacement)
      throws Exception {
    Path file = backups.resolve(backupName, "manifest.json");
    Files.writeString(
        file,
        Files.readString(file).replaceAll(pattern, replacement).replace("checksum", "unknown"));
  }

  private Cli.Result restoreRecords(String option) throws Exception {
    return Cli.run(
        "restore-records", configOption, "--backup=" + backups, "--delete-others", option);
  }

  /** Returns the lines of group 0, once the archive has reached {@code time}. */
  private String exportAt(Instant time) throws Exception {
    return exportRecords("--backup=" + backups, "--time=" + time);
  }

  private String exportRecords(String... options) throws Exception {
    Poller poller = new Poller(LocalCluster.TIMEOUT, _ -> {});
    while (true) {
      Path directory = clusters.createDirectory();
      Cli.Result result = runExport(directory, options);
      if (!result.errorOutput().contains("it ends at")) {
        assertThat(result.exitCode()).as(result.toString()).isZero();
        return Files.readString(directory.resolve("group-0.jsonl"));
      }
      poller.waitFor("the archive: " + result);
    }
  }

  private static Cli.Result runExport(Path directory, String... options) throws Exception {
    return Cli.run(
        Stream.concat(Stream.of("export", "--directory=" + directory), Stream.of(options))
            .toArray());
  }
}
