package io.rejoindb.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.LoadReports;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.opentest4j.TestAbortedException;

/** Adding groups and moving slots, as an operator and the clients see it. */
@Execution(ExecutionMode.CONCURRENT)
class GrowthTest {
  /** The keys with the tag {@code {a}} are in this slot. */
  private static final int COUNTER_SLOT = 15495;

  @RegisterExtension final Clusters clusters = new Clusters();

  private final Map<ClientLibrary, AtomicLong> counters = new EnumMap<>(ClientLibrary.class);
  private final Map<ClientLibrary, Throwable> failures = new ConcurrentHashMap<>();
  private Path configFile;

  @Test
  void growsUnderCheckedLoadDuringAFaultyRollingRestart() throws Exception {
    String output =
        Cli.assertSucceeds(
            "bench",
            "--scenario=grow",
            "--group-size=3",
            "--warm-up=1s",
            "--duration=1s",
            "--data-size=16MiB",
            "--timeout=2m",
            "--json",
            "--directory",
            clusters.createDirectory());

    JsonObject report = JsonParser.parseString(output).getAsJsonObject();
    LoadReports.assertCompleteWithoutViolation(report);
    assertThat(report.get("failed_request_count").getAsLong()).isZero();
    assertThat(List.of("move_count", "kill_count", "wipe_count"))
        .allMatch(name -> report.get(name).getAsLong() > 0);
  }

  @Test
  void everyLibraryFollowsItsSlotToANewGroupWithoutAnError() throws Exception {
    Path directory = clusters.createDirectory();
    configFile = directory.resolve(ClusterConfig.FILE_NAME);
    var seed =
        new Address("127.0.0.1", clusters.closeLater(PortRange.reserve(63)).getBasePort() + 3);
    Cli cluster =
        clusters.closeLater(
            Cli.start(
                "cluster",
                "up",
                "--group-size=3",
                "--directory",
                directory,
                "--base-port",
                seed.port()));
    cluster.waitForOutput("The cluster is ready");
    for (ClientLibrary library : ClientLibrary.values()) {
      try {
        startIncrements(library, seed);
      } catch (TestAbortedException notInstalled) {
        System.out.println("Without " + library + ": " + notInstalled.getMessage());
      }
    }
    waitForIncrements();

    runCommand("add-groups --total 2");
    runCommand("add-groups --total 2");
    assertThat(runCommand("rebalance --sample-time 100ms --dry-run")).contains("Move group 0 -> 1");
    verifyRefusals();
    try (RespConnection connection = new RespConnection(seed)) {
      assertThat(((Reply.Array) connection.call("CLUSTER", "SLOTS")).elements()).hasSize(1);
    }

    runCommand("rebalance --sample-time 100ms --isolate-slot " + COUNTER_SLOT);
    assertThat(runCommand("status --group 1 --json")).contains(COUNTER_SLOT + "-" + COUNTER_SLOT);
    runCommand("move-slots --slots 0-16383 --to 0");
    runCommand("rebalance --sample-time 100ms --empty-group 0");
    runCommand("remove-group --group 0");
    // Group 1, its witness and the gateway remain.
    Conditions.waitUntil("the exit of group 0", () -> cluster.getProcess().children().count() == 5);
    assertRefused("move-slots --slots 5 --to 0", "group 0 was removed");
    runCommand("status --check");
  }

  @Test
  void aMoveOutlivesItsCommandAndCanBeAbortedOrResumed() throws Exception {
    LocalCluster cluster =
        clusters.start(
            clusters.create(new ClusterLayout("orders", 2, 3, 0), 2, Clusters.STABLE_LEADER));
    configFile = cluster.getConfig().getFile();
    RejoinClient client = clusters.connect(cluster);
    client.execute(Commands.increment("a", 1));
    for (int index = 0; index < 160; index++) {
      client.execute(Commands.set("{a}" + index, "x".repeat(100_000)));
    }
    limitTargetBandwidth(cluster, 200_000);

    interruptRebalance(cluster);
    assertThat(runCommand("status --group 1"))
        .contains("Move of slots 8192-16383 with group 0: exporting");
    assertThat(runCommand("rebalance --abort")).contains("Aborted 1 move");
    assertThat(client.execute(Commands.increment("a", 1))).isEqualTo(2);
    limitTargetBandwidth(cluster, 1 << 30);

    runCommand("rebalance --sample-time 100ms --empty-group 1");
    assertThat(cluster.getAdmin().getGroupStatus(new GroupId(1)).slots()).isEqualTo("none");
    assertThat(client.execute(Commands.increment("a", 1))).isEqualTo(3);
  }

  private void interruptRebalance(LocalCluster cluster) throws Exception {
    try (Cli _ = Cli.start(createArguments("rebalance --sample-time 100ms --empty-group 1"))) {
      cluster.waitUntil(new GroupId(1), status -> !status.moves().isEmpty());
    }
  }

  private static void limitTargetBandwidth(LocalCluster cluster, long bytesPerSecond) {
    for (MemberName name : cluster.getLayout().getMembers(new GroupId(0))) {
      cluster.getLinks().setBandwidth(cluster.getProcess(name).getAddress(), bytesPerSecond);
    }
  }

  private void verifyRefusals() throws Exception {
    assertRefused("move-slots --slots 5 --to 2", "--to must be from 0 to 1");
    assertRefused("move-slots --slots 9-16384 --to 1", "within 0-16383");
    assertRefused("remove-group --group 0", "owns slots 0-16383");
    assertRefused("rebalance --empty-group 0,1", "no group would be left");
    assertRefused("add-groups --total 1", "--total must be from the present 2");

    Path changesFile = ClusterConfig.load(configFile).getGroupChangesFile();
    Path savedFile = Files.move(changesFile, changesFile.resolveSibling("saved"));
    assertRefused("add-groups --total 2", "is outdated");
    Files.move(savedFile, changesFile);
  }

  private void assertRefused(String commandLine, String expectedMessage) throws Exception {
    Cli.Result result = Cli.run(createArguments(commandLine));
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errorOutput()).contains(expectedMessage);
  }

  private String runCommand(String commandLine) throws Exception {
    String output = Cli.assertSucceeds(createArguments(commandLine));
    waitForIncrements();
    return output;
  }

  private Object[] createArguments(String commandLine) {
    return Stream.concat(Stream.of(commandLine.split(" ")), Stream.of("--config", configFile))
        .toArray();
  }

  /** Each reply must be the next integer. */
  private void startIncrements(ClientLibrary library, Address seed) throws IOException {
    CounterClient client =
        clusters.closeLater(
            CounterClient.startProgram(library.createShortTimeoutCommand(List.of(seed))));
    AtomicLong counter = new AtomicLong();
    counters.put(library, counter);
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            while (true) {
              assertThat(client.increment().incrementCounter("{a}" + library))
                  .isEqualTo(counter.incrementAndGet());
              Thread.sleep(5);
            }
          } catch (IOException | InterruptedException | RuntimeException | AssertionError failure) {
            failures.put(library, failure);
          }
        });
  }

  private void waitForIncrements() {
    counters.forEach((library, counter) -> {
      long expectedCount = counter.get() + 2;
      Conditions.waitUntil(
          "replies to " + library,
          () -> failures.containsKey(library) || counter.get() >= expectedCount);
    });
    assertThat(failures).isEmpty();
  }
}
