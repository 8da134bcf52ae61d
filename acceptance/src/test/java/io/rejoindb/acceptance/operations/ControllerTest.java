package io.rejoindb.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.MachineSite;
import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.MemberStatus;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Placement;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.controller.core.MachineState;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.PortRange;
import io.rejoindb.testbed.load.LoadOptions;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** {@code rejoindb controller} with the fake scheduler's hook, under checked load. */
@Execution(ExecutionMode.CONCURRENT)
class ControllerTest {
  private static final ClusterLayout LAYOUT = Clusters.createLayout(2, 1);
  private static final GroupId GROUP = new GroupId(0);
  private static final MemberName WITNESS = LAYOUT.getAllWitnesses().getFirst();

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void replacesTheMembersOfADeadMachineWhichThenReturns() throws Exception {
    MachineSite site = new MachineSite(clusters, LAYOUT);
    site.startScheduler();
    LocalCluster cluster = site.getCluster();
    BackgroundLoad load = clusters.startLoad(cluster);
    Map<MemberName, Address> oldAddresses = site.readAddresses();
    String deadHost = findHostWithMostMembers(oldAddresses);
    List<MemberName> deadNames = listNamesOn(oldAddresses, deadHost);
    assertThat(deadNames).hasSize(2);
    Cli dryRun = site.startController("--dry-run", "--replace-after=100ms", "--interval=200ms");

    site.setState(List.of(deadHost), MachineState.DOWN);
    dryRun.waitForOutput("event=START ");
    load.waitForWrites();
    assertThat(site.readAddresses()).isEqualTo(oldAddresses);
    // Two controllers, which must agree on the replacements.
    site.startController("--replace-after=500ms", "--interval=200ms");
    site.startController("--replace-after=500ms", "--interval=200ms");

    cluster.waitUntilHealthy();
    Conditions.waitUntil(
        "the retirement of " + deadNames,
        () -> listNamesOn(site.readAddresses(), deadHost).isEmpty());
    assertThat(site.readAddresses()).hasSameSizeAs(oldAddresses);
    List<GroupStatus> repaired = cluster.getAdmin().getStatus().groups();
    for (GroupStatus group : repaired) {
      List<MemberName> names = group.members().stream().map(MemberStatus::name).toList();
      assertThat(names).map(site::getHost).doesNotHaveDuplicates();
      assertThat(names.stream().map(site::getZone).sorted())
          .containsExactly("zone-0", "zone-0", "zone-1", "zone-1", "zone-2", "zone-2");
    }

    site.setState(List.of(deadHost), MachineState.UP);
    for (MemberName name : deadNames) {
      Conditions.waitUntil(
          "the old process of " + name,
          () ->
              cluster
                  .getAdmin()
                  .getGateway()
                  .observe(name, oldAddresses.get(name))
                  .findCore(LAYOUT.findGroup(name).orElseThrow())
                  .isPresent());
    }
    load.waitForWrites();
    load.waitForWrites();
    assertThat(listGenerations(cluster.getAdmin().waitUntilHealthy(LocalCluster.TIMEOUT).groups()))
        .isEqualTo(listGenerations(repaired));
    load.verify();
  }

  /** Group 0 loses two members and its witness, which is the most that the fault bound allows. */
  @Test
  void finishesAColdRestartOnlyOnceTheMissingMachinesAreFenced() throws Exception {
    MachineSite site = new MachineSite(clusters, LAYOUT);
    site.startScheduler();
    AdminClient admin = site.getCluster().getAdmin();
    BackgroundLoad load = clusters.startLoad(site.getCluster());
    int metricsPort = clusters.closeLater(PortRange.reserve(1)).getBasePort();
    Cli controller =
        site.startController(
            "--replace-after=100ms", "--max-down=100", "--metrics=127.0.0.1:" + metricsPort);
    List<String> allHosts = MachineSite.MACHINES.stream().map(Placement.Machine::host).toList();
    List<String> lostHosts =
        Stream.concat(LAYOUT.getMembers(GROUP).stream().limit(2), Stream.of(WITNESS))
            .map(site::getHost)
            .toList();

    site.setState(allHosts, MachineState.DOWN);
    waitUntil(
        admin, group -> group.members().stream().allMatch(member -> member.failure() != null));
    site.setState(
        allHosts.stream().filter(host -> !lostHosts.contains(host)).toList(), MachineState.UP);
    controller.waitForOutput("event=WAIT subject=group-0 It waits for orders-0-0, orders-0-1");
    assertThat(admin.getGroupStatus(GROUP).obstacle())
        .isEqualTo(RecoveryObstacle.Kind.WAITING_FOR_MEMBERS);

    Conditions.waitForMetrics(
        metricsPort,
        "rejoindb_controller_round_age_seconds",
        "rejoindb_controller_failures_total",
        "rejoindb_controller_decisions{kind=\"declare_lost\"} 0.0");

    Instant confirmationTime = Instant.now();
    site.setState(lostHosts, MachineState.FENCED);
    waitUntil(admin, GroupStatus::available);
    Duration recoveryTime = Duration.between(confirmationTime, Instant.now());
    System.out.println("Every group served " + recoveryTime + " after the confirmation.");

    assertThat(recoveryTime).isLessThan(Duration.ofSeconds(10));
    controller.waitForOutput("event=DECLARE_LOST subject=orders-0-0");
    site.getCluster().waitUntilHealthy();
    load.waitForWrites();
    load.verify();
  }

  @Test
  void movesSlotsOffAHotGroup() throws Exception {
    MachineSite site = new MachineSite(clusters, new ClusterLayout("orders", 2, 3, 0));
    site.startScheduler();
    LocalCluster cluster = site.getCluster();
    LoadOptions options =
        LoadOptions.builder()
            .rates(100, 1_400)
            .keysPerGroup(200)
            .onlyGroup(GROUP)
            .preload(true)
            .build();
    BackgroundLoad load =
        clusters.closeLater(
            new BackgroundLoad(cluster, options, clusters.createDirectory().resolve("history")));
    String initialSlots = cluster.getAdmin().getGroupStatus(GROUP).slots();

    Cli controller = site.startController("--rebalance-after=1s");

    controller.waitForOutput("event=REBALANCE subject=slots group 0 has");
    controller.waitForOutput("event=MOVE subject=slots Moved");
    assertThat(cluster.getAdmin().getGroupStatus(GROUP).slots()).isNotEqualTo(initialSlots);
    cluster.waitUntil(
        new GroupId(1), group -> group.traffic() != null && group.traffic().readsPerSecond() > 50);
    load.verify();
  }

  private static void waitUntil(AdminClient admin, Predicate<GroupStatus> condition) {
    admin.waitUntil(LAYOUT.getGroups(), condition, new Poller(LocalCluster.TIMEOUT, _ -> {}));
  }

  private static String findHostWithMostMembers(Map<MemberName, Address> addresses) {
    return MachineSite.MACHINES.stream()
        .map(Placement.Machine::host)
        .filter(host -> !host.equals(addresses.get(WITNESS).host()))
        .max(Comparator.comparingInt(host -> listNamesOn(addresses, host).size()))
        .orElseThrow();
  }

  private static List<MemberName> listNamesOn(Map<MemberName, Address> addresses, String host) {
    return addresses.keySet().stream()
        .filter(name -> addresses.get(name).host().equals(host))
        .toList();
  }

  private static List<String> listGenerations(List<GroupStatus> groups) {
    return groups.stream()
        .flatMap(group -> group.members().stream())
        .map(member -> member.name() + " " + member.generation())
        .toList();
  }
}
