package io.rejoindb.admin.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.config.ClusterDimensions;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Seat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class GroupUpdaterTest {
  private static final GroupId GROUP = new GroupId(0);
  private static final long WINDOW_MILLIS = 600_000;

  @TempDir Path directory;
  private FakeCluster cluster;

  @BeforeEach
  void upgradeEveryProcess() throws IOException {
    cluster = FakeCluster.createHealthy(directory, 1);
    cluster.getProcesses(GROUP).forEach(process -> configureProcess(process, 1, WINDOW_MILLIS));
  }

  @Test
  void finalizesOnceAndShowsTheFormat() {
    assertThat(formatStatus())
        .contains("format 1)", "max format " + GroupFormat.LATEST, "finalize-upgrade");
    finalizeUpgrade(Duration.ofMinutes(1));
    finalizeUpgrade(Duration.ofMinutes(1));
    assertThat(cluster.sentActions).hasSize(1);
    assertThat(formatStatus())
        .contains("format " + GroupFormat.LATEST + ")")
        .doesNotContain("finalize-upgrade");
  }

  /** Index 0 is the leader, and index 5 the witness. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5})
  void waitsForAnEarlierBuild(int processIndex) {
    getProcess(processIndex).configuration =
        new ProcessConfiguration(
            GroupFormat.ENTRY_MARKS,
            new ClusterDimensions(1, 5, 1),
            WINDOW_MILLIS,
            GroupFormat.ENTRY_MARKS,
            null);
    assertFinalizationWaits(
        getProcess(processIndex).name + " runs a build without format " + GroupFormat.LATEST);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void waitsForAStoppedMember(int processIndex) {
    getProcess(processIndex).running = false;
    assertFinalizationWaits(getProcess(processIndex).name + " does not answer");
  }

  @Test
  void waitsForAProcessThatHoldsNoSeat() {
    getProcess(3).restart();
    assertFinalizationWaits("orders-0-3 does not answer as an admitted member");
  }

  @Test
  void recordsNoLayoutOnWhichMembersDisagree() {
    getProcess(3).restart();
    configureProcess(getProcess(3), 2, WINDOW_MILLIS);
    assertThat(formatStatus()).contains("its cluster.toml has groups = 2");
    assertFinalizationWaits("orders-0-3");
  }

  @ParameterizedTest
  @EnumSource(MemberKind.class)
  void recordsNoLayoutThatTheMembershipContradicts(MemberKind surplusKind) {
    List<Seat> seats = new ArrayList<>(getProcess(0).membership.seats());
    seats.add(Seat.createAbsent(new MemberName("orders-0-5"), surplusKind));
    cluster.getProcesses(GROUP).forEach(process -> process.membership = new Membership(seats));

    assertFinalizationWaits("[cluster] cannot change after init");
  }

  @Test
  void advisesNoFinalizationOfAGroupWithoutALeader() {
    cluster.setLeader(GROUP, null);
    cluster.getProcesses(GROUP).forEach(FakeProcess::wipe);

    assertThat(formatStatus()).contains("format -)").doesNotContain("finalize-upgrade");
  }

  @Test
  void applyConfigDoesNotFinalizeTheUpgrade() {
    GroupUpdater.applyConfig(cluster.client, FakeCluster.createPoller(Duration.ofMinutes(1)));

    assertThat(getProcess(0).configuration.activeFormat()).isEqualTo(GroupFormat.ENTRY_MARKS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addedGroupGetsTheLatestFormatOnlyAfterTheFinalization(
      boolean isFinalized, @TempDir Path clusterDirectory) throws IOException {
    cluster =
        FakeCluster.createHealthy(
            clusterDirectory, new ClusterLayout("orders", 1, 5, 1).withAddedGroups(1));
    GroupId addedGroup = new GroupId(1);
    for (GroupId group : List.of(GROUP, addedGroup)) {
      cluster.getProcesses(group).forEach(process -> configureProcess(process, 1, WINDOW_MILLIS));
    }
    if (isFinalized) {
      finalizeUpgrade(Duration.ofMinutes(1));
    }
    cluster
        .getProcesses(addedGroup)
        .forEach(process -> configureProcess(process, 1, WINDOW_MILLIS));

    GroupUpdater.initializeGroups(
        cluster.client, List.of(addedGroup), FakeCluster.createPoller(Duration.ofMinutes(1)));

    assertThat(cluster.getProcess("orders-1-0").configuration.activeFormat())
        .isEqualTo(isFinalized ? GroupFormat.LATEST : GroupFormat.ENTRY_MARKS);
  }

  @Test
  void repeatedAdditionDoesNotFinalizeItsGroups(@TempDir Path clusterDirectory) throws IOException {
    cluster =
        FakeCluster.createHealthy(
            clusterDirectory, new ClusterLayout("orders", 1, 5, 1).withAddedGroups(1));
    List<GroupId> addedGroups = List.of(new GroupId(1));
    for (GroupId group : cluster.config.getLayout().getGroups()) {
      cluster.getProcesses(group).forEach(process -> configureProcess(process, 1, WINDOW_MILLIS));
    }
    GroupUpdater.initializeGroups(
        cluster.client, addedGroups, FakeCluster.createPoller(Duration.ofMinutes(1)));
    cluster.stopProcess("orders-1-3");
    assertThatThrownBy(() -> finalizeUpgrade(Duration.ZERO))
        .hasMessageContaining("orders-1-3 does not answer");

    GroupAdder.createGroups(cluster.client, FakeCluster.createPoller(Duration.ofMinutes(1)));

    assertThat(cluster.getProcess("orders-1-0").configuration.activeFormat())
        .isEqualTo(GroupFormat.ENTRY_MARKS);
  }

  private void assertFinalizationWaits(String expectedReason) {
    assertThatThrownBy(() -> finalizeUpgrade(Duration.ZERO)).hasMessageContaining(expectedReason);
    assertThat(cluster.sentActions).isEmpty();
  }

  private void finalizeUpgrade(Duration timeout) {
    GroupUpdater.finalizeUpgrade(cluster.client, FakeCluster.createPoller(timeout));
  }

  private String formatStatus() {
    return StatusText.formatCluster(cluster.client.getStatus(), "F", true);
  }

  private FakeProcess getProcess(int index) {
    return List.copyOf(cluster.getProcesses(GROUP)).get(index);
  }

  private static void configureProcess(FakeProcess process, int groupCount, long windowMillis) {
    process.configuration =
        new ProcessConfiguration(
            GroupFormat.LATEST,
            new ClusterDimensions(groupCount, 5, 1),
            windowMillis,
            GroupFormat.INITIAL,
            null);
  }
}
