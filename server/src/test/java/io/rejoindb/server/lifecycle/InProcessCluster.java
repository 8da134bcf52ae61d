package io.rejoindb.server.lifecycle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.operation.ClusterInitializer;
import io.rejoindb.admin.operation.ForcedRecovery;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.config.TlsFiles;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.server.ExitCode;
import io.rejoindb.server.ServerOptions;
import io.rejoindb.transport.TestAddresses;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A cluster named {@code t} whose processes are threads of the test's JVM. */
final class InProcessCluster {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final GroupId GROUP = new GroupId(0);

  /** One started {@link ServerProcess}. */
  record Run(ServerProcess process, FutureTask<ExitCode> exitCode, List<String> logLines) {
    ExitCode awaitExit() throws Exception {
      return exitCode.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    ExitCode stop() throws Exception {
      process.requestStop("the test asked for it");
      return awaitExit();
    }

    /** Returns the first log line of an event of {@code kind}, waiting for it if necessary. */
    String awaitEvent(Enum<?> kind) {
      Predicate<String> isExpected = line -> line.contains(" event=" + kind + " ");
      return await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(10))
          .until(() -> List.copyOf(logLines), lines -> lines.stream().anyMatch(isExpected))
          .stream()
          .filter(isExpected)
          .findFirst()
          .orElseThrow();
    }
  }

  private final Path directory;
  private final ClusterConfig config;
  private final AdminClient admin;
  private final Map<MemberName, Address> addresses = new HashMap<>();
  private final Map<String, Run> latestRuns = new HashMap<>();
  private final List<Run> runs = new ArrayList<>();

  InProcessCluster(Path directory, ClusterLayout layout, Map<String, Object> settings)
      throws IOException {
    this.directory = directory;
    layout.getAllProcesses().forEach(name -> addresses.put(name, TestAddresses.assignAddress()));
    config = ConfigCreator.createCluster(directory.resolve("config"), layout, addresses, settings);
    admin = AdminClient.open(config);
  }

  AdminClient getAdmin() {
    return admin;
  }

  Path getVolume(String name) {
    return directory.resolve(name);
  }

  Address getAddress(String name) {
    return addresses.get(new MemberName(name));
  }

  Run getRun(String name) {
    return latestRuns.get(name);
  }

  void initialize() {
    startAll();
    ClusterInitializer.initialize(admin, createPoller());
    admin.waitUntilHealthy(TIMEOUT);
  }

  void startAll() {
    addresses.keySet().forEach(name -> start(name.value()));
  }

  Run start(String name) {
    return start(name, getVolume(name), null);
  }

  ServerOptions createOptions(String name, Path volume, Address listenAddress) {
    MemberKind kind = name.contains("witness") ? MemberKind.WITNESS : MemberKind.DATA;
    return new ServerOptions(
        kind, config.getFile(), new MemberName(name), volume, listenAddress, null, null);
  }

  Run start(String name, Path volume, Address listenAddress) {
    return start(name, createOptions(name, volume, listenAddress));
  }

  /** Starts a data member that advertises another address than it listens on. */
  Run start(String name, Path volume, Address listenAddress, Address advertisedAddress) {
    return start(
        name,
        new ServerOptions(
            MemberKind.DATA,
            config.getFile(),
            new MemberName(name),
            volume,
            listenAddress,
            advertisedAddress,
            null));
  }

  private Run start(String name, ServerOptions options) {
    List<String> logLines = new CopyOnWriteArrayList<>();
    ServerProcess process = new ServerProcess(options, logLines::add);
    Run run = new Run(process, new FutureTask<>(process::run), logLines);
    Thread.ofPlatform().name(name).daemon().start(run.exitCode());
    runs.add(run);
    latestRuns.put(name, run);
    return run;
  }

  /** Ends every process at once, without announcing it, as a crash would. */
  void abortAll() throws Exception {
    runs.forEach(run -> run.process().reportFailure(new IllegalStateException("aborted")));
    for (Run run : runs) {
      run.awaitExit();
    }
  }

  GroupStatus awaitGroup(Predicate<GroupStatus> condition) {
    return admin.waitUntil(List.of(GROUP), condition, createPoller()).groups().getFirst();
  }

  /** Sends an inline command to the leader until it is answered, and returns the reply's value. */
  String execute(String command) {
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(() -> sendToLeader(command), reply -> !reply.startsWith("-"));
  }

  static Map<String, Object> createTlsSettings(TlsFiles files) {
    return Map.of(
        "tls.enabled", true,
        "tls.certificate_file", files.certificateFile().toString(),
        "tls.private_key_file", files.privateKeyFile().toString(),
        "tls.ca_file", files.caFile().toString());
  }

  static Poller createPoller() {
    return new Poller(TIMEOUT, _ -> {});
  }

  private String sendToLeader(String command) throws IOException {
    GroupStatus group = awaitGroup(GroupStatus::available);
    Address address = group.findMember(group.leader()).orElseThrow().address();
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write((command + "\r\n").getBytes(UTF_8));
      BufferedReader input =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      String line = input.readLine();
      return line.startsWith("$") && !line.equals("$-1") ? input.readLine() : line;
    }
  }

  /** Does what {@code force-recover} does, and returns the outcome's detail. */
  public static String forceRecovery(
      AdminClient client, Set<MemberName> lostMembers, Consumer<String> progress) {
    ForcedRecovery recovery = new ForcedRecovery(client, lostMembers);
    List<ForcedRecovery.Outcome> outcomes =
        recovery.recoverGroups(List.of(GROUP), TIMEOUT, progress);
    recovery.assignSlots(outcomes, new Poller(TIMEOUT, _ -> {}));
    return outcomes.getFirst().detail();
  }
}
