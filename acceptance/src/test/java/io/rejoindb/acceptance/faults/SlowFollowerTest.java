package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two voters on slow links, without which three data voters and the witness are a quorum. */
class SlowFollowerTest {
  private static final BulkRecords RECORDS = new BulkRecords(512, 32 << 10);
  private static final int BYTES_PER_SECOND = 2 << 20;

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void bulkLoadLeavesNoVoterFarBehind() throws Exception {
    Map<String, Object> settings = new HashMap<>(Clusters.createSettings(Duration.ofSeconds(2)));
    settings.put("leaders.max_follower_lag", "2MiB");
    LocalCluster cluster =
        clusters.start(clusters.create(Clusters.createLayout(1, 1), 1, settings));
    List<MemberName> slowVoters = listLeaderFirst(cluster).subList(1, 3);
    for (MemberName voter : slowVoters) {
      cluster.getLinks().setBandwidth(cluster.getAddresses().getAddress(voter), BYTES_PER_SECOND);
    }
    RejoinClient client = clusters.connect(cluster);

    RECORDS.writeAll(client);

    // The maximum lag is an eighth of the load. Entries differ in size.
    GroupStatus status = cluster.waitUntil(GROUP, GroupStatus::available);
    for (MemberName voter : slowVoters) {
      assertThat(status.findMember(voter).orElseThrow().lagEntryCount())
          .isLessThan(status.commitIndex().value() / 3);
    }
    RECORDS.assertIntact(client);
  }
}
