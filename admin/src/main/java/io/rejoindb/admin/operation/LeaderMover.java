package io.rejoindb.admin.operation;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.status.GroupAnalysis;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import java.util.Comparator;
import java.util.function.Predicate;

/** {@code move-leader}, and the first step of {@code drain}. */
public final class LeaderMover {
  private final AdminClient client;

  public LeaderMover(AdminClient client) {
    this.client = client;
  }

  /** Makes {@code target} the leader of its group. */
  public MemberName moveLeaderTo(MemberName target, Poller poller) {
    return moveLeader(client.getGroupOf(target), target::equals, poller);
  }

  /** Makes a voter that {@code isAcceptable} the leader of {@code group}, and returns its name. */
  public MemberName moveLeader(GroupId group, Predicate<MemberName> isAcceptable, Poller poller) {
    while (true) {
      GroupView view = client.observeGroup(group);
      GroupView.Responder leader = view.findLeader().orElse(null);
      if (leader != null && isAcceptable.test(leader.name())) {
        return leader.name();
      }
      String obstacle =
          leader == null ? "it has no serving leader" : requestTransfer(view, leader, isAcceptable);
      poller.waitFor("the leader of group " + group + " to move: " + obstacle);
    }
  }

  private String requestTransfer(
      GroupView view, GroupView.Responder leader, Predicate<MemberName> isAcceptable) {
    GroupStatus status = GroupAnalysis.analyze(view);
    Peer standby = leader.report().standby();
    return view.getResponders().stream()
        .filter(responder -> responder.report().kind() == MemberKind.DATA)
        .filter(responder ->
            status.isProvenVoter(responder.name()) && isAcceptable.test(responder.name()))
        .min(
            Comparator.comparing(
                    (GroupView.Responder responder) -> !responder.report().has(Report.Flag.WARM))
                .thenComparing(
                    responder -> standby == null || !standby.name().equals(responder.name())))
        .map(target -> new AdminAction.TransferLeadership(target.name()))
        .map(action -> client.send(leader.observation(), view.group(), action).detail())
        .orElse("no acceptable member is a proven voter");
  }
}
