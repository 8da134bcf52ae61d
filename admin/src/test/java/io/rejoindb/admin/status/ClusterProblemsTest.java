package io.rejoindb.admin.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.protocol.ProcessDiagnostics;
import io.rejoindb.admin.protocol.ProcessFault;
import io.rejoindb.config.Placement;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The problems that the state of consensus does not show. */
class ClusterProblemsTest {
  private static final GroupId GROUP = new GroupId(0);

  private FakeCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) throws IOException {
    cluster = FakeCluster.createHealthy(directory, 1);
    cluster
        .getProcesses(GROUP)
        .forEach(process -> process.diagnostics = new ProcessDiagnostics("9", Map.of(), List.of()));
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILED_RELOAD", "REFUSED_CONNECTIONS", "UNUSABLE_BY_CLIENTS"})
  void faultOfSeveralMembersIsOneProblemThatFailsTheCheck(ProcessFault.Kind kind) {
    setFault("orders-0-1", kind, "the detail");
    setFault("orders-0-2", kind, "another detail");

    ClusterStatus status = cluster.client.getStatus();

    assertThat(status.isHealthy()).isFalse();
    assertThat(status.problems())
        .extracting(problem -> problem.kind().name())
        .containsExactly(kind.name());
    assertThat(StatusText.formatCluster(status, "F", false))
        .contains("Attention is needed for 1 problem.", "orders-0-1, orders-0-2", "the detail");
  }

  @Test
  void listsDifferentSettingsAndVersionsWithoutFailingTheCheck() {
    cluster.getProcess("orders-0-1").diagnostics =
        new ProcessDiagnostics("9", Map.of("leaders.balance", "false"), List.of());
    cluster.getProcess("orders-0-2").diagnostics = null;

    ClusterStatus status = cluster.client.getStatus();

    assertThat(status.isHealthy()).isTrue();
    assertThat(StatusText.formatCluster(status, "F", false))
        .contains(
            "orders-0-1. It runs with leaders.balance = false, not this file's true",
            "orders-0-2. It runs version 0.2.0, and others run 9");
  }

  @ParameterizedTest
  @CsvSource({
    "REPEATED_RECOVERY, IN_PROGRESS, keeps failing: orders-0-3 has coordinated the detail",
    "REPEATED_RECOVERY, WAITING_FOR_MEMBERS, It waits for",
    "FAILED_HANDSHAKE, WAITING_FOR_MEMBERS, reject each other: orders-0-3 the detail"
  })
  void namesTheFaultThatPreventsARecovery(
      ProcessFault.Kind kind, RecoveryObstacle.Kind obstacle, String expectedReason) {
    cluster.setLeader(GROUP, null);
    cluster
        .getProcesses(GROUP)
        .forEach(process -> process.obstacle = new RecoveryObstacle(obstacle, List.of(), ""));
    setFault("orders-0-3", kind, "the detail");

    assertThat(cluster.client.getStatus().groups().getFirst().reason()).contains(expectedReason);
  }

  /** A digit of {@code hostIndexes} is the host of one process. Host N is in zone N modulo 3. */
  @ParameterizedTest
  @CsvSource({
    "012345, 9, , true",
    "001122, 3, , true",
    "001234, 0, , true",
    "001245, 6, SHARED_MACHINE, true",
    "002145, 9, SHARED_MACHINE, true",
    "000123, 0, UNSAFE_PLACEMENT, false",
    "036145, 9, UNSAFE_PLACEMENT, false",
    "036145, 0, , true",
    "000000, 0, , true"
  })
  void reportsOnlyAvoidablePlacementViolations(
      String hostIndexes, int machineCount, Problem.Kind expectedKind, boolean isHealthy) {
    List<MemberName> names = cluster.config.getLayout().getAllProcesses();
    for (int index = 0; index < names.size(); index++) {
      cluster.moveProcess(
          GROUP,
          names.get(index),
          new Address("host-" + hostIndexes.charAt(index), 7000 + 3 * index));
    }
    List<Placement.Machine> machines =
        IntStream.range(0, machineCount)
            .mapToObj(index -> new Placement.Machine("host-" + index, "zone-" + index % 3))
            .toList();

    ClusterStatus status = cluster.client.getStatus(List.of(GROUP), machines);

    assertThat(status.problems())
        .extracting(Problem::kind)
        .isEqualTo(expectedKind == null ? List.of() : List.of(expectedKind));
    assertThat(status.isHealthy()).isEqualTo(isHealthy);
  }

  private void setFault(String name, ProcessFault.Kind kind, String detail) {
    cluster.getProcess(name).diagnostics =
        new ProcessDiagnostics("9", Map.of(), List.of(new ProcessFault(kind, detail)));
  }
}
