package io.rejoindb.acceptance.operations;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.acceptance.fixture.Launchers;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.transport.Hello;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The native executable takes nothing from its builder, and is interchangeable with the JVM. */
@Execution(ExecutionMode.CONCURRENT)
class NativeRuntimeTest {
  private static final ClusterLayout GROUP_OF_THREE = new ClusterLayout("orders", 1, 3, 0);
  private static final int START_COUNT = 4;

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void identicalStartsShareNoGenerationOrInstanceOrNonce() throws Exception {
    LocalCluster cluster = createCluster(GROUP_OF_THREE, "true");
    MemberName name = cluster.getLocalNames().getFirst();
    Address peer = cluster.getAddresses().getAddress(cluster.getLocalNames().getLast());
    List<Object> values = new ArrayList<>();

    // A process that another test is starting can hold a closed listener, so it is opened once.
    try (ServerSocket listener =
        new ServerSocket(Ports.getPeerPort(peer), 0, InetAddress.getByName(peer.host()))) {
      for (int start = 0; start < START_COUNT; start++) {
        cluster.getVolumes().attachVolume(name, cluster.getVolumes().createEmptyVolume(name));
        listener.setSoTimeout((int) LocalCluster.TIMEOUT.toMillis());
        ServerProcess process = cluster.start(name);
        process.waitForEvent("GENERATION_OPENED", LocalCluster.TIMEOUT);
        Hello hello = readHello(listener);
        values.add(findMatch("generation (.+) on an empty volume", process.readLog()));
        values.add(hello.sender().instanceId());
        values.add(hello.nonce());
        process.kill();
        closePendingConnections(listener);
      }
    }

    assertThat(values).doesNotHaveDuplicates();
  }

  /** A replica would answer a repeated token with the first reply, and not increment again. */
  @Test
  void identicalGatewaysShareNoToken() throws Exception {
    LocalCluster cluster = clusters.start(createCluster(GROUP_OF_THREE, "true"));

    for (int start = 1; start <= START_COUNT; start++) {
      ServerProcess gateway = cluster.startGateway();
      try (RespConnection connection = new RespConnection(gateway.getAddress())) {
        assertThat(connection.call("INCR", "count")).isEqualTo(Reply.integer(start));
      }
      gateway.kill();
    }
  }

  /** The JDK's Java code for AES-GCM copies a snapshot at a tenth of the rate. */
  @Test
  void encryptsWithTheInstructionsOfTheCpu() throws Exception {
    LocalCluster cluster = createCluster(GROUP_OF_THREE, "true");
    ServerProcess process = cluster.start(cluster.getLocalNames().getFirst());
    process.waitForEvent("LISTENING", LocalCluster.TIMEOUT);

    String executable =
        Files.readString(Path.of("/proc/" + process.getHandle().pid(), "exe"), ISO_8859_1);

    assertThat(List.of("StubsGen_aesEncrypt", "StubsGen_ghashProcessBlocks"))
        .allMatch(executable::contains);
  }

  /** Growing the table later would stall the thread that accepts a connection. */
  @Test
  void startsWithADescriptorTableForThousandsOfConnections() throws Exception {
    LocalCluster cluster = createCluster(GROUP_OF_THREE, "ulimit -n 4096 && ulimit -S -n 1024");
    ServerProcess process = cluster.start(cluster.getLocalNames().getFirst());
    process.waitForEvent("LISTENING", LocalCluster.TIMEOUT);

    String status = Files.readString(Path.of("/proc/" + process.getHandle().pid(), "status"));

    assertThat(Integer.parseInt(findMatch("FDSize:\\s+(\\d+)", status)))
        .isGreaterThanOrEqualTo(4096);
  }

