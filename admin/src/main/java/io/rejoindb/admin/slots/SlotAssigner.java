package io.rejoindb.admin.slots;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.bootstrap.BootstrapFile;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.protocol.ProcessFault;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.GroupBatch;
import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.config.ballot.BallotCoordinator;
import io.rejoindb.config.ballot.BallotGoal;
import io.rejoindb.config.ballot.BallotRequest;
import io.rejoindb.config.ballot.GroupReport;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.RequestResult;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Connects a {@link BallotCoordinator} to the leaders of a running cluster. */
public final class SlotAssigner {
  private final AdminClient client;
  private final Poller poller;
  private final Predicate<GroupView.Responder> isGivenUp;
  private final Map<GroupId, Observation> leaders = new ConcurrentHashMap<>();

  /** A group's report, or else why there is none. */
  private record Answer(
      GroupId group, BallotRequest request, @Nullable GroupReport report, String failure) {}

  private SlotAssigner(
      AdminClient client, Poller poller, Predicate<GroupView.Responder> isGivenUp) {
    this.isGivenUp = isGivenUp;
    this.client = client;
    this.poller = poller;
  }

  /** Confirms the recovered groups, ends all locks and adds the created groups to every log. */
  public static AssignmentReport assignSlots(AdminClient client, Poller poller) {
    return assignSlots(client, List.of(), Set.of(), poller);
  }

  /**
   * Repeats a ballot until one has ended in every group. See {@link BallotGoal} for the parameters.
   *
   * @throws AdminException at the timeout, or if a copy with writes of its own would be deleted
   */
  public static AssignmentReport assignSlots(
      AdminClient client,
      List<GroupId> groupsToRemove,
      Set<GroupId> discardingGroups,
      Poller poller) {
    return new SlotAssigner(client, poller, _ -> false)
        .repeatBallot(groupsToRemove, discardingGroups);
  }

  private AssignmentReport repeatBallot(
      List<GroupId> groupsToRemove, Set<GroupId> discardingGroups) {
    while (true) {
      switch (runBallot(createGoal(groupsToRemove, discardingGroups))) {
        case BallotCoordinator.Outcome.Assigned assigned -> {
          return AssignmentReport.create(assigned);
        }
        case BallotCoordinator.Outcome.Superseded(GroupId group) ->
            poller.waitFor(
                "the end of another command's ballot or forced recovery in group " + group);
        case BallotCoordinator.Outcome.Conflict(var conflicts) ->
            throw createConflictError(conflicts);
      }
    }
  }

  /**
   * Ends a forced recovery, which a failure's message describes with {@code recoveryText}. It
   * starts no ballot, and so aborts no move, if every group is confirmed.
   *
   * @param isGivenUp whether the operator has accepted the loss of a member's replaced log
   */
  public static AssignmentReport confirmRecoveredGroups(
      AdminClient client,
      String recoveryText,
      Predicate<GroupView.Responder> isGivenUp,
      Poller poller) {
    try {
      ClusterLayout layout = client.getConfig().getLayout();
      OwnershipSurvey survey = OwnershipSurvey.surveyGroups(client, layout.getGroups());
      if (survey.describeMissingLeaders().isEmpty()
          && survey.getGroups().stream()
              .map(survey::getOwnership)
              .allMatch(SlotOwnership::canMoveSlots)) {
        return new AssignmentReport(GroupList.ofLayout(layout), List.of(), SlotSet.EMPTY);
      }
      return new SlotAssigner(client, poller, isGivenUp).repeatBallot(List.of(), Set.of());
    } catch (AdminException | ConfigException failure) {
      throw new AdminException(
          "%s%nA recovered group holds all requests until assign-slots has succeeded: %s"
              .formatted(recoveryText, failure.getMessage()),
          failure);
    }
  }

  /** Runs a ballot unless {@code groups} can move slots among each other. */
  static void prepareMoves(AdminClient client, Set<GroupId> groups, Poller poller) {
    OwnershipSurvey survey = OwnershipSurvey.surveyGroups(client, groups);
    boolean isReady =
        survey.getGroups().stream()
            .map(survey::getOwnership)
            .allMatch(own ->
                own.canMoveSlots()
                    && own.ballotState().hasAssignment()
                    && groups.stream().allMatch(own.ballotState().groups()::contains));
    if (!isReady) {
      var _ = assignSlots(client, poller);
    }
  }

