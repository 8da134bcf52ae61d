package io.rejoindb.acceptance.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the events of {@code benchmarks/site} on one group and its witness. */
class SiteScriptsTest {
  private static final Path SCRIPTS = Cli.ROOT.resolve("benchmarks/site");
  private static final ClusterLayout LAYOUT = Clusters.createLayout(1, 1);
  private static final String SERVER_HOST = "127.0.0.1";
  private static final String GENERATOR_HOST = "127.0.0.2";

  /** Damages exactly one member of five. This seed rolls it back instead of emptying it. */
  private static final String DAMAGE_OPTIONS = " --seed 0 --damaged-share 0.2";

  @RegisterExtension final Clusters clusters = new Clusters();

  private LocalCluster cluster;
  private Path stateDirectory;

  @Test
  void eventsHaveTheirEffectsAndKeepTheData() throws Exception {
    ExternalPrograms.requireOnPath("python3");
    cluster = clusters.create(LAYOUT, 0, Clusters.STABLE_LEADER);
    stateDirectory = clusters.createDirectory();
    clusters.closeLater(() -> runCommand("kill"));

    runCommand("start");
    cluster.initialize();
    runCommand("save-volumes" + DAMAGE_OPTIONS);
    runCommand("load-data --data-mib 1");

    verifyUsage();
    verifyRollingRestart();
    verifyEmptyRejoin();
    verifyOrderedColdRestart();
    verifyTimeReport();
    verifyZombie();

    JsonObject check = summarize("checks", runCommand("check-data --data-mib 1"));
    assertThat(check.get("read_back_key_count").getAsInt()).isEqualTo(32);
    assertThat(check.get("violation_count").getAsInt()).isZero();
  }

  private void verifyUsage() throws Exception {
    JsonObject usage = summarize("usage", runCommand("usage --duration 0.5"));

    assertThat(usage.get("process_count").getAsInt()).isEqualTo(6);
    JsonObject leader = usage.getAsJsonObject("leader");
    assertThat(leader.getAsJsonObject("memory_mib").get("mean").getAsInt()).isPositive();
    assertThat(leader.getAsJsonObject("socket_count").get("mean").getAsInt())
        .as("three listeners and five peers")
        .isGreaterThanOrEqualTo(8);
  }

  /** With an interval of 0 every round is late, and only the wait for a predecessor orders them. */
  private void verifyRollingRestart() throws Exception {
    assertActions(
        "rolling-restart --round-interval 0 --killed-share 0.3" + DAMAGE_OPTIONS,
        "{SIGTERM: 4, SIGKILL: 2, roll-back: 1, start: 6, ready: 6, seen-ready: 5}");

    assertThat(Files.readAllLines(getActionLog()))
        .map(line -> line.split(" ", -1))
        .filteredOn(fields -> fields[1].matches("SIGTERM|SIGKILL|start"))
        .map(fields -> fields[2])
        .containsExactlyElementsOf(
            LAYOUT.getAllProcesses().stream()
                .flatMap(name -> Stream.of(name.value(), name.value()))
                .toList());
  }

  private void verifyEmptyRejoin() throws Exception {
    assertActions("rejoin-empty orders-0-1", "{SIGTERM: 1, wipe: 1, start: 1, ready: 1}");
  }

  private void verifyOrderedColdRestart() throws Exception {
    runCommand("kill");
    cluster.waitUntil(new GroupId(0), group -> !group.available());

    assertActions("start --ordered", "{start: 6}");

    assertThat(Files.readString(getActionLog()))
        .containsSubsequence("orders-0-0", "orders-0-1", "orders-0-2", "orders-0-3", "orders-0-4");
  }

  /** A monitor runs on the server's address and on a generator's, during one restart. */
  private void verifyTimeReport() throws Exception {
    Path runDirectory = clusters.createDirectory();
    Path logDirectory = clusters.createDirectory();
    Files.createSymbolicLink(logDirectory.resolve(SERVER_HOST), stateDirectory);
    Files.delete(getActionLog());
    // UDP ports with the numbers of a replica's TCP ports collide with no other test.
    int probePort = cluster.getAddresses().getAddress(LAYOUT.getAllProcesses().getFirst()).port();
    String startOption = " --at " + Instant.now().plusSeconds(6).getEpochSecond();
    String monitorCommand = "monitor --duration 4 --probe-port " + probePort + startOption;

    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Path>> recordings =
          Stream.of(SERVER_HOST, GENERATOR_HOST)
              .map(host ->
                  executor.submit(() ->
                      Files.move(
                          runCommand(monitorCommand, host),
                          runDirectory.resolve(host + ".monitor.json"))))
              .toList();
      runCommand("rejoin-empty orders-0-1" + startOption);
      for (Future<Path> recording : recordings) {
        recording.get();
      }
    }

    List<String> arguments = List.of("--logs=" + logDirectory, runDirectory.toString());
    assertThat(Files.readString(runPython(SCRIPTS.resolve("time_report.py"), arguments)))
        .containsPattern("Bare write p50; p99, ms \\| \\d")
        .contains("| Processes started | 1 |")
        .contains("an empty or rolled-back volume | 100 (100);");
    cluster.waitUntilHealthy();
  }

  /** The script waits for the zombie's exit. The replacement has a new address. */
  private void verifyZombie() throws Exception {
    Files.delete(getActionLog());

    runCommand("rolling-restart --round-interval 0 --zombie-share 0.6");

    assertThat(Files.readString(getActionLog()))
        .containsSubsequence("SIGSTOP", "zombie-exit", "publish addresses");
  }

  /** Asserts how often {@code commandLine} takes each action, and that every member rejoins. */
  private void assertActions(String commandLine, String expectedCounts) throws Exception {
    Files.delete(getActionLog());
    runCommand(commandLine);
    assertThat(summarize("actions", getActionLog()).get("action_counts"))
        .isEqualTo(JsonParser.parseString(expectedCounts));
    cluster.waitUntilHealthy();
  }

  private Path getActionLog() {
    return stateDirectory.resolve("actions.log");
  }

  private Path runCommand(String commandLine) throws Exception {
    return runCommand(commandLine, SERVER_HOST);
  }

  /** Returns the file that holds the command's output. */
  private Path runCommand(String commandLine, String host) throws Exception {
    List<String> arguments = new ArrayList<>(List.of(commandLine.split(" ", -1)));
    arguments.add("--launcher=" + Cli.getLauncher().script());
    arguments.add("--config=" + cluster.getOptions().directory().resolve(ClusterConfig.FILE_NAME));
    arguments.add("--host=" + host);
    arguments.add("--volumes=" + stateDirectory.resolve("volumes"));
    arguments.add("--state=" + stateDirectory);
    return runPython(SCRIPTS, arguments);
  }

  private JsonObject summarize(String summary, Path file) throws Exception {
    Path outputFile = runPython(SCRIPTS.resolve("summarize.py"), List.of(summary, file.toString()));
    return JsonParser.parseString(Files.readString(outputFile)).getAsJsonObject();
  }

  private Path runPython(Path script, List<String> scriptArguments) throws Exception {
    Cli.Result result = Cli.runPython(script, scriptArguments);
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    return Files.writeString(clusters.createDirectory().resolve("output"), result.output());
  }
}
