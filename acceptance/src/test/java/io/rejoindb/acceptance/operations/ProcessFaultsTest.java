package io.rejoindb.acceptance.operations;

import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.admin.status.Problem;
import io.rejoindb.client.Commands;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Ports;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Faults in one machine's files, and what {@code status} and the metrics say about them. */
@Execution(ExecutionMode.CONCURRENT)
class ProcessFaultsTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 1, 3, 0);
  private static final GroupId GROUP = new GroupId(0);
  private static final List<MemberName> MEMBERS = LAYOUT.getAllProcesses();

  @RegisterExtension final Clusters clusters = new Clusters();
  private LocalCluster cluster;
  private Path configFile;

  @BeforeEach
  void createCluster() throws Exception {
    cluster = clusters.create(LAYOUT, 0, Map.of());
    configFile = cluster.getConfig().getFile();
    // A process reads cluster.toml only at its start, so each keeps its own secrets directory.
    String configText = Files.readString(configFile);
    for (MemberName name : MEMBERS) {
      assertThat(
              ExternalPrograms.runProgram(
                  "cp", "-a", configFile.resolveSibling("secrets"), getSecretsDirectory(name)))
          .isTrue();
      Files.writeString(
          configFile,
          configText.replaceFirst(
              ".*secrets_directory = .*", "secrets_directory = \"secrets-" + name + "\""));
      cluster.start(name).waitForEvent("LISTENING", TIMEOUT);
    }
    Files.writeString(configFile, configText);
    cluster.initialize();
    cluster.waitUntilHealthy();
  }

  @Test
  void leaderWithOutdatedPasswordHashesHandsOver() throws Exception {
    MemberName leader = cluster.waitForLeader(GROUP);
    String newLine = "application " + "1".repeat(64) + "\n";
    for (MemberName name : MEMBERS) {
      if (!name.equals(leader)) {
        appendToSecretFile(name, "password-hashes", newLine);
      }
    }

    assertThat(waitForProblem(Problem.Kind.UNUSABLE_BY_CLIENTS).members()).containsExactly(leader);
    cluster.waitUntil(GROUP, status -> status.available() && !leader.equals(status.leader()));

    appendToSecretFile(leader, "password-hashes", newLine);
    Conditions.waitUntil("the fault's end", () -> cluster.getAdmin().getStatus().isHealthy());
  }

  @Test
  void joinedSecretsAreRefusedAndDifferentSecretsAreNamed() throws Exception {
    String secret = cluster.getConfig().getSecrets().readClusterSecrets().getFirst();
    for (MemberName name : MEMBERS) {
      writeSecretFile(name, "cluster.secret", secret + createSecret(name));
    }
    assertThat(waitForProblem(Problem.Kind.FAILED_RELOAD).reason()).contains("its own line");
    assertThat(clusters.connect(cluster).execute(Commands.increment("counter", 1))).isOne();
    assertThat(Cli.run("status", "--config", configFile, "--check").exitCode()).isOne();
    MemberName leader = cluster.waitForLeader(GROUP);
    Conditions.waitForMetrics(
        Ports.getHttpPort(cluster.getProcess(leader).getAddress()),
        "rejoindb_fault{kind=\"failed_reload\",member=\"" + leader + "\"} 1.0",
        "rejoindb_served_slots{group=\"0\",member=\"" + leader + "\"} 16384.0");

    for (MemberName name : MEMBERS) {
      writeSecretFile(name, "cluster.secret", createSecret(name));
    }
    cluster.waitUntil(GROUP, status -> status.reason().contains("different cluster secrets"));
    assertThat(
            Cli.run("add-groups", "--config", configFile, "--total=2", "--no-wait").errorOutput())
        .contains("timed out after 5s");
  }

  @Test
  void applyConfigNamesIgnoredSettingsAndTheArchiverExportsItsState() throws Exception {
    Files.writeString(
        configFile, Files.readString(configFile).replaceFirst(".*balance = .*", "balance = false"));
    assertThat(Cli.assertSucceeds("apply-config", "--config", configFile))
        .contains("Not applied to", "leaders.balance = true, not this file's false");

    Address address = cluster.getAddresses().getSpareAddress(MEMBERS.getFirst());
    Path backups = clusters.createDirectory();
    try (Cli _ =
        Cli.start(
            "archive", "--config", configFile, "--directory", backups, "--metrics", address)) {
      Conditions.waitForMetrics(
          address.port(),
          "rejoindb_archive_current{group=\"0\"} 1.0",
          "rejoindb_archive_lag_seconds");
    }
  }

  private Problem waitForProblem(Problem.Kind kind) {
    Conditions.waitUntil("a problem " + kind, () -> !listProblems(kind).isEmpty());
    return listProblems(kind).getFirst();
  }

  private List<Problem> listProblems(Problem.Kind kind) {
    return cluster.getAdmin().getStatus().problems().stream()
        .filter(problem -> problem.kind() == kind)
        .toList();
  }

  private static String createSecret(MemberName name) {
    return name + "x".repeat(32);
  }

  private Path getSecretsDirectory(MemberName name) {
    return configFile.resolveSibling("secrets-" + name);
  }

  private void appendToSecretFile(MemberName name, String fileName, String text)
      throws IOException {
    writeSecretFile(
        name, fileName, Files.readString(getSecretsDirectory(name).resolve(fileName)) + text);
  }

  private void writeSecretFile(MemberName name, String fileName, String text) throws IOException {
    TextFiles.replaceFile(getSecretsDirectory(name).resolve(fileName), text, TextFiles.OWNER_ONLY);
  }
}
