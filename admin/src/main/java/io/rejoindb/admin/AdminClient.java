package io.rejoindb.admin;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.SlotUsageReport;
import io.rejoindb.admin.status.ClusterStatus;
import io.rejoindb.admin.status.GroupAnalysis;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.MemberStatus;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.admin.status.StopSafety;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Placement;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.RequestResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Observes and administers one cluster. Thread-safe, and holds no connection between calls. The
 * operations are in {@link io.rejoindb.admin.operation}.
 */
public final class AdminClient {
  public static final Duration DEFAULT_STATUS_TIMEOUT = Duration.ofSeconds(1);

  /** Only a whole group's status finds a member that has rejoined at another address. */
  private static final Duration MAX_STATUS_AGE = Duration.ofSeconds(1);

  private static final int MAX_NAME_SOURCE_COUNT = 15;

  private final ClusterConfig config;
  private final ProcessGateway gateway;

  public AdminClient(ClusterConfig config, ProcessGateway gateway) {
    this.config = config;
    this.gateway = gateway;
  }

  public static AdminClient open(ClusterConfig config) {
    return open(config, null, DEFAULT_STATUS_TIMEOUT);
  }

  /**
   * Creates a client.
   *
   * @param addressFile replaces the configured address file; it is reread when it changes
   * @param statusTimeout after which a silent process counts as unreachable
   */
  public static AdminClient open(
      ClusterConfig config, @Nullable Path addressFile, Duration statusTimeout) {
    return new AdminClient(config, new HttpGateway(config, addressFile, statusTimeout));
  }

  public ClusterConfig getConfig() {
    return config;
  }

  /** Returns a client that knows the groups which were added or removed since this one's start. */
  public AdminClient withCurrentLayout() {
    return new AdminClient(config.withCurrentLayout(), gateway);
  }

  /** Returns a client for the groups of {@code layout}, which the files may lack. */
  public AdminClient withLayout(ClusterLayout layout) {
    return new AdminClient(config.withLayout(layout), gateway);
  }

  public ProcessGateway getGateway() {
    return gateway;
  }

  public ClusterStatus getStatus() {
    return getStatus(config.getLayout().getGroups());
  }

  public ClusterStatus getStatus(Collection<GroupId> groups) {
    return getStatus(groups, List.of());
  }

  /** Also checks the placement against the zones of {@code machines}, unless that is empty. */
  public ClusterStatus getStatus(Collection<GroupId> groups, List<Placement.Machine> machines) {
    List<GroupView> views = observeGroups(groups);
    return ClusterStatus.create(
            config.getLayout().name(), config.getClusterId(), analyzeGroups(views))
        .withObservedProblems(views, config)
        .withPlacementProblems(config.getLayout(), machines);
  }

  /** The logs of a group that cannot recover may all predate a {@code replace-member}. */
  private List<GroupStatus> analyzeGroups(List<GroupView> views) {
    List<GroupStatus> statuses = views.stream().map(GroupAnalysis::analyze).toList();
    if (statuses.stream().noneMatch(AdminClient::mayHaveUnknownMembers)) {
      return statuses;
    }
    List<MemberName> addedMembers = fetchAddedMembers(views);
    if (addedMembers.isEmpty()) {
      return statuses;
    }
    StatusCollector collector = createCollector();
    addedMembers.forEach(collector::includeName);
    Iterator<GroupView> extendedViews =
        collector
            .observeGroups(
                statuses.stream()
                    .filter(AdminClient::mayHaveUnknownMembers)
                    .map(GroupStatus::id)
                    .toList())
            .iterator();
    return statuses.stream()
        .map(status ->
            mayHaveUnknownMembers(status) ? GroupAnalysis.analyze(extendedViews.next()) : status)
        .toList();
  }

  private static boolean mayHaveUnknownMembers(GroupStatus status) {
    return !status.hasLeader() && status.obstacle() != RecoveryObstacle.Kind.IN_PROGRESS;
  }

  /**
   * Returns the names of members that the processes of {@code views} know, from their address files
   * and from gossip. An address template lists none.
   */
  public List<MemberName> fetchAddedMembers(List<GroupView> views) {
    List<GroupView.Responder> responders =
        views.stream().flatMap(view -> view.getResponders().stream()).toList();
    // Every replica learns the members of every group. The proven ones have the latest gossip.
    List<Observation> sources =
        responders.stream()
            .filter(responder -> responder.report().kind() == MemberKind.DATA)
            .sorted(Comparator.comparing(responder -> !responder.report().has(Report.Flag.PROVEN)))
            .map(GroupView.Responder::observation)
            .limit(MAX_NAME_SOURCE_COUNT)
            .toList();
    return Stream.concat(
            responders.stream().map(responder -> responder.report().addedMembers()),
            Parallel.map(sources, source -> fetchSlotUsage(source, false)).stream()
                .flatMap(Optional::stream)
                .map(SlotUsageReport::addedMembers))
        .flatMap(List::stream)
        .distinct()
        .sorted()
        .toList();
  }

  /** Like {@link #observeGroup}, it works while the configuration lacks an added group. */
  public List<GroupView> observeOtherGroups(GroupId group) {
    ClusterLayout layout = config.getLayout();
    return createCollector()
        .observeGroups(layout.getGroups().stream().filter(other -> !other.equals(group)).toList());
  }

  public GroupStatus getGroupStatus(GroupId group) {
    return GroupAnalysis.analyze(observeGroup(group));
  }

