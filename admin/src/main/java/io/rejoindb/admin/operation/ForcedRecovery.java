package io.rejoindb.admin.operation;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.slots.AssignmentReport;
import io.rejoindb.admin.slots.SlotAssigner;
import io.rejoindb.admin.status.GroupAnalysis;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.RequiredLog;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.RequestResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code force-recover} (protocol rule 5): starts a new history from the best surviving log. */
public final class ForcedRecovery {
  /** What was done to one group, in a sentence or two. */
  public record Outcome(GroupId group, String detail) {}

  /** A request that a replica has accepted, and the outcome if its history comes to serve. */
  private record AcceptedRequest(int firstNewEpoch, String detail) {}

  private final AdminClient client;
  private final Set<MemberName> lostMembers;

  /** Those of the volumes that were in use when a replica accepted the forced recovery. */
  private final Set<GenerationId> comparedGenerations = new HashSet<>();

  /**
   * Creates the operation.
   *
   * @param lostMembers data members and witnesses whose volumes it does not wait for
   * @throws AdminException for a name that is neither
   */
  public ForcedRecovery(AdminClient client, Set<MemberName> lostMembers) {
    var _ = client.getGroupsOf(lostMembers);
    this.client = client;
    this.lostMembers = Set.copyOf(lostMembers);
  }

  /** Returns the groups that only their lost volumes or a forced recovery can bring back. */
  public List<GroupId> findEligibleGroups() {
    return client.getStatus().groups().stream()
        .filter(group -> lostMembers.containsAll(group.waitingFor()) && needsForcedRecovery(group))
        .map(GroupStatus::id)
        .toList();
  }

  /** A replica that waits for a member does not yet say that too few volumes match. */
  private boolean needsForcedRecovery(GroupStatus group) {
    if (group.obstacle() == RecoveryObstacle.Kind.NO_MEMBERSHIP) {
      return hasOnlyRestorableLogs(client.observeGroup(group.id()));
    }
    if (group.obstacle() != RecoveryObstacle.Kind.WAITING_FOR_MEMBERS) {
      return group.obstacle() == RecoveryObstacle.Kind.TOO_FEW_MATCHING_VOLUMES
          || group.obstacle() == RecoveryObstacle.Kind.BEHIND_WATERMARK;
    }
    GroupView view = client.observeGroup(group.id());
    return lostMembers.containsAll(view.listUnseenMembers())
        && listLogHolders(view).stream()
            .limit(1)
            .anyMatch(source ->
                new ForcedRecoveryCheck(view, lostMembers).findAwaitedRecovery(source).isEmpty());
  }

  private boolean hasOnlyRestorableLogs(GroupView view) {
    return listLogHolders(view).isEmpty()
        && new ForcedRecoveryCheck(view, lostMembers).findRestorableLogHolder(null).isPresent();
  }

  /**
   * Recovers each of {@code groups}, which may lose acknowledged writes, and waits for its leader.
   *
   * @throws AdminException at the first failure, with the outcomes of the groups before it
   */
  public List<Outcome> recoverGroups(
      List<GroupId> groups, Duration groupTimeout, Consumer<String> progress) {
    List<Outcome> outcomes = new ArrayList<>();
    try {
      for (GroupId group : groups) {
        progress.accept("Recovering group " + group);
        outcomes.add(
            new Outcome(group, recoverGroup(group, null, new Poller(groupTimeout, progress))));
      }
      return outcomes;
    } catch (AdminException failure) {
      // A second run finds those groups available, and cannot report what they have lost.
      String earlierDetails =
          outcomes.stream().map(outcome -> "\n" + outcome.detail()).collect(Collectors.joining());
      throw new AdminException(failure.getMessage() + earlierDetails, failure);
    }
  }

  /**
   * Runs the ballot after which the groups of {@code outcomes} serve.
   *
   * @throws AdminException at the timeout, with the {@code outcomes}
   */
  public AssignmentReport assignSlots(List<Outcome> outcomes, Poller poller) {
    GroupUpdater.raiseRecoveredGroups(
        client, outcomes.stream().map(Outcome::group).toList(), poller);
    return SlotAssigner.confirmRecoveredGroups(
        client,
        outcomes.stream().map(Outcome::detail).collect(Collectors.joining("\n")),
        this::isGivenUp,
        poller);
  }

  private boolean isGivenUp(GroupView.Responder holder) {
    return lostMembers.contains(holder.name())
        || holder.report().generations().stream().anyMatch(comparedGenerations::contains);
  }

