package io.rejoindb.acceptance.operations;

import static io.rejoindb.acceptance.fixture.Conditions.assertWithin;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.load.ClusterClients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Follows {@code docs/security-changes.md}, and runs its shell commands. */
@Execution(ExecutionMode.CONCURRENT)
class SecurityChangesTest {
  /** Each write during a roll needs both running members, whose files differ. */
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 1, 3, 0);

  private static final List<MemberName> MEMBERS = LAYOUT.getAllProcesses();

  @RegisterExtension final Clusters clusters = new Clusters();
  private LocalCluster cluster;
  private Path directory;
  private long writeCount;

  @BeforeEach
  void startCluster() throws Exception {
    ExternalPrograms.requireOnPath("openssl");
    cluster = clusters.start(clusters.create(LAYOUT, 0, Map.of()));
    directory = cluster.getConfig().getFile().getParent();
  }

  @Test
  void passwordRotatesWithoutARestart() throws Exception {
    String oldPassword = cluster.getConfig().getSecrets().readPassword(AccessRole.APPLICATION);
    RejoinClient toolClient =
        clusters.closeLater(
            ClusterClients.createBuilder(cluster.getConfig(), null)
                .timeout(LocalCluster.TIMEOUT)
                .build());
    toolClient.execute(Commands.set("rotated", "no"));
    Map<MemberName, Long> reloadCounts = countReloads();
    runManualCommands("Rotate a password");
    waitForReloads(reloadCounts);
    String newPassword = Files.readString(directory.resolve("new.password")).strip();
    assertThat(isAccepted(oldPassword)).isTrue();
    assertThat(isAccepted(newPassword)).isTrue();

    TextFiles.replaceFile(
        cluster.getConfig().getSecrets().getPasswordFile(AccessRole.APPLICATION),
        newPassword,
        TextFiles.OWNER_ONLY);
    String hashes = Files.readString(directory.resolve("secrets/password-hashes"));
    replaceSecretFile("password-hashes", hashes.replaceFirst("application .*", ""));
    assertThat(isAccepted(oldPassword)).isFalse();
    assertThat(toolClient.execute(Commands.exists("rotated"))).isTrue();
    assertThat(isAccepted(newPassword)).isTrue();
  }

  @Test
  void clusterSecretRotatesWithoutARestart() throws Exception {
    String oldSecret = cluster.getConfig().getSecrets().readClusterSecrets().getFirst() + "\n";
    String newSecret = "n".repeat(32) + "\n";
    String previousText = oldSecret;
    for (String text : List.of(oldSecret + newSecret, newSecret + oldSecret, newSecret)) {
      replaceSecretFile("cluster.secret", text);
      restartWithOwnSecret(previousText, "PROVEN");
      previousText = text;
    }

    restartWithOwnSecret(oldSecret, "PEER_REJECTED");
  }

  @Test
  void tlsIsEnabledWhileTheGroupServes() throws Exception {
    runManualCommands("Create certificates");
    RejoinClient plainClient = clusters.connect(cluster);
    editConfig("# transitional = false", "transitional = true");
    restartMembers(plainClient);
    editConfig("# enabled = false", "enabled = true");
    RejoinClient tlsClient =
        clusters.closeLater(
            ClusterClients.createBuilder(ClusterConfig.load(cluster.getConfig().getFile()), null)
                .timeout(LocalCluster.TIMEOUT)
                .build());
    restartMembers(plainClient, tlsClient);
    editConfig("transitional = true", "");
    restartMembers(tlsClient);

    assertThatThrownBy(() -> isAccepted("plain text")).isInstanceOf(IOException.class);
  }

  private void runManualCommands(String heading) throws IOException {
    Matcher block =
        Pattern.compile("## " + heading + ".*?```sh(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Cli.ROOT.resolve("docs/security-changes.md")));
    assertThat(block.find()).isTrue();
    String script = "cd \"$0\"; names=IP:127.0.0.1" + block.group(1);
    assertThat(ExternalPrograms.runProgram("sh", "-ec", script, directory)).isTrue();
  }

  private void restartMembers(RejoinClient... clients) throws Exception {
    for (MemberName name : MEMBERS) {
      cluster.getProcess(name).stop();
      for (RejoinClient client : clients) {
        assertThat(client.execute(Commands.increment("counter", 1))).isEqualTo(++writeCount);
      }
      cluster.start(name).waitForEvent("PROVEN", LocalCluster.TIMEOUT);
    }
  }

  /** Gives one member a secrets directory of its own, as on a machine that is updated later. */
  private void restartWithOwnSecret(String text, String expectedEvent) throws Exception {
    MemberName name = MEMBERS.getLast();
    cluster.getProcess(name).stop();
    Path secretsDirectory = clusters.createDirectory();
    Files.copy(
        directory.resolve("secrets/password-hashes"), secretsDirectory.resolve("password-hashes"));
    TextFiles.createFile(secretsDirectory.resolve("cluster.secret"), text, TextFiles.OWNER_ONLY);
    editConfig(".*secrets_directory = .*", "secrets_directory = \"" + secretsDirectory + "\"");
    cluster.start(name).waitForEvent(expectedEvent, LocalCluster.TIMEOUT);
  }

  private void editConfig(String pattern, String replacement) throws IOException {
    Path file = cluster.getConfig().getFile();
    Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));
  }

  private void replaceSecretFile(String fileName, String text) throws IOException {
    Map<MemberName, Long> reloadCounts = countReloads();
    TextFiles.replaceFile(directory.resolve("secrets/" + fileName), text, TextFiles.OWNER_ONLY);
    assertWithin(Duration.ofMillis(500), () -> waitForReloads(reloadCounts));
  }

  /** Omits the last member, which may have a directory of its own. */
  private Map<MemberName, Long> countReloads() {
    return MEMBERS.subList(0, 2).stream()
        .collect(Collectors.toMap(name -> name, this::countReloads));
  }

  private long countReloads(MemberName name) {
    return cluster
        .getProcess(name)
        .readLog()
        .lines()
        .filter(line -> line.contains("SECRETS_RELOADED"))
        .count();
  }

  private void waitForReloads(Map<MemberName, Long> earlierCounts) {
    earlierCounts.forEach((name, count) ->
        Conditions.waitUntil("a reload by " + name, () -> countReloads(name) > count));
  }

  private boolean isAccepted(String password) throws IOException {
    try (var connection = new RespConnection(cluster.getProcess(MEMBERS.getFirst()).getAddress())) {
      return !(connection.call("AUTH", "application", password) instanceof Reply.SimpleError);
    }
  }
}
