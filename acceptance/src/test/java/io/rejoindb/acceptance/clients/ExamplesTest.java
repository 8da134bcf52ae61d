package io.rejoindb.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the examples with the commands of their README, against two groups. */
class ExamplesTest {
  private static final Path EXAMPLES = Cli.ROOT.resolve("examples");

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void javaExamplePrintsExpectedOutput() throws Exception {
    assertExpectedOutput(
        "indexed orders: 1\nindexed orders: 2\nby tracking number: shipped\nlate orders: 1\n",
        EXAMPLES.resolve("run-java.sh"));
  }

  @Test
  void nodeExamplePrintsExpectedOutput() throws Exception {
    ExternalPrograms.requireOnPath("node");
    ExternalPrograms.requireInstalled(
        "examples/node/node_modules", Files.isDirectory(EXAMPLES.resolve("node/node_modules")));
    assertExpectedOutput("", Path.of("node"), EXAMPLES.resolve("node/main.js").toString());
  }

  private void assertExpectedOutput(String extraOutput, Path program, String... firstArguments)
      throws Exception {
    LocalCluster cluster =
        clusters.start(clusters.create(new ClusterLayout("orders", 2, 3, 0), 0, Map.of()));
    List<String> arguments = new ArrayList<>(List.of(firstArguments));
    arguments.add(cluster.getAddresses().getAddress(cluster.getLocalNames().getFirst()).toString());
    Path outputFile = clusters.createDirectory().resolve("output");
    Path errorFile = outputFile.resolveSibling("errors");

    Process process = new Launcher(program).startProcess(arguments, outputFile, errorFile);
    clusters.closeLater(process::destroyForcibly);

    assertThat(process.waitFor(LocalCluster.TIMEOUT)).isTrue();
    assertThat(process.exitValue()).as(Files.readString(errorFile)).isZero();
    assertThat(outputFile)
        .hasContent(Files.readString(EXAMPLES.resolve("expected-output.txt")) + extraOutput);
  }
}
