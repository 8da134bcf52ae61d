package io.rejoindb.admin.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.status.ClusterStatus;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterInitializerTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);
  private static final GroupId GROUP = new GroupId(0);

  @TempDir Path directory;
  private FakeCluster cluster;
  private Path bootstrapFile;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new FakeCluster(directory, new ClusterLayout("orders", 2, 5, 1));
    bootstrapFile = cluster.config.getBootstrapFile();
  }

  @Test
  void recordsEachStepInTheFileBeforeItActs() {
    cluster.acceptsAction =
        sent -> {
          JsonObject record =
              JsonParser.parseString(TextFiles.readText(bootstrapFile))
                  .getAsJsonObject()
                  .getAsJsonObject("groups")
                  .getAsJsonObject(sent.group().toString());
          assertThat(record.get("activated").getAsBoolean())
              .isEqualTo(sent.action() instanceof AdminAction.ActivatePlan);
          return true;
        };

    assertThat(initialize().isAvailable()).isTrue();
    assertThat(cluster.sentActions).hasSize(20);
  }

  @Test
  void completesARunThatWasInterruptedBeforeTheFormatEntry() {
    ProcessConfiguration initial =
        new ProcessConfiguration(
            GroupFormat.LATEST,
            cluster.config.getLayout().getDimensions(),
            600_000,
            GroupFormat.INITIAL,
            null);
    cluster.config.getLayout().getGroups().stream()
        .flatMap(group -> cluster.getProcesses(group).stream())
        .forEach(process -> process.configuration = initial);
    cluster.acceptsAction = sent -> !(sent.action() instanceof AdminAction.UpdateGroup);
    assertThatThrownBy(this::initialize).hasMessageContaining("timed out");
    cluster.acceptsAction = _ -> true;

    assertThat(initialize().groups()).allMatch(group -> GroupFormat.LATEST.equals(group.format()));
  }

  @Test
  void refusesOverlappingPorts() {
    cluster.readAddresses().put(new MemberName("orders-0-1"), new Address("127.0.0.1", 7001));

    assertRefused("orders-0-1 at port 7001 overlaps orders-0-0");
  }

  @Test
  void neverRunsAgainEvenIfEveryVolumeIsEmpty() {
    initialize();
    cluster.config.getLayout().getGroups().forEach(this::wipeGroup);

    assertRefused("already initialized");
  }

  @Test
  void refusesAnUnspentCopyOfTheFileWhileAnyGroupIsActive() throws IOException {
    String unspentText = Files.readString(bootstrapFile);
    initialize();
    Files.writeString(bootstrapFile, unspentText);
    wipeGroup(GROUP);

    assertRefused("refused for group 1");
  }

  @Test
  void createsNoGroupUntilEveryReplicaHasAnswered() {
    cluster.getProcess("orders-1-4").running = false;

    assertThatThrownBy(() -> initialize(SHORT_TIMEOUT))
        .hasMessageContaining("orders-1-4 (connection refused)");
    assertThat(cluster.sentActions).isEmpty();
  }

  @Test
  void resumesAnInterruptedActivationWithTheSameHistory() {
    interruptBeforeActivation();
    HistoryId plannedId = cluster.getProcess("orders-0-0").planId;

    initialize();

    assertThat(cluster.getProcess("orders-0-0").history.id()).isEqualTo(plannedId);
  }

  @Test
  void doesNotReplanAnActivatedGroupWhoseVolumesWereWiped() {
    interruptBeforeActivation();
    wipeGroup(GROUP);

    assertRefused("refused for group 0");
  }

  @Test
  void spendsTheTargetOfASymbolicLink() throws IOException {
    Path target = Files.move(bootstrapFile, directory.resolve("target.json"));
    Files.createSymbolicLink(bootstrapFile, target);

    initialize();

    assertThat(target).content().contains("\"spent\":true");
  }

  @Test
  void refusesAMissingDamagedOrForeignFile() throws IOException {
    String text = Files.readString(bootstrapFile);
    Files.writeString(
        bootstrapFile,
        text.replace(cluster.config.getClusterId().toString(), UUID.randomUUID().toString()));
    assertRefused("belongs to cluster");
    Files.writeString(bootstrapFile, text.replace("\"spent\": false,", ""));
    assertRefused("not a bootstrap file");
    Files.writeString(bootstrapFile, "");
    assertRefused("invalid JSON");
    Files.delete(bootstrapFile);
    assertRefused("does not exist");
  }

  private void interruptBeforeActivation() {
    cluster.acceptsAction =
        sent -> {
          if (sent.action() instanceof AdminAction.ActivatePlan) {
            throw new AdminException("scripted interruption");
          }
          return true;
        };
    assertThatThrownBy(this::initialize).hasMessage("scripted interruption");
    cluster.acceptsAction = _ -> true;
  }

  @Test
  void aRunWithACopyOfTheFileDoesNotReplaceAnActivatedPlan() throws IOException {
    String unusedText = TextFiles.readText(bootstrapFile);
    cluster.acceptsAction = sent -> sent.action() instanceof AdminAction.InstallPlan;
    Set<HistoryId> planIds = new HashSet<>();

    for (int run = 0; run < 2; run++) {
      Files.writeString(bootstrapFile, unusedText);
      assertThatThrownBy(() -> initialize(SHORT_TIMEOUT)).hasMessageContaining("timed out");
      planIds.add(cluster.getProcess("orders-0-0").planId);
    }

    assertThat(planIds).hasSize(1).doesNotContainNull();
  }

  @Test
  void continuesIfAConcurrentRunActivatesItsPlanFirst() {
    cluster.acceptsAction =
        sent -> {
          if (sent.action() instanceof AdminAction.InstallPlan plan
              && sent.target().value().equals("orders-0-0")) {
            cluster.getProcess("orders-0-0").history = History.createInitial(plan.historyId());
          }
          return true;
        };

    assertThat(initialize().isAvailable()).isTrue();
  }

  private void wipeGroup(GroupId group) {
    cluster.setLeader(group, null);
    cluster.getProcesses(group).forEach(FakeProcess::wipe);
  }

  private void assertRefused(String expectedMessage) {
    cluster.sentActions.clear();
    assertThatThrownBy(this::initialize)
        .isInstanceOf(AdminException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(cluster.sentActions).isEmpty();
  }

  private ClusterStatus initialize() {
    return initialize(Duration.ofSeconds(30));
  }

  private ClusterStatus initialize(Duration timeout) {
    return ClusterInitializer.initialize(cluster.client, FakeCluster.createPoller(timeout));
  }
}