  /**
   * Rebuilds {@code group} from {@code source}, and waits for its leader.
   *
   * @throws AdminException if a member has a log
   */
  public Outcome rebuildGroup(GroupId group, RebuildSource source, Poller poller) {
    return new Outcome(group, recoverGroup(group, new GroupRebuild(client, group, source), poller));
  }

  private String recoverGroup(GroupId group, @Nullable GroupRebuild rebuild, Poller poller) {
    long copiedBytes = 0;
    DonorWait donorWait = new DonorWait(client.getConfig().getClusterId(), group, lostMembers);
    Set<MemberName> addedMembers = new TreeSet<>();
    AcceptedRequest accepted = null;
    while (true) {
      List<GroupView> otherGroups = client.observeOtherGroups(group);
      addedMembers.addAll(client.fetchAddedMembers(otherGroups));
      GroupView view = client.observeGroup(group, List.copyOf(addedMembers));
      if (addedMembers.addAll(client.fetchAddedMembers(List.of(view)))) {
        continue;
      }
      ForcedRecoveryCheck check = new ForcedRecoveryCheck(view, lostMembers);
      if (view.findLeader().isEmpty()) {
        check.refuseUnknownState();
      }
      if (view.findLeader().isPresent() || hearsFromLeader(view)) {
        // The group may acknowledge writes now, and the operator has not accepted their loss.
        if (view.findLeader().isEmpty()) {
          client.waitUntil(List.of(group), GroupStatus::hasLeader, poller);
        }
        // A source that restarts can show its old history before the new one gets a leader.
        GroupView.Responder leader =
            view.findLeader().or(() -> client.observeGroup(group).findLeader()).orElse(null);
        if (accepted != null && leader == null) {
          poller.waitFor("a leader of group " + group);
          continue;
        }
        return accepted != null && leader != null && leader.getEpoch() >= accepted.firstNewEpoch
            ? accepted.detail
            : "Group " + group + " is available; nothing was changed.";
      }
      GroupView.Responder bestHolder = listLogHolders(view).isEmpty() ? null : findBestLog(view);
      List<GroupView> views = Stream.concat(otherGroups.stream(), Stream.of(view)).toList();
      refuseEarlierRelease(views);
      if (rebuild != null && bestHolder != null) {
        rebuild.refuseOtherLog(bestHolder);
      }
      if (check.sumCopiedBytes() > copiedBytes) {
        copiedBytes = check.sumCopiedBytes();
        poller.restartTimeout();
      }
      Optional<String> awaited =
          check
              .findAwaitedLog()
              .or(() -> Optional.ofNullable(bestHolder).flatMap(check::findAwaitedRecovery))
              .or(() -> donorWait.findAwaitedDonors(views))
              .or(() -> donorWait.findUnofferedLog(views, bestHolder))
              .or(() ->
                  check
                      .findRestorableLogHolder(bestHolder)
                      .map(holder -> requestLogRestore(group, holder)));
      if (awaited.isPresent()) {
        poller.waitFor(awaited.get());
        continue;
      }
      if (rebuild != null && bestHolder == null) {
        poller.waitFor(rebuild.requestBaseLog(view, lostMembers));
        continue;
      }
      GroupView.Responder source = findBestLog(view);
      check.refuseLaterCorruptLog(source);
      GroupView.Responder recipient = findRecipient(view, source);

      // The recipient may not reach their holders, and an offer may be withdrawn meanwhile.
      List<RequiredLog> requiredLogs =
          Stream.concat(donorWait.streamOfferedLogs(views), streamSeatlessLogs(view, source))
              .toList();
      RequestResult result =
          client.send(
              recipient.observation(),
              group,
              new AdminAction.ForceRecover(/* acceptDataLoss= */ true, requiredLogs));
      if (result.accepted()) {
        view.getResponders()
            .forEach(responder -> comparedGenerations.add(responder.report().generation()));
        accepted =
            new AcceptedRequest(
                recipient.getEpoch() + (recipient.report().forcing() ? 0 : 1),
                "Group %s serves a new history, %s."
                        .formatted(
                            group,
                            rebuild != null
                                ? rebuild.source().describeResult()
                                : "from the log of %s up to index %s. Later writes are lost"
                                    .formatted(
                                        source.name(), source.report().lastPosition().index()))
                    + describeMissingLogs(view)
                    + check.describeLaterCorruptLogs(source));
        if (waitForNewHistory(group, recipient, accepted.firstNewEpoch, poller)) {
          return accepted.detail;
        }
      }
      poller.waitFor(
          recipient.name()
              + " to accept the forced recovery: "
              + (result.accepted()
                  ? "it found a leader or a better log, or restarted"
                  : result.detail()));
    }
  }

