package io.rejoindb.admin.slots;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.protocol.SlotUsageReport;
import io.rejoindb.admin.protocol.SlotsReport;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.ReplacedLogs;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.GroupBatch;
import io.rejoindb.config.SlotCoverage;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.config.ballot.BallotGoal;
import io.rejoindb.consensus.model.GroupId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** The ownership that the groups' leaders reported in one round of status requests. */
public final class OwnershipSurvey {
  private final Map<GroupId, GroupView> views = new TreeMap<>();
  private final Map<GroupId, SlotsReport> reports = new TreeMap<>();

  private OwnershipSurvey(List<GroupView> groupViews) {
    for (GroupView view : groupViews) {
      views.put(view.group(), view);
      view.findCurrentOwnership()
          .ifPresent(ownership -> {
            // A leader of release 0.1.0 reports no slots, and has its initial ones.
            reports.put(
                view.group(),
                requireNonNullElse(
                    requireNonNull(getLeader(view.group()).status()).slots(),
                    new SlotsReport(view.group(), true, ownership, List.of())));
          });
    }
  }

  /** Asks {@code groups}, and omits those without a {@link GroupView#findCurrentOwnership}. */
  public static OwnershipSurvey surveyGroups(AdminClient client, Collection<GroupId> groups) {
    return new OwnershipSurvey(client.observeGroups(groups));
  }

  /** Polls all groups until {@code findObstacle} names nothing to wait for. */
  public static OwnershipSurvey waitUntil(
      AdminClient client, Function<OwnershipSurvey, Optional<String>> findObstacle, Poller poller) {
    return waitUntil(client, groups -> surveyGroups(client, groups), findObstacle, poller);
  }

  private static OwnershipSurvey waitUntil(
      AdminClient client,
      Function<List<GroupId>, OwnershipSurvey> surveyor,
      Function<OwnershipSurvey, Optional<String>> findObstacle,
      Poller poller) {
    while (true) {
      OwnershipSurvey survey = surveyor.apply(client.getConfig().getLayout().getGroups());
      Optional<String> obstacle = findObstacle.apply(survey);
      if (obstacle.isEmpty()) {
        return survey;
      }
      survey.checkLayoutIsCurrent(client);
      poller.waitFor(obstacle.get());
    }
  }

  public static OwnershipSurvey waitForAllGroups(AdminClient client, Poller poller) {
    return waitUntil(client, OwnershipSurvey::describeMissingLeaders, poller);
  }

  /**
   * Returns the ownership of the groups that own {@code slots}, once each slot has exactly one
   * owner, which answers commands without a key. They may have any format.
   */
  public static List<SlotOwnership> waitForOwners(
      AdminClient client, SlotSet slots, Poller poller) {
    OwnershipSurvey survey =
        waitUntil(
            client,
            groups -> new OwnershipSurvey(client.observeGroups(groups)),
            candidate ->
                candidate
                    .describeInexactOwners(slots)
                    .or(() -> candidate.describeRefusingOwner(slots)),
            poller);
    return survey.listOwners(slots).stream().map(survey::getOwnership).toList();
  }

  private List<GroupId> listOwners(SlotSet slots) {
    return getGroups().stream()
        .filter(group -> getOwnership(group).getOwnedSlots().intersects(slots))
        .toList();
  }

  /** Describes an owner of {@code slots} that holds commands without a key. */
  private Optional<String> describeRefusingOwner(SlotSet slots) {
    return listOwners(slots).stream()
        .filter(group -> getOwnership(group).needsConfirmation())
        .findFirst()
        .map(group -> "a ballot to assign the slots of group %s; see status".formatted(group));
  }

  /** Describes those of {@code slots} that have no owner, or several. */
  Optional<String> describeInexactOwners(SlotSet slots) {
    Map<GroupId, SlotOwnership> ownershipByGroup = new TreeMap<>();
    getGroups().forEach(group -> ownershipByGroup.put(group, getOwnership(group)));
    SlotSet duplicated = SlotCoverage.compute(ownershipByGroup).duplicated().intersect(slots);
    return describeMissingOwners(slots)
        .or(() ->
            duplicated.isEmpty()
                ? Optional.empty()
                : Optional.of(
                    "a single owner of slots %s; run assign-slots".formatted(duplicated)));
  }

