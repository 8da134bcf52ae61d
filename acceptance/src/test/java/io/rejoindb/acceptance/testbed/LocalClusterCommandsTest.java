package io.rejoindb.acceptance.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.LoadReports;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.AddressFile;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.cluster.PortRange;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import redis.clients.jedis.Jedis;

/** {@code demo}, {@code cluster up} and {@code scheduler}, as a user runs them. */
@Execution(ExecutionMode.CONCURRENT)
class LocalClusterCommandsTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void demoReportsACheckedRunAndCleansUp() throws Exception {
    Path directory = clusters.createDirectory();

    Cli.Result result =
        Cli.run("demo", "--groups", 1, "--duration", "10s", "--directory", directory, "--json");

    assertThat(result.exitCode()).as(result.toString()).isZero();
    JsonObject report = JsonParser.parseString(result.output()).getAsJsonObject();
    LoadReports.assertCompleteWithoutViolation(report);
    assertThat(report.get("checked_operation_count").getAsLong()).isGreaterThan(1000);
    assertThat(report.getAsJsonObject("fault_counts").keySet()).isNotEmpty();
    assertThat(Directories.isEmpty(directory)).isTrue();
    assertThat(ProcessHandle.allProcesses())
        .noneMatch(
            process -> process.info().commandLine().orElse("").contains(directory.toString()));
  }

  @Test
  void demoRefusesABasePortThatIsInUse() throws Exception {
    Path directory = clusters.createDirectory();
    int basePort = clusters.closeLater(PortRange.reserve(1)).getBasePort();

    Cli.Result result = Cli.run("demo", "--base-port", basePort, "--directory", directory);

    assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("the ports from " + basePort + " to ");
    assertThat(Directories.isEmpty(directory)).isTrue();
  }

  @Test
  void clusterUpReopensItsDataAndLeavesNoProcessEvenIfKilled() throws Exception {
    Path directory = clusters.createDirectory();
    int gatewayPort = clusters.closeLater(PortRange.reserve(21)).getBasePort();
    int port = gatewayPort + 3;
    RejoinClient client =
        clusters.closeLater(RejoinClient.builder().seeds("127.0.0.1:" + port).build());

    Cli firstRun = startCluster("--directory", directory, "--base-port", port);
    List<ProcessHandle> firstProcesses = firstRun.getProcess().children().toList();
    client.execute(Commands.set("order", "shipped"));
    firstRun.getProcess().destroy();
    firstRun.waitForExit();
    assertThat(firstProcesses).hasSize(7).noneMatch(ProcessHandle::isAlive);

    Cli.Result conflict = Cli.run("cluster", "up", "--directory", directory, "--groups", 2);
    assertThat(conflict.exitCode()).isEqualTo(2);
    assertThat(conflict.errorOutput()).contains("has --groups 1");

    Cli secondRun = startCluster("--directory", directory);
    List<ProcessHandle> secondProcesses = secondRun.getProcess().children().toList();
    assertThat(client.execute(Commands.get("order")).orElseThrow())
        .asString(UTF_8)
        .isEqualTo("shipped");
    secondRun.waitForOutput("redis-cli -h 127.0.0.1 -p " + gatewayPort);
    try (Jedis jedis = new Jedis("127.0.0.1", gatewayPort, 30_000)) {
      assertThat(jedis.get("order")).isEqualTo("shipped");
    }
    secondRun.getProcess().destroyForcibly();
    assertThat(secondProcesses).hasSize(7);
    // An exited process has no command, even before the system's init process reaps it.
    Conditions.waitUntil(
        "the exit of all replicas",
        () -> secondProcesses.stream().allMatch(process -> process.info().command().isEmpty()));
  }

  /** Two loopback addresses stand for two machines, each with its own copy of the configuration. */
  @Test
  void twoSchedulersShareOnePlan() throws Exception {
    ClusterLayout layout = Clusters.createLayout(1, 0);
    int port = clusters.closeLater(PortRange.reserve(30)).getBasePort();
    Map<MemberName, Address> addresses = ConfigCreator.assignLoopbackAddresses(layout, port);
    addresses.replaceAll(
        (_, address) -> new Address("127.0.0." + (1 + address.port() % 2), address.port()));
    Path firstDirectory = clusters.createDirectory().resolve("first");
    Path secondDirectory = firstDirectory.resolveSibling("second");
    ConfigCreator.createCluster(firstDirectory, layout, addresses, Map.of());
    Directories.copyTree(firstDirectory, secondDirectory);
    Instant startTime = Instant.now();

    Cli first = startScheduler(firstDirectory, "127.0.0.1", startTime);
    Cli second = startScheduler(secondDirectory, "127.0.0.2", startTime);
    assertThat(
            Cli.run("init", "--config", firstDirectory.resolve(ClusterConfig.FILE_NAME)).exitCode())
        .isZero();
    first.waitForOutput("Faults injected");
    second.waitForOutput("Faults injected");

    String logs =
        Files.readString(firstDirectory.resolve("scheduler.log"))
            + Files.readString(secondDirectory.resolve("scheduler.log"));
    assertThat(logs).doesNotContain("problem");
    assertThat(logs.lines().filter(line -> line.matches(".* end move .*: admitted"))).hasSize(1);
    assertThat(AddressFile.readAddresses(firstDirectory.resolve("addresses")))
        .isEqualTo(AddressFile.readAddresses(secondDirectory.resolve("addresses")))
        .isNotEqualTo(addresses);
  }

  @Test
  void schedulerExceedsTheFaultBoundOnlyWhenTold() throws Exception {
    Cli.Result result =
        Cli.run("demo", "--faults", "wipe_majority", "--directory", clusters.createDirectory());

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("--exceed-fault-bound");
  }

  private Cli startCluster(Object... options) throws Exception {
    Cli cli =
        clusters.closeLater(
            Cli.start(Stream.concat(Stream.of("cluster", "up"), Stream.of(options)).toArray()));
    cli.waitForOutput("The cluster is ready");
    return cli;
  }

  private Cli startScheduler(Path directory, String host, Instant startTime) throws Exception {
    return clusters.closeLater(
        Cli.start(
            "scheduler",
            "--config",
            directory.resolve(ClusterConfig.FILE_NAME),
            "--directory",
            directory,
            "--host",
            host,
            "--seed",
            1,
            "--start-at",
            startTime,
            "--duration",
            "10s",
            "--faults",
            "move",
            "--linger",
            "10m"));
  }
}
