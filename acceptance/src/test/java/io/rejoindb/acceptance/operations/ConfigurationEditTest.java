package io.rejoindb.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Restarts processes, and runs commands, with an edited {@code cluster.toml}. */
@Execution(ExecutionMode.CONCURRENT)
class ConfigurationEditTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 2, 3, 0);
  private static final GroupId GROUP = new GroupId(0);
  private static final MemberName MEMBER = LAYOUT.getMemberName(GROUP, 1);

  @RegisterExtension final Clusters clusters = new Clusters();
  private LocalCluster cluster;
  private Path configFile;
  private String originalText;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = clusters.start(clusters.create(LAYOUT, 0, Clusters.STABLE_LEADER));
    configFile = cluster.getConfig().getFile();
    originalText = Files.readString(configFile);
  }

  @Test
  void membersAndCommandsWithAnotherLayoutExit() throws Exception {
    RejoinClient client = clusters.connect(cluster);
    client.execute(Commands.increment("b", 1));
    Cli.assertSucceeds("verify", "--config", configFile, "--request-timeout", "30s");
    cluster.getProcess(MEMBER).stop();
    for (String line : List.of("groups = 3", "group_size = 5", "witnesses = 1", "groups = 1")) {
      editConfig(line);
      assertExitsAtStart(MEMBER, line);
    }
    assertCommandFails("status");
    assertCommandFails("verify");
    assertCommandFails("backup", "--directory", clusters.createDirectory());

    cluster.stopAll();
    editConfig("groups = 3");
    for (MemberName name : LAYOUT.getAllProcesses()) {
      assertExitsAtStart(name, "groups = 3");
    }
    Files.writeString(configFile, originalText);
    cluster.startAll();
    assertThat(client.execute(Commands.increment("b", 1))).isEqualTo(2);
  }

  @Test
  void emptyMemberWithAnotherLayoutIsNotAdmittedAndPublishesNoSlots() throws Exception {
    cluster.getProcess(MEMBER).stop();
    cluster.getVolumes().attachVolume(MEMBER, cluster.getVolumes().createEmptyVolume(MEMBER));
    editConfig("groups = 1");
    ServerProcess process = cluster.start(MEMBER);
    process.waitForEvent("PEER_REJECTED", LocalCluster.TIMEOUT, "PROVEN");

    assertThat(process.readLog()).contains("different values under [cluster]");
    try (RespConnection connection = new RespConnection(process.getAddress())) {
      assertThat(connection.call("CLUSTER", "SLOTS")).isInstanceOf(Reply.SimpleError.class);
      assertThat(connection.call("GET", "a")).isInstanceOf(Reply.SimpleError.class);
    }
    cluster.waitUntil(
        GROUP, group -> group.findMember(MEMBER).orElseThrow().reason().contains("has groups = 1"));
  }

  @Test
  void refusedMemberWithTheRightLayoutPublishesSlots() throws Exception {
    cluster.getProcess(MEMBER).stop();
    cluster.getVolumes().attachVolume(MEMBER, cluster.createForeignVolume(MEMBER));
    ServerProcess process = cluster.start(MEMBER);
    process.waitForEvent("VOLUME_REFUSED", LocalCluster.TIMEOUT);

    try (RejoinClient client =
        RejoinClient.builder()
            .seeds(process.getAddress().toString())
            .timeout(LocalCluster.TIMEOUT)
            .build()) {
      assertThat(client.execute(Commands.increment("a", 1))).isEqualTo(1);
    }
  }

  @Test
  void tokenWindowChangesOnlyThroughApplyConfig() throws Exception {
    editConfig("token_window = \"20s\"");
    cluster.stopAll();
    cluster.startAll();
    cluster.waitUntilHealthy();
    assertThat(Cli.assertSucceeds("status", "--config", configFile, "--request-timeout", "30s"))
        .contains("a token window of 10m, not the file's 20s");

    assertThat(Cli.assertSucceeds("apply-config", "--config", configFile))
        .contains("a token window of 10m");
    for (GroupId group : LAYOUT.getGroups()) {
      assertThat(cluster.waitUntil(group, GroupStatus::available).settings().tokenWindowMillis())
          .isEqualTo(20_000);
    }
  }

  /** Writes the original file with {@code line} instead of the line that has the same key. */
  private void editConfig(String line) throws IOException {
    String key = line.substring(0, line.indexOf(' '));
    Files.writeString(configFile, originalText.replaceFirst("(?m)^(# )?" + key + " = .*$", line));
  }

  private void assertExitsAtStart(MemberName name, String line) throws Exception {
    ServerProcess process = cluster.start(name);
    process.expectExit();
    assertThat(process.waitForExit(LocalCluster.TIMEOUT)).isEqualTo(2);
    assertThat(process.readLog()).contains(line, "but the group has groups = 2");
  }

  private void assertCommandFails(Object... command) throws Exception {
    List<Object> arguments = new ArrayList<>(List.of(command));
    arguments.addAll(List.of("--config", configFile, "--request-timeout", "30s"));
    Cli.Result result = Cli.run(arguments.toArray());
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("cluster.toml has groups = 1", "has groups = 2");
  }
}