  Optional<String> describeMissingLeaders() {
    List<GroupId> groups = views.keySet().stream().filter(group -> !hasLeader(group)).toList();
    return groups.isEmpty()
        ? Optional.empty()
        : Optional.of("a leader in group " + StatusText.formatNames(groups));
  }

  /** Describes those of {@code slots} that no group owns. */
  public Optional<String> describeMissingOwners(SlotSet slots) {
    SlotSet unowned =
        slots.subtract(
            new SlotSet(
                getGroups().stream()
                    .flatMap(group -> getOwnership(group).getOwnedSlots().ranges().stream())
                    .toList()));
    return unowned.isEmpty()
        ? Optional.empty()
        : Optional.of("a group that serves slots " + unowned);
  }

  /** Throws {@link ConfigException} if the cluster has a group that the client's files lack. */
  public void checkLayoutIsCurrent(AdminClient client) {
    int idLimit =
        Parallel.map(getGroups(), group -> client.fetchSlotUsage(getLeader(group), false)).stream()
            .flatMap(Optional::stream)
            .mapToInt(SlotUsageReport::groupIdLimit)
            .max()
            .orElse(0);
    if (idLimit > client.getConfig().getLayout().getGroupIdLimit()) {
      throw client.getConfig().createOutdatedError(new GroupId(idLimit - 1));
    }
  }

  /**
   * Returns whether a log shows that a group of {@code batch} was created, whatever its bootstrap
   * file says: that may be a copy.
   */
  public boolean namesAnyGroupOf(GroupBatch batch) {
    return getGroups().stream()
        .anyMatch(group ->
            BallotGoal.findIdLimit(getOwnership(group)) > batch.firstId()
                || (group.value() >= batch.firstId()
                    && !getOwnership(group).assignments().isEmpty()));
  }

  /**
   * Returns whether the confirmed logs before {@code batch} name every group that has had slots.
   * Before the first ballot, only the source of a move names its target.
   */
  public boolean hasCompleteLogsBefore(GroupBatch batch, ClusterLayout layout) {
    List<GroupId> earlierGroups =
        layout.getGroups().stream().filter(group -> group.value() < batch.firstId()).toList();
    List<SlotOwnership> confirmed =
        earlierGroups.stream()
            .filter(this::hasLeader)
            .map(this::getOwnership)
            .filter(own -> !own.needsConfirmation())
            .toList();
    return confirmed.size() == earlierGroups.size()
        || confirmed.stream().anyMatch(own -> own.ballotState().hasAssignment());
  }

  /** Returns the groups that have a leader, in order. */
  public Set<GroupId> getGroups() {
    return reports.keySet();
  }

  public boolean hasLeader(GroupId group) {
    return reports.containsKey(group);
  }

  public Observation getLeader(GroupId group) {
    return requireNonNull(views.get(group)).findLeader().orElseThrow().observation();
  }

  /** Returns the data members that have an address, whether or not they answered. */
  public List<Observation> getReplicas(GroupId group) {
    return requireNonNull(views.get(group))
        .findDataObservations(replica -> replica.address() != null);
  }

  public SlotOwnership getOwnership(GroupId group) {
    return requireNonNull(reports.get(group)).ownership();
  }

  long sumCopiedBytes() {
    return reports.values().stream()
        .flatMap(report -> report.progress().stream())
        .mapToLong(SlotsReport.Progress::copiedBytes)
        .sum();
  }

  /**
   * Throws if a ballot would make a member set aside a log that may be later than a forced history.
   *
   * @param isGivenUp whether the operator has accepted the loss of that member's log
   */
  void refuseReplacedLogs(Predicate<GroupView.Responder> isGivenUp) {
    for (GroupView view : views.values()) {
      List<GroupView.Responder> holders = ReplacedLogs.listHolders(view);
      if (!holders.stream().allMatch(isGivenUp)) {
        throw new AdminException(
            "group %s was not confirmed. %s %s"
                .formatted(
                    view.group(),
                    ReplacedLogs.describeHolders(holders),
                    ReplacedLogs.createAdvice(view, holders)));
      }
    }
  }
}
