package io.rejoindb.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.SyncFaults;
import io.rejoindb.admin.HttpTransport;
import io.rejoindb.admin.dashboard.Browser;
import io.rejoindb.admin.dashboard.DashboardServer;
import io.rejoindb.admin.protocol.Endpoints;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The dashboard in a browser, {@code status} and the metrics, on real processes under load. */
class DashboardTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void showsTrafficAndNamesTheMemberWithASlowDisk() throws Exception {
    Browser browser = clusters.closeLater(new Browser(clusters.createDirectory()));
    SyncFaults faults = new SyncFaults(clusters.createDirectory());
    LocalCluster cluster =
        clusters.start(
            clusters.create(
                new ClusterLayout("orders", 3, 3, 0), 0, Map.of(), faults.getLauncher()));
    clusters.startLoad(cluster);
    MemberName slowMember = cluster.waitForLeader(new GroupId(1));
    faults.slowSyncs(cluster.getProcess(slowMember));
    DashboardServer server =
        clusters.closeLater(
            new DashboardServer(
                cluster.getAdmin(), new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));

    browser.openPage("http://127.0.0.1:" + server.getPort() + "/");
    browser.waitForText("#problems li:has(.slow)", slowMember.value());
    browser.waitForText(
        ".ranking tr:has(a[href='#group=2'])",
        "orders-2-\\d 127.0.0.1\torders-2-\\d\t[\\d.,]+ ms\t[\\d.,]+ ms\t[1-9]");
    browser.clickElement("#tiles a[href='#group=1']");
    browser.waitForText(".members", slowMember + "\n(?s:(?!orders-).)*its syncs take \\d{3,} ms");
    browser.waitForText(".events", "UTC\torders-1-\\d");

    Conditions.waitUntil(
        "status to name the slow member and rank the groups",
        () ->
            StatusText.formatCluster(cluster.getAdmin().getStatus(), "cluster.toml", false)
                .matches("(?s).*  " + slowMember + " [^\n]*its syncs take.*Slowest groups.*"));
    var request = new HttpTransport.Request(Endpoints.METRICS, null, null, LocalCluster.TIMEOUT);
    String metrics =
        new HttpTransport(cluster.getConfig())
            .send(slowMember, cluster.getAddresses().getAddress(slowMember), request)
            .body();
    for (String name :
        List.of("data_bytes", "disk_free_bytes", "resident_memory_bytes", "keys", "token_bytes")) {
      assertThat(metrics).containsPattern("\nrejoindb_" + name + "\\{.*} [1-9]");
    }
  }
}
