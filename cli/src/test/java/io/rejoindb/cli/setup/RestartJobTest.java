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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartJobTest {
  /** Answers the deletion, shows the terminating pod, fails once, and then gives LAST_RESPONSE. */
  private static final String FAKE_CURL =
      """
      curl() {
        cat >/dev/null; echo "$*" >>requests
        case $(wc -l <requests) in
          1) ;;
          2) echo '{"deletionTimestamp": "2027-01-01T00:00:00Z"} status=200' ;;
          3) echo ' status=503' ;;
          *) echo "$LAST_RESPONSE" ;;
        esac
      }
      """;

  /** Otherwise a member that restarts by itself counts as restarted, before its pod is stopped. */
  @ParameterizedTest
  @ValueSource(strings = {"{} status=404", "{} status=200"})
  void hookWaitsUntilTheDeletedPodIsGone(String lastResponse, @TempDir Path directory)
      throws IOException {
    Map<String, Object> settings =
        Map.of(
            "tls.enabled",
            false,
            "addresses.file",
            "",
            "addresses.template",
            "{name}.db.shop.svc.cluster.local:7000");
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
        .run(Map.of("REJOINDB_MEMBER", "orders-0-0", "LAST_RESPONSE", lastResponse));

    assertThat(Files.readAllLines(directory.resolve("requests")))
        .extracting(request -> request.contains("DELETE"))
        .containsExactly(true, false, false, false);
  }
}
