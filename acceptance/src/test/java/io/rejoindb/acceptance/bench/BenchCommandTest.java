package io.rejoindb.acceptance.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.LoadReports;
import io.rejoindb.client.Command;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code bench} and {@code check} against real processes. */
class BenchCommandTest {
  private static final String LIGHT_LOAD =
      "bench --json --warm-up 0s --duration 1s --reads-per-second 50 ";

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void runsScenarioOnTemporaryClusterAndCleansUp() throws Exception {
    Path directory = clusters.createDirectory();
    Path plot = clusters.createDirectory().resolve("plot.svg");

    JsonObject report =
        runBench(
            "--scenario catch-up --backlog-size 2MiB --group-size 3 --witnesses 0",
            "--directory",
            directory,
            "--plot",
            plot);

    LoadReports.assertCompleteWithoutViolation(report);
    assertThat(report.keySet()).contains("exec_to_voter_ms", "cpu_us_per_operation");
    assertThat(report.get("read_back_key_count").getAsLong()).isGreaterThan(512);
    assertThat(plot).content().contains("<polyline", "voter");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void fixedScheduleRestartsOncePerInterval() throws Exception {
    JsonObject report =
        runBench(
            "--scenario rolling-restart --restart-interval 250ms --group-size 3 --witnesses 0",
            "--directory",
            clusters.createDirectory());

    LoadReports.assertCompleteWithoutViolation(report);
    assertThat(report.get("restart_count").getAsLong()).isEqualTo(4);
    assertThat(report.keySet()).contains("late_restart_count");
  }

  @Test
  void readsWaitForThePeerRoundTrip() throws Exception {
    JsonObject report =
        runBench(
            "--peer-round-trip 40ms --group-size 3 --witnesses 0",
            "--directory",
            clusters.createDirectory());

    assertThat(report.get("read_p50_ms").getAsDouble()).isGreaterThanOrEqualTo(40);
  }

  @Test
  void detectsKeyThatDisappearsBetweenTwoRuns() throws Exception {
    LocalCluster cluster =
        clusters.start(clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Map.of()));
    Path config = cluster.getConfig().getFile();
    Path directory = clusters.createDirectory();
    Path[] histories = Stream.of("a", "b", "c").map(directory::resolve).toArray(Path[]::new);
    String oneKey = "--workload key-value --keys-per-group 1";
    String readOnly = oneKey + " --writes-per-second 0";

    runBench(oneKey + " --preload", "--config", config, "--history", histories[0]);
    runBench(readOnly, "--config", config, "--history", histories[1]);
    clusters.connect(cluster).execute(Command.write(encode("DEL"), encode("{bench:00000000}")));
    runBench(readOnly, "--config", config, "--history", histories[2]);

    assertThat(Cli.run("check", histories[0], histories[1]).exitCode()).isZero();
    Cli.Result result = Cli.run("check", histories[0], histories[1], histories[2]);
    assertThat(result.exitCode()).isOne();
    assertThat(result.output()).contains("stale_read", "Clock skew allowed");
  }

  @Test
  void sendsLoadThroughGateway() throws Exception {
    LocalCluster cluster =
        clusters.start(clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Map.of()));
    ServerProcess gateway = cluster.startGateway("--timeout=1m");
    Object[] options = {
      "--config", cluster.getConfig().getFile(), "--gateway", gateway.getAddress()
    };

    LoadReports.assertCompleteWithoutViolation(runBench("--timeout 60s", options));

    gateway.kill();
    Cli.Result result =
        Cli.run(Stream.concat(Stream.of("bench"), Arrays.stream(options)).toArray());
    assertThat(result.errorOutput())
        .contains("the gateway " + gateway.getAddress() + " does not serve");
  }

  @ParameterizedTest
  @CsvSource({
    "bench --value-size 3B, the value size must be from 20",
    "bench --concurrency 8 --reads-per-second 5, cannot be combined",
    "bench --no-check, needs --history",
    "bench --gateway 127.0.0.1:1, needs --config",
    "bench --clients 0, must be positive",
    "merge --clock-offsets 1 a b, expected 2",
    "check no-such-history, no such file"
  })
  void refusesInvalidArguments(String commandLine, String expectedMessage) throws Exception {
    Cli.Result result = Cli.run((Object[]) commandLine.split(" ", -1));

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains(expectedMessage);
  }

  @Test
  void refusesFileThatIsNotHistory() throws Exception {
    Path file = Files.writeString(clusters.createDirectory().resolve("text"), "x".repeat(100));

    Cli.Result result = Cli.run("check", file);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("not a history file");
  }

  private static JsonObject runBench(String options, Object... pathOptions) throws Exception {
    String words = LIGHT_LOAD + options;
    Cli.Result result =
        Cli.run(
            Stream.concat(Arrays.stream(words.split(" ", -1)), Arrays.stream(pathOptions))
                .toArray());
    assertThat(result.exitCode()).as(result.errorOutput() + result.output()).isZero();
    return JsonParser.parseString(result.output()).getAsJsonObject();
  }

  private static byte[] encode(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
