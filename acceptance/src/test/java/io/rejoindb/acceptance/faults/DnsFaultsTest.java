package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.fixture.Conditions.assertWithin;
import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.NamedCluster;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scheduler changes the DNS records of a leader that keeps running. */
@Execution(ExecutionMode.CONCURRENT)
class DnsFaultsTest {
  private static final String OTHER_HOST = "127.0.0.2";

  /** The JDK's default cache would keep an answer for 30 s. */
  private static final Duration RECORD_CHANGE_TIMEOUT = Duration.ofSeconds(15);

  @RegisterExtension final Clusters clusters = new Clusters();

  private NamedCluster group;
  private LocalCluster cluster;
  private MemberName leader;

  @BeforeEach
  void startGroup() throws Exception {
    group = new NamedCluster(clusters);
    cluster = group.getCluster();
    leader = group.waitForReply(Reply.OK, "SET", KEY, "paid");
  }

  @ParameterizedTest(name = "the old record stays: {0}")
  @ValueSource(booleans = {false, true})
  void replacementUnderTheSameHostNameSupersedesTheLeader(boolean keepsOldRecord) throws Exception {
    ServerProcess zombie = cluster.getProcess(leader);
    Address address = zombie.getAddress();
    cluster.getVolumes().attachVolume(leader, cluster.getVolumes().createEmptyVolume(leader));
    cluster.getAddresses().assignAddress(leader, new Address(OTHER_HOST, address.port()));
    ServerProcess replacement = cluster.start(leader);
    replacement.waitForEvent("GENERATION_OPENED", TIMEOUT);

    group.setRecords(
        leader,
        keepsOldRecord ? new String[] {address.host(), OTHER_HOST} : new String[] {OTHER_HOST});

    assertThat(zombie.waitForExit(RECORD_CHANGE_TIMEOUT)).isEqualTo(ServerProcess.EXIT_SUPERSEDED);
    replacement.waitForEvent("PROVEN", TIMEOUT);
    group.waitForReply(Reply.bulk("paid"), "GET", KEY);
  }

  @Test
  void leaderHandsOverWhenItsRecordIsRemoved() throws Exception {
    group.setRecords(leader);

    assertWithin(
        Duration.ofSeconds(10),
        () -> assertThat(group.waitForReply(Reply.bulk("paid"), "GET", KEY)).isNotEqualTo(leader));
  }
}