  /**
   * Polls until every one of {@code groups} satisfies {@code condition} in one status.
   *
   * @throws AdminException at the timeout, with the state of a group that does not
   */
  public ClusterStatus waitUntil(
      Collection<GroupId> groups, Predicate<GroupStatus> condition, Poller poller) {
    return waitUntilRejoined(groups, _ -> false, condition, poller);
  }

  /**
   * As {@link #waitUntil}, for a {@code condition} that cannot hold until the members that {@code
   * isAwaited} accepts are proven voters. While one is not, most polls ask only that member, and
   * spare the voters, on each of which a degraded group's latency depends.
   */
  public ClusterStatus waitUntilRejoined(
      Collection<GroupId> groups,
      Predicate<MemberName> isAwaited,
      Predicate<GroupStatus> condition,
      Poller poller) {
    while (true) {
      ClusterStatus status = getStatus(groups);
      List<GroupStatus> pending = status.groups().stream().filter(condition.negate()).toList();
      if (pending.isEmpty()) {
        return status;
      }
      GroupStatus group = pending.getFirst();
      String problem =
          "%d of %d groups. %s"
              .formatted(pending.size(), groups.size(), StatusText.formatProblem(group));
      long statusNanos = System.nanoTime();
      do {
        poller.waitFor(problem);
      } while (System.nanoTime() - statusNanos < MAX_STATUS_AGE.toNanos()
          && isStillRejoining(group, isAwaited));
    }
  }

  private boolean isStillRejoining(GroupStatus group, Predicate<MemberName> isAwaited) {
    return group.members().stream()
        .filter(member -> isAwaited.test(member.name()) && !member.state().isProvenVoter())
        .anyMatch(member -> !reportsProof(member, group.id()));
  }

  private boolean reportsProof(MemberStatus member, GroupId group) {
    return member.address() != null
        && gateway
            .observe(member.name(), member.address())
            .findCore(group)
            .filter(core -> core.report().has(Report.Flag.PROVEN))
            .isPresent();
  }

  /** Waits until every group serves and all its members, witnesses included, are voters. */
  public ClusterStatus waitUntilHealthy(Duration timeout) {
    return waitUntil(
        config.getLayout().getGroups(), GroupStatus::healthy, new Poller(timeout, _ -> {}));
  }

  /** Unlike {@link #observeGroups}, it works while the configuration lacks an added group. */
  public GroupView observeGroup(GroupId group) {
    return observeGroup(group, List.of());
  }

  /** Also asks {@code additionalNames}, which neither the layout nor the address file need list. */
  public GroupView observeGroup(GroupId group, List<MemberName> additionalNames) {
    return collectViews(List.of(group), additionalNames).getFirst();
  }

  /** Asks every process of {@code groups} for its status, concurrently. */
  public List<GroupView> observeGroups(Collection<GroupId> groups) {
    List<GroupView> views = collectViews(groups);
    checkLayout(views);
    return views;
  }

  /** Throws if {@code views} show a group with slots that the configuration lacks. */
  public void checkLayout(List<GroupView> views) {
    LayoutCheck.checkRecipients(config, views);
  }

  /** Unlike {@link #observeGroups}, it works while the configuration lacks an added group. */
  public List<GroupView> collectViews(Collection<GroupId> groups) {
    return collectViews(groups, List.of());
  }

  /** Also asks {@code additionalNames}, which neither the layout nor the address file need list. */
  public List<GroupView> collectViews(
      Collection<GroupId> groups, List<MemberName> additionalNames) {
    StatusCollector collector = createCollector();
    additionalNames.forEach(collector::includeName);
    return collector.observeGroups(groups);
  }

  private StatusCollector createCollector() {
    return new StatusCollector(config.getLayout(), gateway, this::fetchAddedMembers);
  }

  /** Returns the statistics of the replica that gave {@code target}, which must have an address. */
  public Optional<SlotUsageReport> fetchSlotUsage(Observation target, boolean includesSizes) {
    return gateway.fetchSlotUsage(target.name(), requireNonNull(target.address()), includesSizes);
  }

  /** Sends {@code action} to the process that gave {@code target}, which must have an address. */
  public RequestResult send(Observation target, GroupId group, AdminAction action) {
    return gateway.send(target.name(), requireNonNull(target.address()), group, action);
  }

  /**
   * Returns whether all of {@code names}, replicas or witnesses, can be stopped at once.
   *
   * @throws AdminException for an unknown name, so that a mistyped one is never reported as safe
   */
  public StopSafety checkSafeToStop(Set<MemberName> names) {
    List<GroupView> views = observeGroups(getGroupsOf(names));
    for (MemberName name : names) {
      if (views.stream().noneMatch(view -> view.containsName(name))) {
        throw new AdminException(
            name + " is in neither its group's membership nor the address file");
      }
    }
    return StopSafety.evaluateGroups(views, names);
  }

  /** Returns the groups of data members and witnesses, or throws {@link AdminException}. */
  public List<GroupId> getGroupsOf(Collection<MemberName> names) {
    ClusterLayout layout = config.getLayout();
    return names.stream()
        .flatMap(name ->
            layout.isWitness(name)
                ? layout.getGroupsOf(name).stream()
                : Stream.of(getGroupOf(name)))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the group of a data member, or throws {@link AdminException}. */
  public GroupId getGroupOf(MemberName name) {
    ClusterLayout layout = config.getLayout();
    return layout
        .findGroup(name)
        .orElseThrow(() ->
            new AdminException(
                "%s is not a data member of this cluster; expected %s-GROUP-MEMBER with an existing GROUP from 0 to %d"
                    .formatted(name, layout.name(), layout.getGroupIdLimit() - 1)));
  }
}
