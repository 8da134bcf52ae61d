package io.rejoindb.acceptance.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.admin.HttpTransport;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.operation.LeaderMover;
import io.rejoindb.admin.protocol.Endpoints;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Checks that the fault tests share. */
final class GroupAssertions {
  static final GroupId GROUP = new GroupId(0);

  /** A key in slot 3300, which belongs to group 0 of up to four groups. */
  static final String KEY = "b";

  private GroupAssertions() {}

  static void assertValue(RejoinClient client, String key, String expected) {
    assertThat(client.execute(Commands.get(key)).map(value -> new String(value, UTF_8)))
        .contains(expected);
  }

  /** Asserts that {@code members} answer no read or write, for longer than any recovery delay. */
  static void assertGroupRefuses(LocalCluster cluster, List<MemberName> members)
      throws IOException {
    for (MemberName member : members) {
      cluster.getProcess(member).waitForEvent("GENERATION_OPENED", LocalCluster.TIMEOUT);
    }
    Instant endTime =
        Instant.now().plus(Duration.ofNanos(2 * cluster.getConfig().getTiming().witnessDelay()));
    do {
      for (MemberName member : members) {
        try (RespConnection connection =
            new RespConnection(cluster.getProcess(member).getAddress())) {
          connection.send("GET", KEY);
          connection.send("SET", KEY, "written without a quorum");
          assertNotApplied(connection.readReply());
          assertNotApplied(connection.readReply());
        }
      }
    } while (Instant.now().isBefore(endTime));
    assertThat(cluster.getAdmin().getGroupStatus(GROUP).available()).isFalse();
  }

  /** Returns the data members of group 0, the present leader first. */
  static List<MemberName> listLeaderFirst(LocalCluster cluster) {
    MemberName leader = cluster.waitForLeader(GROUP);
    return cluster.getLayout().getMembers(GROUP).stream()
        .sorted(Comparator.comparing(member -> !member.equals(leader)))
        .toList();
  }

  /** Waits until the group serves under a leader other than {@code previousLeader}. */
  static void waitForOtherLeader(LocalCluster cluster, MemberName previousLeader) {
    cluster.waitUntil(
        GROUP, status -> status.available() && !previousLeader.equals(status.leader()));
  }

  /**
   * Waits until the explanation that {@code status} gives for {@code member} contains {@code text}.
   */
  static void waitForReason(LocalCluster cluster, MemberName member, String text) {
    cluster.waitUntil(
        GROUP, status -> status.findMember(member).orElseThrow().reason().contains(text));
  }

  /** Returns the status of the core of {@code member}, if that answers. */
  static Optional<ReplicaStatus> findStatus(LocalCluster cluster, MemberName member) {
    return cluster.getAdmin().observeGroup(GROUP).getResponders().stream()
        .filter(responder -> responder.name().equals(member))
        .map(GroupView.Responder::core)
        .findFirst();
  }

  /**
   * Returns the first answer of the safe-to-stop probe of {@code member} to match {@code regex}.
   */
  static String waitForStopProbe(LocalCluster cluster, MemberName member, String regex)
      throws IOException {
    HttpTransport transport = new HttpTransport(cluster.getConfig());
    var probe =
        new HttpTransport.Request(Endpoints.SAFE_TO_STOP_PROBE, null, null, LocalCluster.TIMEOUT);
    Poller poller = new Poller(LocalCluster.TIMEOUT, _ -> {});
    while (true) {
      String answer = transport.send(member, cluster.getProcess(member).getAddress(), probe).body();
      if (answer.matches(regex)) {
        return answer;
      }
      poller.waitFor("the answer '" + regex + "' instead of '" + answer + "'");
    }
  }

  static void moveLeaderTo(LocalCluster cluster, MemberName member) {
    new LeaderMover(cluster.getAdmin())
        .moveLeaderTo(member, new Poller(LocalCluster.TIMEOUT, _ -> {}));
  }

  private static void assertNotApplied(Reply reply) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.SimpleError.class, error -> assertThat(error.code()).isIn("NOTAPPLIED", "MOVED"));
  }
}
