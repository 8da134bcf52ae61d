package io.rejoindb.admin.operation;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.SlotsReport;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotCoverage;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupFormat;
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
    SlotCoverage lasting = new SlotCoverage(SlotSet.ALL, SlotSet.ALL, SlotSet.EMPTY);
    for (int round = 0; round < MAX_ROUND_COUNT && !lasting.isExact(); round++) {
      Map<GroupId, SlotOwnership> ownershipByGroup = new HashMap<>();
      for (GroupView view : client.observeGroups(client.getConfig().getLayout().getGroups())) {
        Optional<ProcessStatus> status =
            view.findLeader().map(leader -> leader.observation().status());
        if (status.isEmpty()) {
          return Optional.empty();
        }
        ownershipByGroup.put(
            view.group(),
            status
                .map(ProcessStatus::slots)
                .map(SlotsReport::ownership)
                .orElseGet(() ->
                    SlotOwnership.createInitial(view.layout().getInitialSlots(view.group()))));
      }
      SlotCoverage current = SlotCoverage.compute(ownershipByGroup);
      lasting =
          new SlotCoverage(
              lasting.orphaned().intersect(current.orphaned()),
              lasting.duplicated().intersect(current.duplicated()),
              SlotSet.EMPTY);
    }
    return Optional.of(lasting);
  }

  /** Returns a line for each problem of {@code coverage}. */
  public static String describeProblems(SlotCoverage coverage) {
    return (coverage.orphaned().isEmpty()
            ? ""
            : "%nSlots %s have NO OWNER. Give them one with claim-slots."
                .formatted(coverage.orphaned()))
        + (coverage.duplicated().isEmpty()
            ? ""
            : "%nSlots %s are claimed by SEVERAL groups.".formatted(coverage.duplicated()));
  }

  /**
   * Throws {@link AdminException} if {@code source} might serve moved slots, since its format
   * cannot confirm them.
   */
  static void checkRecoverySource(AdminClient client, GroupId group, Observation source) {
    if (source
        .findConfiguration()
        .map(ProcessConfiguration::activeFormat)
        .filter(format -> format.isAtLeast(GroupFormat.SLOT_TAGS))
        .isPresent()) {
      return;
    }
    ClusterLayout layout = client.getConfig().getLayout();
    SlotSet initialSlots = new SlotSet(layout.getInitialSlots(group));
    List<GroupView> otherGroups =
        client.observeGroups(
            layout.getGroups().stream().filter(other -> !other.equals(group)).toList());
    boolean hasMoved =
        otherGroups.stream()
            .flatMap(view -> view.observations().stream())
            .flatMap(observation ->
                Optional.ofNullable(observation.status()).map(ProcessStatus::slots).stream())
            .anyMatch(report -> mayHaveReceivedSlots(report.ownership(), initialSlots));
    if (hasMoved) {
      throw new AdminException(
          "the best log of group %s, that of %s, is older than format %s, and slots of the group have moved since; restore a backup, or give its slots to another group with claim-slots"
              .formatted(group, source.name(), GroupFormat.SLOT_TAGS));
    }
    List<GroupId> silentGroups =
        otherGroups.stream()
            .filter(view ->
                2
                        * view.findDataObservations(
                                member -> member.findCore(view.group()).isPresent())
                            .size()
                    <= layout.groupSize())
            .map(GroupView::group)
            .toList();
    if (!silentGroups.isEmpty()) {
      throw new AdminException(
          "the best log of group %s is older than format %s, so only the other groups know whether its slots have moved; first start a majority of the replicas of group %s, on empty volumes if theirs are lost"
              .formatted(group, GroupFormat.SLOT_TAGS, StatusText.formatNames(silentGroups)));
    }
  }

  /** A complete import counts, because its release may be among the lost entries. */
  private static boolean mayHaveReceivedSlots(SlotOwnership ownership, SlotSet slots) {
    return ownership.getHighestEpoch(slots) > 0
        || ownership.listMoves(slots).stream().anyMatch(move -> move.step() == SlotMove.Step.READY);
  }

  /** Sends {@code claim} to the leader of {@code group}, unless a lost group might yet serve. */
  public static RequestResult sendClaim(
      AdminClient client, GroupId group, AdminAction.ClaimSlots claim) {
    List<GroupId> lostGroups =
        claim.lostGroups().stream().filter(client.getConfig().getLayout()::hasGroup).toList();
    for (GroupView view : client.observeGroups(lostGroups)) {
      List<Observation> runningReplicas =
          view.findDataObservations(replica -> replica.status() != null || replica.isRejected());
      if (!runningReplicas.isEmpty()) {
        return RequestResult.reject(
            "group %s is not lost: %s is running; recover that group, or stop all its replicas first"
                .formatted(view.group(), runningReplicas.getFirst().name()));
      }
    }
    return client
        .observeGroup(group)
        .findLeader()
        .map(leader -> client.send(leader.observation(), group, claim))
        .orElse(RequestResult.reject("group " + group + " has no leader"));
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
