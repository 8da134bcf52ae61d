package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static io.rejoindb.acceptance.faults.GroupAssertions.moveLeaderTo;
import static io.rejoindb.acceptance.faults.GroupAssertions.waitForOtherLeader;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.ClockFaults;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The clocks of the leader and of one follower jump by an hour. */
@Execution(ExecutionMode.CONCURRENT)
class ClockSkewTest {
  /** The agreed time is as precise as a round trip, which may be slow on a busy machine. */
  private static final long TOLERANCE_MILLIS = 5_000;

  @RegisterExtension final Clusters clusters = new Clusters();

  private LocalCluster cluster;

  @ParameterizedTest(name = "{1}")
  @CsvSource({"PT1H, ahead of", "PT-1H, behind"})
  void minorityOfWrongClocksChangesNoAnswer(Duration skew, String direction) throws Exception {
    ClockFaults faults = new ClockFaults(clusters.createDirectory(), Cli.getLauncher());
    cluster =
        clusters.start(
            clusters.create(
                Clusters.createLayout(1, 0), 0, Clusters.STABLE_LEADER, faults.getLauncher()));
    List<MemberName> names = listLeaderFirst(cluster);
    List<MemberName> skewedNames = names.subList(0, 2);
    assertThat(connect(names.getFirst()).call("SET", "order", "v", "EX", "1800"))
        .isEqualTo(Reply.OK);

    for (MemberName name : skewedNames) {
      faults.setSkew(name, skew);
    }
    assertCorrectExpiry(names.getFirst());
    for (MemberName name : skewedNames) {
      String pattern = ".*The clock of " + name + " is (359|360)\\d\\.\\d s " + direction + ".*";
      cluster.waitUntil(GROUP, group -> group.reason().matches(pattern) && !group.healthy());
      assertCorrectTime(name);
    }

    moveLeaderTo(cluster, names.get(1));
    assertCorrectExpiry(names.get(1));

    cluster.kill(List.of(names.get(1)));
    waitForOtherLeader(cluster, names.get(1));
    moveLeaderTo(cluster, names.get(2));
    assertCorrectExpiry(names.get(2));

    for (MemberName name : skewedNames) {
      faults.setSkew(name, Duration.ZERO);
    }
    cluster.start(names.get(1));
    cluster.waitUntilHealthy();
  }

  private void assertCorrectExpiry(MemberName leader) throws IOException {
    RespConnection connection = connect(leader);
    long startMillis = System.currentTimeMillis();
    assertThat(connection.call("GET", "order")).isEqualTo(Reply.bulk("v"));

    assertThat(connection.call("SET", "relative", "v", "EX", "600")).isEqualTo(Reply.OK);
    assertIsSince(getInteger(connection.call("PEXPIRETIME", "relative")) - 600_000, startMillis);

    long expiryMillis = startMillis + 600_000;
    assertThat(connection.call("SET", "absolute", "v", "PXAT", Long.toString(expiryMillis)))
        .isEqualTo(Reply.OK);
    assertIsSince(expiryMillis - getInteger(connection.call("PTTL", "absolute")), startMillis);

    connection.call("PEXPIREAT", "absolute", Long.toString(startMillis - 600_000));
    assertThat(connection.call("EXISTS", "absolute")).isEqualTo(Reply.integer(0));

    assertThat(connection.call("SET", "lease", "v", "PX", "200")).isEqualTo(Reply.OK);
    long leaseEndMillis = System.currentTimeMillis() + 200;
    long requestMillis;
    do {
      requestMillis = System.currentTimeMillis();
    } while (getInteger(connection.call("EXISTS", "lease")) == 1
        && requestMillis < leaseEndMillis + TOLERANCE_MILLIS);
    assertThat(connection.call("EXISTS", "lease")).isEqualTo(Reply.integer(0));
  }

  private void assertCorrectTime(MemberName name) throws IOException {
    long startMillis = System.currentTimeMillis();
    Reply.Array time = (Reply.Array) connect(name).call("TIME");
    assertIsSince(
        1000 * Long.parseLong(((Reply.Bulk) time.elements().getFirst()).toText()), startMillis);
  }

  private static void assertIsSince(long actualMillis, long startMillis) {
    assertThat(actualMillis)
        .isBetween(startMillis - TOLERANCE_MILLIS, System.currentTimeMillis() + TOLERANCE_MILLIS);
  }

  private static long getInteger(Reply reply) {
    return ((Reply.Int) reply).value();
  }

  private RespConnection connect(MemberName name) throws IOException {
    return clusters.closeLater(new RespConnection(cluster.getProcess(name).getAddress()));
  }
}
