package io.rejoindb.server.http;

import io.rejoindb.admin.HttpTransport;
import io.rejoindb.admin.protocol.Endpoints;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.status.StopSafety;
import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.port.LeaderHint;
import io.rejoindb.server.node.NodeHandle;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** The probes that depend on the group. They need no password, and reveal only counts. */
final class Probes {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(1);

  private final NodeHandle node;
  private final NodeInspector inspector;

  Probes(NodeHandle node, NodeInspector inspector) {
    this.node = node;
    this.inspector = inspector;
  }

  /** Passes if this process is a proven voter of all its groups. */
  HttpResult checkReady() {
    ProcessStatus status = inspector.getStatus();
    List<GroupId> groups = listCurrentGroups();
    long provenCount =
        status.cores().stream()
            .filter(core -> groups.contains(core.group()))
            .filter(core -> core.status().report().has(Report.Flag.PROVEN))
            .count();
    int groupCount = groups.size();
    return HttpResult.ofProbe(
        status.state() == ProcessStatus.State.RUNNING && provenCount == groupCount,
        status.state() + ", proven in " + provenCount + " of " + groupCount + " groups");
  }

  /** Passes if the leader of each of this process's groups says that it can do without it. */
  HttpResult checkSafeToStop() {
    HttpTransport transport = new HttpTransport(node.getConfig());
    for (GroupId group : listCurrentGroups()) {
      StopSafety safety = askLeader(transport, group);
      if (!safety.safe()) {
        return HttpResult.ofProbe(false, safety.reason());
      }
    }
    return HttpResult.ofProbe(true, "safe to stop");
  }

  /** Passes if this process leads {@code group} and has a quorum without {@code member}. */
  HttpResult checkSpare(GroupId group, MemberName member) {
    StopSafety safety =
        StopSafety.evaluate(group, inspector.callCore(group, Replica::getStatus), Set.of(member));
    return HttpResult.ofProbe(safety.safe(), safety.reason());
  }

  /** A witness keeps the core of a removed group until it restarts. */
  private List<GroupId> listCurrentGroups() {
    return node.getGroups().stream()
        .filter(group -> !node.getAddressBook().getLayout().isRemoved(group))
        .toList();
  }

  private StopSafety askLeader(HttpTransport transport, GroupId group) {
    LeaderHint leader = node.getView(group).leader();
    if (leader == null) {
      return StopSafety.ofUnavailableGroup(group);
    }
    String path =
        Endpoints.SPARE_PROBE
            + "?"
            + Endpoints.GROUP_PARAMETER
            + "="
            + group
            + "&"
            + Endpoints.MEMBER_PARAMETER
            + "="
            + node.getName();
    try {
      HttpTransport.Response response =
          transport.send(
              leader.name(),
              leader.address(),
              new HttpTransport.Request(path, null, null, LEADER_TIMEOUT));
      return new StopSafety(response.isOk(), response.body());
    } catch (IOException e) {
      return new StopSafety(
          false,
          "the leader of group " + group + " gave no answer: " + HttpTransport.describeFailure(e));
    }
  }
}