  /** Release 0.2.0 takes no part in the ballot, without which the new history never serves. */
  private static void refuseEarlierRelease(List<GroupView> views) {
    List<MemberName> outdatedNames =
        views.stream()
            .flatMap(
                view -> view.findDataObservations(replica -> replica.status() != null).stream())
            .filter(
                replica -> !replica.findSupportedFormat().orElseThrow().isAtLeast(GroupFormat.V6))
            .map(Observation::name)
            .toList();
    if (!outdatedNames.isEmpty()) {
      throw new AdminException(
          "restart %s with this release first, since release 0.2.0 cannot confirm a recovered group's slots; nothing was changed"
              .formatted(StatusText.formatNames(outdatedNames)));
    }
  }

  /** Returns the wait for {@code holder}, which reports the log once it has reopened its volume. */
  private String requestLogRestore(GroupId group, GroupView.Responder holder) {
    RequestResult result = client.send(holder.observation(), group, new AdminAction.RestoreLog());
    return "%s to restore its log, which needs free space for a copy (%s)"
        .formatted(holder.name(), result.detail());
  }

  /** Returns false if {@code source} has given up the forced recovery that it accepted. */
  private boolean waitForNewHistory(
      GroupId group, GroupView.Responder source, int firstNewEpoch, Poller poller) {
    while (true) {
      GroupView view = client.observeGroup(group);
      if (view.findLeader().isPresent()) {
        return view.findLeader().get().getEpoch() >= firstNewEpoch;
      }
      if (view.getResponders().stream()
          .filter(responder -> responder.name().equals(source.name()))
          .anyMatch(responder -> responder.getEpoch() < firstNewEpoch)) {
        return false;
      }
      poller.waitFor(
          "the forced recovery. " + StatusText.formatProblem(GroupAnalysis.analyze(view)));
    }
  }

  private static boolean hearsFromLeader(GroupView view) {
    return view.getResponders().stream().anyMatch(responder -> responder.report().leader() != null);
  }

  private static String describeMissingLogs(GroupView view) {
    List<MemberName> names = view.listUnseenMembers();
    return names.isEmpty()
        ? ""
        : " %s reported no log, and may hold later writes; they set their data aside when they return."
            .formatted(names);
  }

  private static boolean hasSeatInOwnLog(GroupView.Responder responder) {
    MembershipEntry entry = responder.core().membership();
    return entry != null && entry.membership().findSeat(responder.name()) != null;
  }

  /** Returns the logs in the history of {@code source} that {@link #findBestLog} skips. */
  private Stream<RequiredLog> streamSeatlessLogs(GroupView view, GroupView.Responder source) {
    return Stream.ofNullable(source.report().history())
        .flatMap(history ->
            listLogHolders(view).stream()
                .filter(holder -> !hasSeatInOwnLog(holder) && !lostMembers.contains(holder.name()))
                .filter(holder -> holder.report().hasHistory(history))
                .map(holder ->
                    new RequiredLog(holder.name(), history, holder.report().lastPosition())));
  }

  private static List<GroupView.Responder> listLogHolders(GroupView view) {
    return view.getResponders().stream()
        .filter(responder -> responder.report().kind() == MemberKind.DATA)
        .filter(responder -> responder.core().membership() != null)
        .toList();
  }

  private static GroupView.Responder findBestLog(GroupView view) {
    List<GroupView.Responder> logHolders = listLogHolders(view);
    if (logHolders.isEmpty()) {
      throw new AdminException(
          "no running replica of group "
              + view.group()
              + " has a log to recover from"
              + GroupAnalysis.describeSetAsideData(view)
              + "; if its volumes are gone for good, pass --from-backup DIR, or --empty to give up its records");
    }
    return logHolders.stream()
        .filter(ForcedRecovery::hasSeatInOwnLog)
        .findFirst()
        .orElse(logHolders.getFirst());
  }

  /** Returns {@code source}, or else a member with a seat in its log, which first copies that. */
  private static GroupView.Responder findRecipient(GroupView view, GroupView.Responder source) {
    if (hasSeatInOwnLog(source)) {
      return source;
    }
    Membership membership = Objects.requireNonNull(source.core().membership()).membership();
    return view.getResponders().stream()
        .filter(responder ->
            responder.report().kind() == MemberKind.DATA && responder.report().representsMember())
        .filter(responder ->
            responder.core().membership() == null && membership.findSeat(responder.name()) != null)
        .findFirst()
        .orElseThrow(() ->
            new AdminException(
                "the log of %s ends before replace-member added it to group %s; keep its volume, and start another member on its own or an empty volume, which then copies that log"
                    .formatted(source.name(), view.group())));
  }
}