  /** The process has a mount namespace of its own, in which files stand in for its cgroup. */
  @ParameterizedTest
  @CsvSource({"2, 512, 1, 2520", "4, 768, 2, 3780"})
  void sizesItselfByItsCgroup(
      int cpuQuota, long memoryMib, int expectedLoopCount, int expectedClientLimit)
      throws Exception {
    ExternalPrograms.requireCondition(
        "this user may create a mount namespace",
        ExternalPrograms.runProgram("unshare", "--mount", "true"));
    Path cgroup = clusters.createDirectory();
    Files.writeString(cgroup.resolve("cpu.max"), cpuQuota + "00000 100000\n");
    Files.writeString(cgroup.resolve("memory.max"), (memoryMib << 20) + "\n");
    // These are the mount points of cgroup v1.
    Files.createSymbolicLink(cgroup.resolve("cpu"), Path.of("."));
    Files.createSymbolicLink(cgroup.resolve("memory"), Path.of("."));
    String setupCommand =
        """
        { [ -n "$IS_UNSHARED" ] || IS_UNSHARED=true exec unshare --mount "$0" "$@"; } &&
        mount --bind '%s' /sys/fs/cgroup\
        """
            .formatted(cgroup);
    ServerProcess gateway = createCluster(GROUP_OF_THREE, setupCommand).startGateway();

    for (int index = 0; index < 8; index++) {
      RespConnection connection = clusters.closeLater(new RespConnection(gateway.getAddress()));
      assertThat(findMatch("maxclients:(\\d+)", connection.call("INFO").toString()))
          .isEqualTo(Integer.toString(expectedClientLimit));
    }
    assertThat(listThreadNames(gateway))
        .filteredOn(name -> name.startsWith("gateway-"))
        .hasSize(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, expectedLoopCount));
  }

  /** Each runtime reads the other's log, store, checksums and messages. */
  @Test
  void mixedGroupKeepsItsDataWhenEveryVolumeMovesToTheOtherRuntime() throws Exception {
    Path patternFile = clusters.createDirectory().resolve("jvm-members");
    Files.writeString(patternFile, "--name orders-0-[024] \n");
    LocalCluster cluster =
        createCluster(
            Clusters.createLayout(1, 1),
            "if echo \"$* \" | grep -qEf '%s'; then REJOINDB_RUNTIME=jvm; fi"
                .formatted(patternFile));
    BackgroundLoad load = clusters.startLoad(clusters.start(cluster));
    List<String> firstPrograms = listPrograms(cluster);

    cluster.killAll();
    Files.writeString(patternFile, "--name orders-(0-[13]|witness-0) \n");
    cluster.startAll();
    cluster.waitUntilHealthy();
    load.waitForWrites();

    List<String> secondPrograms = listPrograms(cluster);
    assertThat(firstPrograms).containsOnly("java", "rejoindb-server");
    for (int index = 0; index < firstPrograms.size(); index++) {
      assertThat(secondPrograms.get(index)).isNotEqualTo(firstPrograms.get(index));
    }
    for (MemberName name : cluster.getLocalNames()) {
      assertThat(cluster.getProcess(name).readLog())
          .doesNotContain("CORRUPT", "JOINED_STALE", "JOINED_EMPTY", "on an empty volume");
    }
    load.verify();
  }

  private LocalCluster createCluster(ClusterLayout layout, String setupCommand) throws IOException {
    Launcher launcher = Launchers.createNative(clusters.createDirectory(), setupCommand);
    return clusters.create(layout, 0, Map.of(), launcher);
  }

  private static void closePendingConnections(ServerSocket listener) throws IOException {
    listener.setSoTimeout(10);
    try {
      while (true) {
        listener.accept().close();
      }
    } catch (SocketTimeoutException _) {
      // The backlog is empty.
    }
  }

  private static Hello readHello(ServerSocket listener) throws IOException {
    try (Socket socket = listener.accept()) {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      return Hello.decode(Unpooled.wrappedBuffer(input.readNBytes(input.readInt())));
    }
  }

  private static String findMatch(String regex, String text) {
    Matcher matcher = Pattern.compile(regex).matcher(text);
    assertThat(matcher.find()).as(text).isTrue();
    return matcher.group(1);
  }

  private static List<String> listPrograms(LocalCluster cluster) {
    return cluster.getLocalNames().stream()
        .map(name -> cluster.getProcess(name).getHandle().info().command().orElseThrow())
        .map(command -> Path.of(command).getFileName().toString())
        .toList();
  }

  private static List<String> listThreadNames(ServerProcess process) throws IOException {
    List<String> names = new ArrayList<>();
    try (Stream<Path> tasks = Files.list(Path.of("/proc/" + process.getHandle().pid(), "task"))) {
      for (Path task : tasks.toList()) {
        names.add(Files.readString(task.resolve("comm")));
      }
    }
    return names;
  }
}
