package io.rejoindb.acceptance.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.testbed.cluster.PortRange;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Rolls one group with {@code benchmarks/site/slice.py}, on loopback addresses. If {@code
 * REJOINDB_PREVIOUS_LAUNCHER} is set, that build and its client run under this build's generator.
 */
class SliceScriptTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  private Path script = Cli.ROOT.resolve("benchmarks/site/slice.py");

  @Test
  void reportsRollAndRejectsInvalidResults() throws Exception {
    ExternalPrograms.requireOnPath("python3");
    ExternalPrograms.requireOnPath("openssl");
    prepareBundle();
    Path outputDirectory = clusters.createDirectory();

    // The generators must start and preload within the warm-up, also on a busy machine.
    runScript(
        0,
        "run measured+random+tls --clients 4 --warm-up 30 --roll 6 --settle 4",
        "--work-directory=" + clusters.createDirectory(),
        "--output-directory=" + outputDirectory);

    JsonArray reports =
        JsonParser.parseString(runScript(0, "report --json", outputDirectory)).getAsJsonArray();
    verifyReport(reports.get(0).getAsJsonObject());
    verifyFaultReport(reports.get(0).getAsJsonObject(), outputDirectory);
    verifyInvalidResults(outputDirectory);
  }

  /** Declares a fault on every server, from just before the first leader change. */
  private void verifyFaultReport(JsonObject report, Path outputDirectory) throws Exception {
    double time =
        report.getAsJsonArray("leader_changes").get(0).getAsJsonObject().get("time").getAsDouble();
    Path faultFile = clusters.createDirectory().resolve("faults");
    Files.write(
        faultFile,
        Stream.of(1, 2, 3)
            .map(number -> "%s %s 127.0.0.%d restart".formatted(time - 0.1, time + 10, number))
            .toList());

    String output = runScript(0, "report --json", "--faults=" + faultFile, outputDirectory);

    assertThat(
            JsonParser.parseString(output)
                .getAsJsonArray()
                .get(0)
                .getAsJsonObject()
                .getAsJsonArray("faults"))
        .map(fault -> fault.getAsJsonObject())
        .allMatch(fault -> fault.get("election_seconds").getAsDouble() == 0.1)
        // On a slow machine, the change can come after the last write.
        .allMatch(
            fault -> !fault.get("max_ms").isJsonNull() || !fault.get("steady_p99_ms").isJsonNull())
        .map(fault -> fault.get("role").getAsString())
        .containsExactlyInAnyOrder("leader", "follower", "follower");
  }

  private void prepareBundle() throws Exception {
    PortRange ports = PortRange.reserve(4);
    clusters.closeLater(ports);
    Path launcher = Cli.getLauncher().script();
    Path measuredLauncher =
        Path.of(System.getenv().getOrDefault("REJOINDB_PREVIOUS_LAUNCHER", launcher.toString()));
    Path bundle = clusters.createDirectory().resolve("bundle");
    runScript(
        0,
        "prepare --servers 127.0.0.1 127.0.0.2 127.0.0.3 --generators 127.0.0.4 127.0.0.5"
            + " --groups 1 --group-size 3 --witnesses 0 --no-peers",
        "--base-port=" + ports.getBasePort(),
        "--build=measured=" + measuredLauncher.getParent(),
        bundle);
    script = bundle.resolve("site/slice.py");
  }

  private static void verifyReport(JsonObject report) {
    assertThat(report.get("restart_count").getAsInt()).isEqualTo(3);
    JsonObject load = report.getAsJsonObject("load");
    assertThat(load.get("violation_count").getAsInt()).isZero();
    assertThat(load.get("read_back_key_count").getAsInt()).isPositive();
    assertThat(report.getAsJsonArray("leader_changes"))
        .map(change -> change.getAsJsonObject())
        .anyMatch(change -> change.get("cause").getAsString().equals("SIGTERM"))
        // On a slow machine, a change can come after the end of the measurement.
        .filteredOn(change -> change.has("write_max_ms"))
        .allMatch(change -> change.get("write_max_ms").getAsDouble() > 0);
    JsonObject probe = report.getAsJsonObject("server_noise").getAsJsonObject("p50_ms");
    assertThat(probe.get("median").getAsDouble()).isPositive();
  }

  private void verifyInvalidResults(Path outputDirectory) throws Exception {
    Path runDirectory = outputDirectory.resolve("01-measured+random+tls");
    Files.delete(runDirectory.resolve("127.0.0.5.measurements"));
    Path resultFile = runDirectory.resolve("127.0.0.1.json");
    JsonObject result = JsonParser.parseString(Files.readString(resultFile)).getAsJsonObject();
    result.add(
        "actions",
        JsonParser.parseString(
            "[[1, SIGTERM, orders-0-0], [2, SIGKILL, orders-0-1], [2.1, ready, orders-0-0]]"));
    Files.writeString(resultFile, result.toString());

    assertThat(runScript(1, "report", outputDirectory))
        .contains(
            "(invalid)",
            "127.0.0.5.measurements is missing",
            "orders-0-1 was stopped before orders-0-0 was ready");
  }

  private String runScript(int expectedExitCode, String commandLine, Object... otherArguments)
      throws Exception {
    Stream<Object> arguments =
        Stream.concat(Arrays.stream(commandLine.split(" ", -1)), Arrays.stream(otherArguments));
    Cli.Result result = Cli.runPython(script, arguments.toList());
    assertThat(result.exitCode()).as(result.toString()).isEqualTo(expectedExitCode);
    return result.output();
  }
}
