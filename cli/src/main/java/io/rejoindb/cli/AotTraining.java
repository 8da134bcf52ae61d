package io.rejoindb.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.HttpTransport;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.operation.ClusterInitializer;
import io.rejoindb.admin.protocol.Endpoints;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.server.ServerOptions;
import io.rejoindb.server.lifecycle.ServerMain;
import io.rejoindb.server.lifecycle.ServerProcess;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.PortRange;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;

/**
 * Takes a group of three and a witness, all in this JVM, through a first start, load, a restart of
 * the leader, a cold restart and a start with TLS, so that the AOT cache holds the classes and
 * profiles of each.
 */
final class AotTraining {
  private static final ClusterLayout LAYOUT = new ClusterLayout("training", 1, 3, 1);
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final long RESTART_COMMIT_INDEX = 300;

  private record Member(ServerProcess process, Thread thread) {}

  private final Path directory;
  private final ClusterConfig config;
  private final Map<MemberName, Member> members = new HashMap<>();

  private AotTraining(Path directory, PortRange ports, Map<String, Object> settings)
      throws IOException {
    this.directory = directory;
    this.config =
        ConfigCreator.createCluster(
            directory,
            LAYOUT,
            ConfigCreator.assignLoopbackAddresses(LAYOUT, ports.getBasePort()),
            settings);
  }

  /** Runs the workload, with all its files in {@code directory}. */
  static void runWorkload(Path directory) throws IOException, InterruptedException {
    ServerMain.prepareJvm(MemberKind.DATA);
    try (PortRange ports =
        PortRange.reserve(LAYOUT.getAllProcesses().size() * Ports.PORTS_PER_PROCESS)) {
      new AotTraining(directory.resolve("plain"), ports, Map.of()).runSteps();
      new AotTraining(directory.resolve("tls"), ports, Map.of("tls.enabled", true)).runTlsSteps();
    }
  }

  private void runTlsSteps() throws IOException, InterruptedException {
    TrainingCertificate.writeFiles(config.findTlsFiles().orElseThrow());
    initializeCluster();
    stopMembers(LAYOUT.getAllProcesses());
  }

  private void initializeCluster() throws IOException {
    startMembers();
    ClusterInitializer.initialize(AdminClient.open(config), new Poller(STEP_TIMEOUT, _ -> {}));
    waitUntilHealthy();
  }

  private GroupStatus waitUntilHealthy() {
    return AdminClient.open(config).waitUntilHealthy(STEP_TIMEOUT).groups().getFirst();
  }

  private void runSteps() throws IOException, InterruptedException {
    initializeCluster();
    restartLeaderUnderLoad();
    restartMembers(LAYOUT.getAllProcesses());
    RootCommand.createCommandLine().execute("status", "--config", config.getFile().toString());
    requestMetrics();
    stopMembers(LAYOUT.getAllProcesses());
  }

  /** A client has its own JVM, so that the cache has neither its classes nor its profiles. */
  private Process startClient(String... arguments) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(Launcher.getCurrent().script().toString())
            .inheritIO()
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    builder.command().addAll(List.of(arguments));
    builder.command().add("--config=" + config.getFile());
    builder.environment().put("REJOINDB_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");
    return builder.start();
  }

  private void restartLeaderUnderLoad() throws IOException, InterruptedException {
    Process generator =
        startClient(
            "bench",
            "--directory=" + directory,
            "--history=" + directory.resolve("history"),
            "--no-check",
            "--keys-per-group=100",
            "--warm-up=0s",
            "--duration=3s",
            "--writes-per-second=500",
            "--reads-per-second=2000");
    Process consumer = startClient("changes", "--existing");
    try {
      GroupStatus status;
      do {
        Thread.sleep(POLL_INTERVAL);
        status = waitUntilHealthy();
      } while (generator.isAlive() && status.commitIndex().value() < RESTART_COMMIT_INDEX);
      MemberName leader = requireNonNull(status.leader());
      Thread.ofPlatform().daemon().start(new FutureTask<>(() -> writeUntilRedirected(leader)));
      restartMembers(List.of(leader));
      if (generator.waitFor() != 0) {
        throw new IOException("bench exited with " + generator.exitValue());
      }
    } finally {
      generator.destroyForcibly();
      consumer.destroyForcibly();
    }
  }

  /** Acts as a stock client, whose requests a former leader forwards. Returns the write count. */
  private int writeUntilRedirected(MemberName leader) throws IOException, InterruptedException {
    Address address = findAddress(leader);
    try (Socket socket = new Socket(address.host(), address.port())) {
      BufferedReader replies =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      for (int writeCount = 0; ; writeCount++) {
        socket.getOutputStream().write("INCR counter\r\n".getBytes(US_ASCII));
        if (!String.valueOf(replies.readLine()).startsWith(":")) {
          return writeCount;
        }
        Thread.sleep(1);
      }
    }
  }

  private Address findAddress(MemberName name) {
    return AddressBook.open(config, null).findAddress(name).orElseThrow();
  }

  private void requestMetrics() throws IOException {
    MemberName name = LAYOUT.getAllProcesses().getFirst();
    Address address = findAddress(name);
    new HttpTransport(config)
        .send(
            name, address, new HttpTransport.Request(Endpoints.METRICS, null, null, STEP_TIMEOUT));
  }

  private void restartMembers(List<MemberName> names) throws IOException, InterruptedException {
    stopMembers(names);
    startMembers();
    waitUntilHealthy();
  }

  private void startMembers() throws IOException {
    for (MemberName name : LAYOUT.getAllProcesses()) {
      if (!members.containsKey(name)) {
        members.put(name, startMember(name));
      }
    }
  }

  private Member startMember(MemberName name) throws IOException {
    Path volume = Files.createDirectories(directory.resolve(name.value()));
    String command = LAYOUT.isWitness(name) ? "witness" : "replica";
    ServerOptions options =
        ServerOptions.parse(
                command,
                "--config",
                config.getFile().toString(),
                "--name",
                name.value(),
                "--volume",
                volume.toString())
            .orElseThrow();
    ServerProcess process = new ServerProcess(options, System.err::println);
    return new Member(process, Thread.ofPlatform().daemon().start(new FutureTask<>(process::run)));
  }

  private void stopMembers(List<MemberName> names) throws InterruptedException {
    List<Member> stopping =
        names.stream().map(name -> requireNonNull(members.remove(name))).toList();
    stopping.forEach(member -> member.process().requestStop("the training run restarts it"));
    for (Member member : stopping) {
      member.thread().join();
    }
  }
}
