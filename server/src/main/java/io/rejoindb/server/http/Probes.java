package io.rejoindb.server.http;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.HttpTransport;
import io.rejoindb.admin.protocol.Endpoints;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.status.StopSafety;
import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.http.HttpResult;
import io.rejoindb.platform.concurrent.PooledExecutor;
import io.rejoindb.server.node.NodeHandle;
import io.rejoindb.server.node.NodeState;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The probes that depend on the group. They need no password, and reveal only counts. */
final class Probes {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration FOLLOWER_TIMEOUT = LEADER_TIMEOUT.dividedBy(2);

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
    ReplicaStatus leader = inspector.callCore(group, Replica::getStatus);
    List<MemberName> fullDiskNames = leader.serving() ? listFullDisks(leader) : List.of();
    // The status is read again, because those requests take up to FOLLOWER_TIMEOUT.
    StopSafety safety =
        StopSafety.evaluate(
            group, inspector.callCore(group, Replica::getStatus), fullDiskNames, Set.of(member));
    return HttpResult.ofProbe(safety.safe(), safety.reason());
  }

  /** Returns those of {@code leader} and its responsive followers that report a full disk. */
  private List<MemberName> listFullDisks(ReplicaStatus leader) {
    Map<MemberName, CompletableFuture<Boolean>> checksByName = new HashMap<>();
    for (Seat seat : requireNonNull(leader.membership()).membership().seats()) {
      Address address = seat.address();
      if (address != null
          && leader.followers().stream()
              .anyMatch(follower ->
                  follower.responsive() && follower.peer().name().equals(seat.name()))) {
        checksByName.put(
            seat.name(),
            CompletableFuture.supplyAsync(
                    () -> reportsFullDisk(seat.name(), address),
                    PooledExecutor.createUnlimited("http-probe"))
                .completeOnTimeout(false, FOLLOWER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
      }
    }
    checksByName.put(
        node.getName(),
        CompletableFuture.completedFuture(node.getState().phase() == NodeState.Phase.DISK_FULL));
    return checksByName.keySet().stream()
        .filter(name -> requireNonNull(checksByName.get(name)).join())
        .toList();
  }

  /** Returns false if {@code name} does not answer, so that the leader's status decides. */
  private boolean reportsFullDisk(MemberName name, Address address) {
    var request = new HttpTransport.Request(Endpoints.READY_PROBE, null, null, FOLLOWER_TIMEOUT);
    try {
      return new HttpTransport(node.getConfig())
          .send(name, address, request)
          .body()
          .startsWith(ProcessStatus.State.DISK_FULL.name());
    } catch (IOException _) {
      return false;
    }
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