  private BallotGoal createGoal(List<GroupId> groupsToRemove, Set<GroupId> discardingGroups) {
    ClusterLayout layout = client.getConfig().getLayout();
    OwnershipSurvey survey = OwnershipSurvey.surveyGroups(client, layout.getGroups());
    survey.checkLayoutIsCurrent(client);
    Optional<GroupBatch> pendingBatch =
        BootstrapFile.findPendingBatch(client.getConfig())
            .filter(batch -> !survey.namesAnyGroupOf(batch));
    int configuredIdLimit = pendingBatch.map(GroupBatch::firstId).orElse(layout.getGroupIdLimit());

    for (GroupId group : survey.getGroups()) {
      leaders.put(group, survey.getLeader(group));
      GroupFormat format =
          survey
              .getLeader(group)
              .findConfiguration()
              .map(ProcessConfiguration::activeFormat)
              .orElse(GroupFormat.INITIAL);
      if (!format.isAtLeast(GroupFormat.V6)) {
        throw new AdminException(
            "group %s has format %s, and assigning or moving slots needs format %s; upgrade every process and run finalize-upgrade"
                .formatted(group, format, GroupFormat.V6));
      }
    }
    int createdIdLimit =
        survey.getGroups().stream().mapToInt(group -> group.value() + 1).max().orElse(1);
    return new BallotGoal(
        new GroupList(configuredIdLimit, List.copyOf(layout.changes().removedGroups())),
        Math.min(createdIdLimit, configuredIdLimit),
        pendingBatch.map(GroupBatch::idLimit).orElse(0),
        groupsToRemove,
        discardingGroups);
  }

  private BallotCoordinator.Outcome runBallot(BallotGoal goal) {
    BallotCoordinator coordinator = new BallotCoordinator(goal, UUID.randomUUID());
    boolean hasSyncedCatalogs = false;
    while (true) {
      if (coordinator.getPhase() == BallotCoordinator.Phase.LOCK) {
        // Before the first ballot only gossip names a group that the files lack. Each group now has
        // a leader to ask.
        OwnershipSurvey survey =
            OwnershipSurvey.surveyGroups(client, coordinator.getRequests().keySet());
        survey.checkLayoutIsCurrent(client);
        survey.refuseReplacedLogs(isGivenUp);
      }
      SortedMap<GroupId, BallotRequest> requests = coordinator.getRequests();
      // The groups that are locked now confirm their histories before any of them starts to serve.
      if (!hasSyncedCatalogs && requests.values().stream().anyMatch(SlotAssigner::followsLoss)) {
        Optional<String> failure = CatalogSync.trySyncGroups(client, requests.keySet());
        if (failure.isPresent()) {
          poller.waitFor("every group, to send it the index definitions: " + failure.get());
          continue;
        }
        hasSyncedCatalogs = true;
      }
      List<Answer> answers =
          Parallel.map(
              List.copyOf(requests.entrySet()),
              entry -> sendRequest(entry.getKey(), entry.getValue()));
      for (Answer answer : answers) {
        if (answer.report != null) {
          coordinator.handleReport(answer.group, answer.request, answer.report);
        }
      }
      BallotCoordinator.Outcome outcome = coordinator.findOutcome();
      if (outcome != null) {
        return outcome;
      }
      if (coordinator.getRequests().equals(requests)) {
        poller.waitFor(
            "every group, to assign the slots: "
                + StatusText.formatNames(answers.stream().map(Answer::failure).toList()));
      }
    }
  }

  private static boolean followsLoss(BallotRequest request) {
    return request instanceof BallotRequest.Lock lock && lock.followsLoss();
  }

  private Answer sendRequest(GroupId group, BallotRequest request) {
    ClusterLayout layout = client.getConfig().getLayout();
    if (group.value() >= layout.getGroupIdLimit()) {
      throw client.getConfig().createOutdatedError(group);
    }
    if (layout.isRemoved(group)) {
      throw new AdminException(
          "the groups' logs list group %s, but %s has removed it; restore that file, and run remove-group"
              .formatted(group, client.getConfig().getGroupChangesFile()));
    }
    Observation leader =
        Optional.ofNullable(leaders.remove(group))
            .or(() -> client.observeGroup(group).findLeader().map(GroupView.Responder::observation))
            .orElse(null);
    if (leader == null) {
      return new Answer(
          group,
          request,
          null,
          "group %s has no leader (see status; force-recover rebuilds a lost group, and add-groups completes an addition)"
              .formatted(group));
    }
    RequestResult result = client.send(leader, group, AdminAction.BallotStep.ofRequest(request));
    if (!result.accepted()) {
      String fault =
          Optional.ofNullable(leader.status())
              .flatMap(status -> status.findFault(ProcessFault.Kind.FAILED_RELOAD))
              .map(found -> " (%s reports: %s)".formatted(leader.name(), found.detail()))
              .orElse("");
      return new Answer(
          group, request, null, "group %s: %s%s".formatted(group, result.detail(), fault));
    }
    leaders.put(group, leader);
    return new Answer(
        group,
        request,
        Json.parse(result.detail(), GroupReport.class),
        "group %s has not taken its slots yet".formatted(group));
  }

  private static AdminException createConflictError(SortedMap<GroupId, SlotSet> conflicts) {
    return new AdminException(
        "no slot was assigned: %s. Another group has these slots too, and each copy may have writes that the other lacks. Run assign-slots --discard-copy ID with the group whose copy is to be DELETED"
            .formatted(
                conflicts.entrySet().stream()
                    .map(entry ->
                        "group %s has a copy of slots %s"
                            .formatted(entry.getKey(), entry.getValue()))
                    .collect(Collectors.joining("; "))));
  }
}
