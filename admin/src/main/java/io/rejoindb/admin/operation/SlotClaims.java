package io.rejoindb.admin.operation;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.SlotsReport;
import io.rejoindb.admin.slots.MovePlanner;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotCoverage;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.RequestResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the slots without exactly one owner, and lets a group claim slots. */
public final class SlotClaims {
  private static final int MAX_ROUND_COUNT = 3;

  private SlotClaims() {}

  /** Returns the problems that last for several rounds, or nothing if a group has no leader. */
  public static Optional<SlotCoverage> checkCoverage(AdminClient client) {
    SlotCoverage lasting = new SlotCoverage(SlotSet.ALL, SlotSet.ALL, SlotSet.EMPTY, SlotSet.ALL);
    for (int round = 0; round < MAX_ROUND_COUNT && !lasting.isExact(); round++) {
      Map<GroupId, SlotOwnership> ownershipByGroup = new HashMap<>();
      SlotSet disputed = SlotSet.EMPTY;
      for (GroupView view : client.observeGroups(client.getConfig().getLayout().getGroups())) {
        Optional<SlotOwnership> ownership = view.findCurrentOwnership();
        if (ownership.isEmpty()) {
          return Optional.empty();
        }
        ownershipByGroup.put(view.group(), ownership.get());
        disputed = disputed.union(view.getDisputedSlots());
      }
      SlotCoverage current = SlotCoverage.compute(ownershipByGroup);
      lasting =
          new SlotCoverage(
              lasting.orphaned().intersect(current.orphaned()),
              lasting.duplicated().intersect(current.duplicated()),
              SlotSet.EMPTY,
              lasting.disputed().intersect(disputed).subtract(current.duplicated()));
    }
    return Optional.of(lasting);
  }

  /** Throws {@link AdminException} unless the leaders show that each slot has one owner. */
  public static void requireExactCoverage(AdminClient client) {
    SlotCoverage coverage =
        checkCoverage(client)
            .orElseThrow(() ->
                new AdminException(
                    "the owners of the slots are unknown until each group's leader has applied its log"));
    if (!coverage.isExact()) {
      throw new AdminException(describeProblems(coverage).strip());
    }
  }

  /** Returns a line for each problem of {@code coverage}. */
  public static String describeProblems(SlotCoverage coverage) {
    return (coverage.orphaned().isEmpty()
            ? ""
            : "%nSlots %s have NO OWNER. Give them one with claim-slots."
                .formatted(coverage.orphaned()))
        + (coverage.duplicated().isEmpty()
            ? ""
            : "%nSlots %s are claimed by SEVERAL groups. Run claim-slots --resolve-disputes for each group whose copy is to be deleted."
                .formatted(coverage.duplicated()))
        + (coverage.disputed().isEmpty()
            ? ""
            : "%nSlots %s are DISPUTED: their owner refuses them, because another group may have newer rows. Follow the advice of status."
                .formatted(coverage.disputed()));
  }

  /** Sends {@code claim} to the leader of {@code group}, unless a lost group might yet serve. */
  public static RequestResult sendClaim(
      AdminClient client, GroupId group, AdminAction.ClaimSlots claim) {
    List<SlotSet> parts = MovePlanner.splitSlots(claim.orphanedSlots());
    if (parts.size() <= 1) {
      return sendAction(client, group, claim, claim.lostGroups());
    }
    SlotSet claimed = SlotSet.EMPTY;
    for (SlotSet part : parts) {
      RequestResult result =
          sendClaim(client, group, new AdminAction.ClaimSlots(part, claim.lostGroups()));
      if (!result.accepted()) {
        return claimed.isEmpty()
            ? result
            : RequestResult.reject(
                "group %s owns slots %s, but has not adopted the others: %s"
                    .formatted(group, claimed, result.detail()));
      }
      claimed = claimed.union(part);
    }
    return RequestResult.accept("group %s owns slots %s".formatted(group, claimed));
  }

  /** As {@link #sendClaim}. */
  public static RequestResult sendResolution(
      AdminClient client, GroupId group, AdminAction.ResolveDisputes resolution) {
    SlotSet slots = resolution.slots();
    AdminAction action =
        slots == null
            ? resolution
            : new AdminAction.ResolveSelectedDisputes(resolution.lostGroups(), slots);
    return sendAction(client, group, action, resolution.lostGroups());
  }

  private static RequestResult sendAction(
      AdminClient client, GroupId group, AdminAction action, List<GroupId> lostGroups) {
    for (GroupView view : client.observeGroups(lostGroups)) {
      List<Observation> runningReplicas =
          view.findDataObservations(replica -> replica.status() != null || replica.isRejected());
      if (!runningReplicas.isEmpty()) {
        return RequestResult.reject(
            "group %s is not lost: %s is running; recover that group, or stop all its replicas first"
                .formatted(view.group(), runningReplicas.getFirst().name()));
      }
    }
    Observation leader =
        client.observeGroup(group).findLeader().map(GroupView.Responder::observation).orElse(null);
    if (leader == null) {
      return RequestResult.reject("group " + group + " has no leader");
    }
    ClusterLayout layout = client.getConfig().getLayout();
    if (layout.getGroupIdLimit() > layout.initialGroupCount()) {
      // The leader's own file may lack a group that has the slots.
      client.send(leader, group, new AdminAction.AnnounceGroups(layout.getGroupIdLimit()));
    }
    return client.send(leader, group, action);
  }

  /**
   * Waits briefly for recovered {@code groups} to confirm their slots, and returns a line for each
   * problem.
   */
  public static String describeRecovery(AdminClient client, List<GroupId> groups) {
    String unconfirmed =
        String.join("", Parallel.map(groups, group -> describeUnconfirmedGroup(client, group)));
    return unconfirmed.isEmpty()
        ? checkCoverage(client).map(SlotClaims::describeProblems).orElse("")
        : unconfirmed;
  }

  private static String describeUnconfirmedGroup(AdminClient client, GroupId group) {
    if (findSlotsReport(client, group).isEmpty()) {
      return "";
    }
    RequestResult result =
        sendClaim(client, group, new AdminAction.ClaimSlots(SlotSet.EMPTY, List.of()));
    return findSlotsReport(client, group)
        .filter(report -> report.ownership().needsConfirmation())
        .map(_ ->
            "%nGroup %s holds all requests until the other groups confirm its slots: %s. %s"
                .formatted(group, result.detail(), client.getGroupStatus(group).advice()))
        .orElse("");
  }

  private static Optional<SlotsReport> findSlotsReport(AdminClient client, GroupId group) {
    return client
        .observeGroup(group)
        .findLeader()
        .map(leader -> leader.observation().status())
        .map(ProcessStatus::slots);
  }
}
