package io.rejoindb.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.HookCommand;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RestartJobTest {
  /** Logs its arguments, and finds the pod only in its first two calls. */
  private static final String FAKE_CURL =
      "curl() { cat >/dev/null; echo \"$*\" >>requests; [ $(wc -l <requests) -le 2 ] || return 22; }\n";

  /** Otherwise a member that restarts by itself counts as restarted, before its pod is stopped. */
  @Test
  @ExpectedToFail(
      value = "The hook returns as soon as the deletion is accepted",
      withExceptions = AssertionError.class)
  void hookAsksWhetherTheDeletedPodIsGone(@TempDir Path directory) throws IOException {
    Map<String, Object> settings =
        Map.of("addresses.file", "", "addresses.template", "{name}.db.shop.svc.cluster.local:7000");
    ClusterConfig config =
        ConfigCreator.createCluster(
            directory.resolve("config"), new ClusterLayout("orders", 1, 3, 0), Map.of(), settings);
    String hook =
        new KubernetesManifests(config, "rejoindb")
            .formatRestartJob()
            .lines()
            .dropWhile(line -> !line.endsWith("- --hook"))
            .skip(2)
            .takeWhile(line -> line.startsWith(" ".repeat(14)))
            .collect(Collectors.joining(" "));
    Files.writeString(directory.resolve("token"), "token");

    new HookCommand("cd '" + directory + "'\n" + FAKE_CURL + hook, Duration.ofMinutes(1))
        .run(Map.of("REJOINDB_MEMBER", "orders-0-0"));

    assertThat(Files.readAllLines(directory.resolve("requests")).getLast())
        .doesNotContain("DELETE");
  }
}
