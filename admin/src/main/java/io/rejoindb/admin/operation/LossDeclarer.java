package io.rejoindb.admin.operation;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.consensus.model.Generation;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LossDeclaration;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.status.RequestResult;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** {@code declare-lost} (protocol rule 5). */
public final class LossDeclarer {
  /** What happened to one name. {@code succeeded} is also true if no declaration was needed. */
  public record Outcome(MemberName name, GroupId group, boolean succeeded, String detail) {}

  private final AdminClient client;

  public LossDeclarer(AdminClient client) {
    this.client = client;
  }

  /** Declares each of {@code names} lost; they may belong to different groups. */
  public List<Outcome> declareLost(Collection<MemberName> names) {
    List<GroupId> groups = names.stream().map(client::getGroupOf).distinct().toList();
    Map<GroupId, GroupView> views =
        client.observeGroups(groups).stream()
            .collect(Collectors.toMap(GroupView::group, view -> view));
    return Parallel.map(
        new LinkedHashSet<>(names),
        name -> declareMemberLost(requireNonNull(views.get(client.getGroupOf(name))), name));
  }

  /** Returns the processes that must be told that {@code name} is lost. */
  public static List<GroupView.Responder> listRecipients(GroupView view, MemberName name) {
    return view.getResponders().stream()
        .filter(
            responder -> !(responder.name().equals(name) && responder.report().representsMember()))
        .toList();
  }

  private Outcome declareMemberLost(GroupView view, MemberName name) {
    GroupId group = view.group();
    Membership membership = view.findMembership().orElse(null);
    if (membership == null) {
      return new Outcome(name, group, false, "no running replica has the group's data; start them");
    }
    Seat seat = membership.findSeat(name);
    if (seat == null) {
      return new Outcome(name, group, false, "it is not a member of group " + group);
    }
    Generation generation = seat.generation();
    if (view.getObservation(name)
        .findCore(group)
        .filter(core ->
            generation != null && new LossDeclaration(name, generation).isRefutedBy(core.report()))
        .isPresent()) {
      return new Outcome(name, group, false, "it is running on its own volume, so it is not lost");
    }
    if (seat.isAbsent() || generation == null) {
      return new Outcome(name, group, true, "it is already absent; recovery does not wait for it");
    }
    return sendDeclaration(
        view,
        new AdminAction.DeclareLost(name, generation, null),
        Quorum.getDataMajority(membership));
  }

  private Outcome sendDeclaration(
      GroupView view, AdminAction.DeclareLost action, int requiredCount) {
    int acceptedCount = 0;
    StringBuilder rejections = new StringBuilder();
    for (GroupView.Responder responder : listRecipients(view, action.name())) {
      RequestResult result = client.send(responder.observation(), view.group(), action);
      if (!result.accepted()) {
        rejections.append("; ").append(responder.name()).append(": ").append(result.detail());
      } else if (responder.report().kind() == MemberKind.DATA
          && responder.report().representsMember()) {
        acceptedCount++;
      }
    }
    boolean succeeded = acceptedCount >= requiredCount;
    String detail =
        succeeded
            ? "declared lost on " + acceptedCount + " replicas"
            : "%d replicas accepted the declaration, but %d must; start more, on empty volumes if need be%s"
                .formatted(acceptedCount, requiredCount, rejections);
    return new Outcome(action.name(), view.group(), succeeded, detail);
  }
}
