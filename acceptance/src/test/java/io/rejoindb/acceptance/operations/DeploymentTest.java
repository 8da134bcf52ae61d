package io.rejoindb.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.transport.TestAddresses;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Checks the Kubernetes manifests and the distribution archive. */
@Execution(ExecutionMode.CONCURRENT)
class DeploymentTest {
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^)#: ]+)(#[^)]*)?\\)");

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void apiServerAcceptsTheManifestsAndTheHooks() throws Exception {
    List.of("kube-apiserver", "kube-scheduler", "kubectl", "etcd", "curl", "jq", "openssl")
        .forEach(ExternalPrograms::requireOnPath);

    assertThat(
            ExternalPrograms.runProgram(
                Cli.ROOT.resolve("acceptance/src/test/shell/check-kubernetes.sh"),
                Cli.ROOT.resolve("rejoindb"),
                clusters.createDirectory(),
                TestAddresses.assignAddress().port()))
        .isTrue();
  }

  @Test
  void manifestsNeedAnAddressTemplate() throws Exception {
    Path configFile =
        clusters.create(Clusters.createLayout(1, 0), 0, Map.of()).getConfig().getFile();

    Cli.Result result = Cli.run("kubernetes", "cluster", "--config", configFile, "--image", "a");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.output()).isEmpty();
    assertThat(result.errorOutput()).contains("addresses.template");
  }

  @Test
  void archiveHasTheTargetOfEveryLink() throws Exception {
    Path directory = clusters.createDirectory();
    String script =
        "tar -xzf \"$(\"$0\"/scripts/build-distribution.sh \"$1\")\" -C \"$1\" --strip-components=1";
    assertThat(ExternalPrograms.runProgram("sh", "-ec", script, Cli.ROOT, directory)).isTrue();

    List<Path> targets = new ArrayList<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        RELATIVE_LINK
            .matcher(Files.readString(page))
            .results()
            .forEach(link -> targets.add(page.resolveSibling(link.group(1))));
      }
    }

    assertThat(directory.resolve("README.md")).exists();
    assertThat(targets).isNotEmpty().filteredOn(Files::notExists).isEmpty();
  }
}
