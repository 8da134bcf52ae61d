package io.rejoindb.controller.host;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.HookCommand;
import io.rejoindb.admin.protocol.SlotsReport;
import io.rejoindb.admin.status.StatusFailure;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.controller.core.Controller;
import io.rejoindb.controller.core.ControllerSettings;
import io.rejoindb.controller.core.Decision;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Dry runs over scripted processes. The machine of one member is down, and its successor is listed.
 */
class LiveSiteTest {
  private static final MemberName SUCCESSOR = new MemberName("orders-0-7");
  private static final String INVENTORY =
      """
      machine m0 a down
      machine m1 a up
      member orders-0-2 m0
      member orders-0-7 m1
      """;

  private final DecisionLog log = new DecisionLog(_ -> {});
  private FakeCluster cluster;
  private FakeProcess successor;
  private LiveSite site;

  @BeforeEach
  void createSite(@TempDir Path directory) throws IOException {
    cluster = FakeCluster.createHealthy(directory, 2);
    cluster.stopProcess("orders-0-2");
    successor = cluster.startUnlistedProcess(SUCCESSOR);
    HookCommand hook = new HookCommand("echo '" + INVENTORY + "'", Duration.ofMinutes(1));
    site = new LiveSite(cluster.client, new SchedulerHook(hook), log, true);
  }

  @Test
  void seatsASuccessorThatTheAddressFileLists() {
    cluster.readAddresses().put(SUCCESSOR, successor.address);

    runRounds();

    assertThat(site.countDecisions(Decision.Kind.REPLACE)).isOne();
    assertThat(log.getFailureCount()).isZero();
  }

  @Test
  void seatsASuccessorThatOnlyTheAddressTemplateResolves() {
    runRounds();

    assertThat(site.countDecisions(Decision.Kind.REPLACE)).isOne();
  }

  @Test
  void countsARoundInWhichEveryProcessRejectsThePassword() {
    cluster.config.getLayout().getGroups().stream()
        .flatMap(group -> cluster.getProcesses(group).stream())
        .forEach(process -> process.failureKind = StatusFailure.Kind.REJECTED);

    runRounds();

    assertThat(log.getFailureCount()).isPositive();
  }

  @Test
  void countsARoundWhoseLayoutLacksAGroupWithSlots() {
    GroupId group = new GroupId(0);
    SlotOwnership ownership =
        SlotOwnership.createInitial(cluster.config.getLayout().getInitialSlots(group))
            .assignSlots(SlotSet.ofRange(0, 9), SlotEpoch.fromLong(1), new GroupId(2));
    cluster.getProcess("orders-0-0").slots = new SlotsReport(group, true, ownership, List.of());
    requireNonNull(catchThrowable(cluster.client::getStatus), "status accepts the layout");

    runRounds();

    assertThat(log.getFailureCount()).isPositive();
  }

  private void runRounds() {
    Controller controller = new Controller(site, ControllerSettings.DEFAULT);
    for (int count = 0; count < 3; count++) {
      log.runLoggingFailure("site", controller::runRound);
    }
  }
}
