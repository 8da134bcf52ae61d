package io.rejoindb.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import io.rejoindb.admin.HttpTransport;
import io.rejoindb.admin.operation.ClusterInitializer;
import io.rejoindb.admin.operation.LossDeclarer;
import io.rejoindb.admin.protocol.Endpoints;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.server.ExitCode;
import io.rejoindb.server.lifecycle.InProcessCluster.Run;
import io.rejoindb.server.node.LifecycleEvent;
import io.rejoindb.transport.TestAddresses;
import io.rejoindb.transport.TestCertificates;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ServerProcessTest {
  @TempDir Path directory;
  private InProcessCluster cluster;

  @AfterEach
  void stopCluster() throws Exception {
    cluster.abortAll();
  }

  @Test
  void handsOverLeadershipBeforeItStops() throws Exception {
    createCluster(1, 3, 0).initialize();
    assertThat(cluster.execute("SET order shipped")).isEqualTo("+OK");
    Run leader = cluster.getRun(cluster.awaitGroup(GroupStatus::available).leader().value());

    assertThat(leader.stop()).isEqualTo(ExitCode.STOPPED);

    assertThat(leader.awaitEvent(ReplicaEvent.Kind.TRANSFER_STARTED)).contains("shutting down");
    assertThat(cluster.execute("GET order")).isEqualTo("shipped");
  }

  @Test
  void waitsForTheLockAndThePortsOfItsPredecessor() throws Exception {
    createCluster(1, 3, 0);
    Run predecessor = cluster.start("t-0-0");
    predecessor.awaitEvent(LifecycleEvent.GENERATION_OPENED);

    Run successor = cluster.start("t-0-0");

    assertThat(successor.awaitEvent(LifecycleEvent.WAITING_FOR_LOCK))
        .contains(Long.toString(ProcessHandle.current().pid()));
    assertThat(successor.logLines()).hasSize(1);
    predecessor.stop();
    successor.awaitEvent(LifecycleEvent.GENERATION_OPENED);
  }

  @Test
  void leavesTheVolumeUntouchedWhileAPortIsInUse() throws Exception {
    int peerPort = Ports.getPeerPort(createCluster(1, 3, 0).getAddress("t-0-0"));
    Run run;
    try (ServerSocket holder = new ServerSocket(peerPort, 1, InetAddress.getLoopbackAddress())) {
      run = cluster.start("t-0-0");

      assertThat(run.awaitEvent(LifecycleEvent.WAITING_FOR_PORT))
          .endsWith(":" + holder.getLocalPort());
      assertThat(cluster.getVolume("t-0-0")).isEmptyDirectory();
    }
    run.awaitEvent(LifecycleEvent.GENERATION_OPENED);
  }

  @Test
  void releasesARefusedVolumeAndStartsOnceItIsReplaced() throws Exception {
    Path volume = Files.createDirectory(createCluster(1, 3, 0).getVolume("t-0-0"));
    Files.writeString(volume.resolve("notes.txt"), "not a volume");

    Run run = cluster.start("t-0-0");

    assertThat(run.awaitEvent(LifecycleEvent.VOLUME_REFUSED)).contains("notes.txt");
    try (LocalDisk disk = LocalDisk.lock(volume)) {
      assertThat(disk.list(LocalDisk.ROOT)).containsExactly("notes.txt");
    }
    replaceByEmptyDirectory(volume);
    run.awaitEvent(LifecycleEvent.GENERATION_OPENED);
  }

  @Test
  void exitsWhenItsVolumeIsReplacedAndNeverWritesToTheNewOne() throws Exception {
    Run run = createCluster(1, 3, 0).start("t-0-0");
    run.awaitEvent(LifecycleEvent.GENERATION_OPENED);

    replaceByEmptyDirectory(cluster.getVolume("t-0-0"));

    assertThat(run.awaitExit()).isEqualTo(ExitCode.VOLUME_FAILED);
    assertThat(cluster.getVolume("t-0-0")).isEmptyDirectory();
  }

  @Test
  void exitsWhenAReplacementSupersedesIt() throws Exception {
    createCluster(2, 3, 1).initialize();

    for (String name : List.of("t-0-1", "t-witness-0")) {
      Run zombie = cluster.getRun(name);
      cluster.start(name, directory.resolve("new-" + name), TestAddresses.assignAddress());

      assertThat(zombie.awaitExit()).as(name).isEqualTo(ExitCode.SUPERSEDED);
      cluster.getAdmin().waitUntilHealthy(InProcessCluster.TIMEOUT);
    }
  }

  @Test
  void aWitnessThatIsSupersededInOneOfItsGroupsRejoinsOnceItsSuccessorIsGone() throws Exception {
    createCluster(2, 3, 1).initialize();
    ClusterConfig config = cluster.getAdmin().getConfig();
    MemberName name = new MemberName("t-witness-0");
    Run survivor = cluster.getRun(name.value());
    // Only group 0 runs while the second process does, so only that group admits it.
    List<MemberName> stoppedMembers = config.getLayout().getMembers(new GroupId(1));
    for (MemberName member : stoppedMembers) {
      cluster.getRun(member.value()).stop();
    }
    Run duplicate =
        cluster.start(name.value(), directory.resolve("duplicate"), TestAddresses.assignAddress());
    survivor.awaitEvent(LifecycleEvent.SUPERSEDED);
    duplicate.stop();
    stoppedMembers.forEach(member -> cluster.start(member.value()));

    awaitReady(name, cluster.getAddress(name.value()), Duration.ofSeconds(5));
    survivor.awaitEvent(LifecycleEvent.SUCCESSOR_GONE);
    assertThat(survivor.exitCode()).isNotDone();
  }

  @Test
  void oneOfTwoWitnessProcessesThatSplitTheGroupsExitsAndTheOtherJoinsAll() throws Exception {
    createCluster(2, 3, 1).initialize();
    MemberName name = new MemberName("t-witness-0");
    // The restart outdates the copy. An empty volume would be a replacement, and never be
    // displaced.
    cluster.getRun(name.value()).stop();
    copyDirectory(cluster.getVolume(name.value()), directory.resolve("duplicate"));
    cluster.start(name.value());
    cluster.getAdmin().waitUntilHealthy(InProcessCluster.TIMEOUT);
    List<MemberName> stoppedMembers = stopSecondGroupAndWitness(name);
    // Group 0 admits the outdated volume first, and group 1 prefers the matching one.
    Address firstAddress = TestAddresses.assignAddress();
    Run first = cluster.start(name.value(), directory.resolve("duplicate"), firstAddress);
    first.awaitEvent(ReplicaEvent.Kind.PROVEN);
    Run second = cluster.start(name.value());
    first.awaitEvent(LifecycleEvent.SUPERSEDED);
    stoppedMembers.forEach(member -> cluster.start(member.value()));

    await()
        .atMost(InProcessCluster.TIMEOUT)
        .until(() -> first.exitCode().isDone() || second.exitCode().isDone());

    boolean hasFirstExited = first.exitCode().isDone();
    assertThat((hasFirstExited ? first : second).awaitExit()).isEqualTo(ExitCode.SUPERSEDED);
    awaitReady(
        name,
        hasFirstExited ? cluster.getAddress(name.value()) : firstAddress,
        InProcessCluster.TIMEOUT);
  }

  @Test
  void emptyWitnessThatOneGroupHasAdmittedJoinsAllBesideItsPredecessor() throws Exception {
    createCluster(2, 3, 1).initialize();
    MemberName name = new MemberName("t-witness-0");
    List<MemberName> stoppedMembers = stopSecondGroupAndWitness(name);
    // Group 0 admits the empty volume first, and group 1 prefers the matching one.
    Address address = TestAddresses.assignAddress();
    Run replacement = cluster.start(name.value(), directory.resolve("empty"), address);
    replacement.awaitEvent(ReplicaEvent.Kind.PROVEN);
    cluster.start(name.value()).awaitEvent(LifecycleEvent.GENERATION_OPENED);

    stoppedMembers.forEach(member -> cluster.start(member.value()));

    awaitReady(name, address, InProcessCluster.TIMEOUT);
    assertThat(replacement.exitCode()).isNotDone();
  }

  /** Returns the members of group 1. */
  private List<MemberName> stopSecondGroupAndWitness(MemberName name) throws Exception {
    List<MemberName> stoppedMembers =
        cluster.getAdmin().getConfig().getLayout().getMembers(new GroupId(1));
    for (MemberName member : stoppedMembers) {
      cluster.getRun(member.value()).stop();
    }
    cluster.getRun(name.value()).stop();
    return stoppedMembers;
  }

  private void awaitReady(MemberName name, Address address, Duration timeout) {
    var probe =
        new HttpTransport.Request(Endpoints.READY_PROBE, null, null, InProcessCluster.TIMEOUT);
    var transport = new HttpTransport(cluster.getAdmin().getConfig());
    await().atMost(timeout).until(() -> transport.send(name, address, probe).isOk());
  }

  @Test
  void recoversAWriteThatOnlyTwoExchangedVolumesHold() throws Exception {
    createCluster(1, 5, 0).initialize();
    List<String> rolledBack = List.of("t-0-2", "t-0-3", "t-0-4");
    for (String name : rolledBack) {
      copyConsistently(cluster.getVolume(name), directory.resolve("copy-" + name));
    }
    assertThat(cluster.execute("SET order shipped")).isEqualTo("+OK");
    cluster.awaitGroup(ServerProcessTest::hasNoLag);
    cluster.abortAll();

    cluster.start("t-0-0", cluster.getVolume("t-0-1"), null).awaitEvent(LifecycleEvent.LOG_OFFERED);
    cluster.start("t-0-1", cluster.getVolume("t-0-0"), null).awaitEvent(LifecycleEvent.LOG_OFFERED);
    rolledBack.forEach(name -> cluster.start(name, directory.resolve("copy-" + name), null));

    assertThat(cluster.execute("GET order")).isEqualTo("shipped");
  }

  @Test
  void witnessDonatesAVolumeOnlyWhileItCanLockIt() throws Exception {
    createCluster(1, 5, 1).initialize();
    assertThat(cluster.execute("SET order shipped")).isEqualTo("+OK");
    cluster.awaitGroup(ServerProcessTest::hasNoLag);
    cluster.abortAll();
    Run donor = cluster.start("t-witness-0", cluster.getVolume("t-0-0"), null);
    donor.awaitEvent(LifecycleEvent.LOG_OFFERED);

    try (LocalDisk _ = LocalDisk.lock(cluster.getVolume("t-0-0"))) {
      cluster.start("t-0-0", cluster.getVolume("t-witness-0"), null);
      List.of("t-0-1", "t-0-2", "t-0-3", "t-0-4").forEach(cluster::start);

      assertThat(donor.awaitEvent(LifecycleEvent.LOG_NOT_OFFERED)).contains("is locked");
      cluster.awaitGroup(group -> group.waitingFor().equals(List.of(new MemberName("t-0-0"))));
    }
    assertThat(cluster.execute("GET order")).isEqualTo("shipped");
  }

  @Test
  void offersAVolumeAgainAfterItsOwnerHasUsedIt() throws Exception {
    createCluster(1, 3, 0).initialize();
    cluster.abortAll();
    Run donor = cluster.start("t-0-1", cluster.getVolume("t-0-0"), null);
    donor.awaitEvent(LifecycleEvent.LOG_OFFERED);

    Run owner = cluster.start("t-0-0");
    owner.awaitEvent(LifecycleEvent.GENERATION_OPENED);
    owner.stop();

    await()
        .atMost(InProcessCluster.TIMEOUT)
        .untilAsserted(() ->
            assertThat(donor.logLines())
                .filteredOn(line -> line.contains("LOG_OFFERED"))
                .hasSize(2));
  }

  @Test
  void doesNotOfferAVolumeWhoseOnlyLogIsSetAside() throws Exception {
    createCluster(1, 3, 0).initialize();
    cluster.awaitGroup(ServerProcessTest::hasNoLag);
    cluster.abortAll();
    Path volume = cluster.getVolume("t-0-0");
    try (var files = Files.walk(volume)) {
      Files.writeString(
          files.filter(file -> file.endsWith("CURRENT")).findFirst().orElseThrow(), "corrupt");
    }
    Run owner = cluster.start("t-0-0");
    owner.awaitEvent(LifecycleEvent.GENERATION_OPENED);
    owner.stop();

    Run donor = cluster.start("t-0-1", volume, null);

    assertThat(donor.awaitEvent(LifecycleEvent.LOG_NOT_OFFERED)).contains("no history");
  }

  @Test
  @ExpectedToFail(
      value = "A process refuses another member's volume, even while its group has a leader",
      withExceptions = AssertionError.class)
  void rejoinsOnAnotherMembersVolumeWhileItsGroupHasALeader() throws Exception {
    createCluster(1, 5, 0).initialize();
    cluster.getRun("t-0-3").stop();
    cluster.getRun("t-0-4").stop();
    cluster.awaitGroup(GroupStatus::available);

    Run run = cluster.start("t-0-3", cluster.getVolume("t-0-4"), null);
    cluster.start("t-0-4", directory.resolve("empty"), null);

    String openedEvent = "event=" + LifecycleEvent.GENERATION_OPENED;
    assertThatNoException()
        .isThrownBy(() ->
            await()
                .atMost(Duration.ofSeconds(3))
                .until(() -> run.logLines().toString().contains(openedEvent)));
    cluster.getAdmin().waitUntilHealthy(InProcessCluster.TIMEOUT);
  }

  @Test
  void acceptsDeclareLostForAMemberOnARefusedVolume() throws Exception {
    createCluster(1, 3, 0).initialize();
    cluster.abortAll();
    List<MemberName> refusing = List.of(new MemberName("t-0-0"));
    replaceByEmptyDirectory(cluster.getVolume("t-0-0"));
    Files.writeString(cluster.getVolume("t-0-0").resolve("notes.txt"), "not a volume");
    cluster.startAll();
    cluster.getRun("t-0-0").awaitEvent(LifecycleEvent.VOLUME_REFUSED);
    cluster.awaitGroup(group -> group.waitingFor().equals(refusing));

    assertThat(new LossDeclarer(cluster.getAdmin()).declareLost(refusing))
        .allMatch(LossDeclarer.Outcome::succeeded);

    assertThat(cluster.execute("SET order shipped")).isEqualTo("+OK");
  }

  @Test
  void aWitnessPassesItsProbesWithoutARemovedGroup() throws Exception {
    createCluster(2, 3, 1).initialize();
    ClusterConfig config = cluster.getAdmin().getConfig();
    GroupId removed = new GroupId(1);
    config.writeLayout(config.getLayout().withoutGroup(removed));
    for (MemberName name : config.getLayout().getMembers(removed)) {
      cluster.getRun(name.value()).stop();
    }
    var probe =
        new HttpTransport.Request(
            Endpoints.SAFE_TO_STOP_PROBE, null, null, InProcessCluster.TIMEOUT);

    await()
        .atMost(InProcessCluster.TIMEOUT)
        .until(() ->
            new HttpTransport(config)
                .send(new MemberName("t-witness-0"), cluster.getAddress("t-witness-0"), probe)
                .isOk());
  }

  @Test
  void aWitnessWithoutGroupsIsReadyAndStops() throws Exception {
    createCluster(1, 3, 1);
    ClusterConfig config = cluster.getAdmin().getConfig();
    config.writeLayout(config.getLayout().withAddedGroups(1).withoutGroup(new GroupId(0)));
    Run witness = cluster.start("t-witness-0");
    var probe =
        new HttpTransport.Request(Endpoints.READY_PROBE, null, null, InProcessCluster.TIMEOUT);

    await()
        .atMost(InProcessCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() ->
            new HttpTransport(config)
                .send(new MemberName("t-witness-0"), cluster.getAddress("t-witness-0"), probe)
                .isOk());
    witness.stop();
    assertThat(witness.awaitExit()).isEqualTo(ExitCode.STOPPED);
  }

  @Test
  void rejoinsWithoutExitingAfterAForcedRecovery() throws Exception {
    createCluster(1, 5, 1).initialize();
    assertThat(cluster.execute("SET order shipped")).isEqualTo("+OK");
    cluster.awaitGroup(ServerProcessTest::hasNoLag);
    cluster.abortAll();
    for (String name : List.of("t-0-2", "t-0-3", "t-0-4")) {
      replaceByEmptyDirectory(cluster.getVolume(name));
    }
    cluster.startAll();
    cluster.awaitGroup(group -> group.obstacle() == RecoveryObstacle.Kind.TOO_FEW_MATCHING_VOLUMES);

    InProcessCluster.forceRecovery(cluster.getAdmin(), Set.of(), _ -> {});

    cluster.awaitGroup(GroupStatus::healthy);
    cluster.getRun("t-witness-0").awaitEvent(LifecycleEvent.HISTORY_REPLACED);
    assertThat(
            Stream.of("t-0-0", "t-0-1").flatMap(name -> cluster.getRun(name).logLines().stream()))
        .anyMatch(line -> line.contains("event=" + LifecycleEvent.HISTORY_REPLACED));
    assertThat(cluster.execute("GET order")).isEqualTo("shipped");
  }

  @Test
  void movesALeaderAwayFromAMachineThatHasTwo() throws Exception {
    ClusterLayout layout = new ClusterLayout("t", 2, 3, 0);
    cluster = new InProcessCluster(directory, layout, Map.of("timing.warm_up_time", "1s"));
    for (MemberName name : layout.getAllProcesses()) {
      String host = name.value().endsWith("-2") ? "localhost" : "127.0.0.1";
      Address address = new Address(host, cluster.getAddress(name.value()).port());
      cluster.start(name.value(), cluster.getVolume(name.value()), address);
    }

    ClusterInitializer.initialize(cluster.getAdmin(), InProcessCluster.createPoller());

    await()
        .atMost(InProcessCluster.TIMEOUT)
        .untilAsserted(() ->
            assertThat(cluster.getAdmin().getStatus().groups())
                .allMatch(GroupStatus::available)
                .filteredOn(group -> group.leader().value().endsWith("-2"))
                .hasSize(1));
  }

  @Test
  void formsAGroupOverTlsAndReloadsTheCertificates() throws Exception {
    Path tlsDirectory = directory.resolve("tls");
    var files = TestCertificates.writeFiles(tlsDirectory);
    Map<String, Object> settings = InProcessCluster.createTlsSettings(files);
    cluster = new InProcessCluster(directory, new ClusterLayout("t", 1, 3, 0), settings);

    cluster.initialize();
    TestCertificates.writeFiles(tlsDirectory);

    cluster.getRun("t-0-0").awaitEvent(LifecycleEvent.CERTIFICATES_RELOADED);
  }

  @Test
  void explainsAnInvalidNameAndCreatesNothing() throws Exception {
    createCluster(1, 3, 0);

    Run unknownName = cluster.start("t-7-0");

    assertThat(unknownName.awaitExit()).isEqualTo(ExitCode.INVALID_CONFIGURATION);
    assertThat(unknownName.logLines()).singleElement().asString().contains("t-7-0 is not a member");
    assertThat(cluster.getVolume("t-7-0")).doesNotExist();
  }

  private InProcessCluster createCluster(int groupCount, int groupSize, int witnessCount)
      throws IOException {
    ClusterLayout layout = new ClusterLayout("t", groupCount, groupSize, witnessCount);
    cluster = new InProcessCluster(directory, layout, Map.of());
    return cluster;
  }

  static boolean hasNoLag(GroupStatus group) {
    return group.members().stream()
        .allMatch(member -> member.witness() || Long.valueOf(0).equals(member.lagEntryCount()));
  }

  static void replaceByEmptyDirectory(Path volume) throws IOException {
    Files.move(volume, volume.resolveSibling("old-" + volume.getFileName()));
    Files.createDirectory(volume);
  }

  /** Repeats a copy during which a file changed. A concurrent flush would make it corrupt. */
  private void copyConsistently(Path source, Path target) {
    await()
        .atMost(InProcessCluster.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .ignoreExceptions()
        .untilAsserted(() -> {
          Path copy = Files.createTempDirectory(directory, "attempt").resolve("volume");
          List<String> fileStates = listFileStates(source);
          copyDirectory(source, copy);
          assertThat(listFileStates(source)).isEqualTo(fileStates);
          Files.move(copy, target);
        });
  }

  private static List<String> listFileStates(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .map(Path::toFile)
          .map(file -> file + " " + file.length() + " " + file.lastModified())
          .toList();
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
