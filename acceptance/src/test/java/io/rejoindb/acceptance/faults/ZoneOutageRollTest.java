package io.rejoindb.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.MachineSite;
import io.rejoindb.admin.Poller;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.report.LoadReport;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One zone is silent, and a scheduler restarts every other process in turn, without asking. */
class ZoneOutageRollTest {
  /** Silent members become absent after 3 s. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(5);

  @RegisterExtension final Clusters clusters = new Clusters();

  @ParameterizedTest
  @ValueSource(strings = {"zone-0", "zone-1", "zone-2"})
  @EnabledIfSystemProperty(named = "rejoindb.zoneOutage", matches = "true")
  void everyGroupServesAfterEachRestartAndAnswersCorrectly(String lostZone) throws Exception {
    MachineSite site = new MachineSite(clusters, Clusters.createLayout(2, 1));
    LocalCluster cluster = clusters.start(site.getCluster());
    List<MemberName> lostNames = listNamesInZone(site, lostZone);
    BackgroundLoad outageLoad = clusters.startLoad(cluster);

    for (MemberName name : lostNames) {
      cluster.getProcess(name).pause();
    }
    Thread.sleep(SETTLING_TIME);
    printStall("the loss of " + lostZone, outageLoad);

    BackgroundLoad rollLoad = clusters.startLoad(cluster);
    for (MemberName name : cluster.getLocalNames()) {
      if (!lostNames.contains(name)) {
        cluster.getProcess(name).stop();
        cluster.start(name).waitForEvent("PROVEN", LocalCluster.TIMEOUT);
        cluster
            .getAdmin()
            .waitUntil(
                cluster.getLayout().getGroupsOf(name),
                group -> group.available() && group.isProvenVoter(name),
                new Poller(LocalCluster.TIMEOUT, _ -> {}));
      }
    }
    lostNames.forEach(name -> cluster.getProcess(name).resume());
    cluster.waitUntilHealthy();
    printStall("the roll without " + lostZone, rollLoad);
  }

  @ParameterizedTest
  @ValueSource(strings = {"zone-0", "zone-1"})
  void groupServesAfterARestartThatBeginsAsTheZoneFails(String lostZone) throws Exception {
    MachineSite site = new MachineSite(clusters, Clusters.createLayout(1, 1));
    LocalCluster cluster = clusters.start(site.getCluster());
    List<MemberName> lostNames = listNamesInZone(site, lostZone);
    MemberName restartedName =
        cluster.getLocalNames().stream()
            .filter(name -> !lostNames.contains(name))
            .findFirst()
            .orElseThrow();
    BackgroundLoad load = clusters.startLoad(cluster);

    for (MemberName name : lostNames) {
      cluster.getProcess(name).pause();
    }
    assertThat(cluster.getProcess(restartedName).stop()).isZero();
    cluster.start(restartedName).waitForEvent("PROVEN", LocalCluster.TIMEOUT);

    load.waitForWrites();
    lostNames.forEach(name -> cluster.getProcess(name).resume());
    cluster.waitUntilHealthy();
    load.verify();
  }

  private static List<MemberName> listNamesInZone(MachineSite site, String zone) {
    return site.getCluster().getLocalNames().stream()
        .filter(name -> site.getZone(name).equals(zone))
        .toList();
  }

  private static void printStall(String phase, BackgroundLoad load) throws Exception {
    LoadReport report = load.verify();
    assertThat(report.failedRequestCount()).as(report.toText()).isZero();
    System.out.printf(
        "The longest write stall in %s was %s ms.%n",
        phase, report.toJson().get("longest_write_stall_ms"));
  }
}
