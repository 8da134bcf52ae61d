package io.rejoindb.admin.operation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.Settings;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Seat;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Changes the replicated format and settings of every group. Each operation is idempotent. */
public final class GroupUpdater {
  private enum Mode {
    INITIALIZE,
    FINALIZE_UPGRADE,
    APPLY_CONFIG
  }

  private final AdminClient client;
  private final Mode mode;
  private final long tokenWindowMillis;
  private final GroupFormat targetFormat;

  private GroupUpdater(AdminClient client, Mode mode) {
    this(client, mode, GroupFormat.LATEST);
  }

  private GroupUpdater(AdminClient client, Mode mode, GroupFormat targetFormat) {
    this.targetFormat = targetFormat;
    this.client = client;
    this.mode = mode;
    this.tokenWindowMillis = client.getConfig().get(Settings.TOKEN_WINDOW).toMillis();
  }

  /**
   * Activates the cluster's format in new groups. It waits for no member, since a witness may start
   * later, and gives a group in which the previous release runs that release's format.
   */
  static void initializeGroups(AdminClient client, List<GroupId> groups, Poller poller) {
    new GroupUpdater(client, Mode.INITIALIZE, selectInitialFormat(client, groups))
        .updateGroups(groups, poller);
  }

  /**
   * Gives {@code recoveredGroups}, whose logs may be from before the last upgrade, the lowest
   * format of the other groups, so that a recovery finalizes no upgrade. A ballot needs format 6.
   */
  static void raiseRecoveredGroups(
      AdminClient client, List<GroupId> recoveredGroups, Poller poller) {
    List<GroupView> otherViews =
        observeOtherGroups(client, recoveredGroups).stream()
            .filter(view -> !view.getOwnership().needsConfirmation())
            .toList();
    List<GroupId> unconfirmedGroups =
        recoveredGroups.stream()
            .filter(group ->
                client
                    .observeGroup(group)
                    .findCurrentOwnership()
                    .map(SlotOwnership::needsConfirmation)
                    .orElse(true))
            .toList();
    GroupFormat format =
        streamActiveFormats(otherViews.stream().flatMap(view -> view.findLeader().stream()))
            .reduce(GroupFormat::min)
            .or(() ->
                streamActiveFormats(streamResponders(client.observeGroups(recoveredGroups)))
                    .filter(activeFormat -> activeFormat.isAtLeast(GroupFormat.V6))
                    .reduce(GroupFormat::max))
            .orElse(GroupFormat.LATEST);
    if (format.isAtLeast(GroupFormat.V6)) {
      new GroupUpdater(client, Mode.INITIALIZE, format.min(GroupFormat.LATEST))
          .updateGroups(unconfirmedGroups, poller);
    }
  }

  /** Added groups get the highest format of the others, so that a downgrade remains possible. */
  private static GroupFormat selectInitialFormat(AdminClient client, List<GroupId> newGroups) {
    ClusterLayout layout = client.getConfig().getLayout();
    if (layout.getBatches().getFirst().getGroups().containsAll(newGroups)) {
      return GroupFormat.LATEST;
    }
    return streamActiveFormats(streamResponders(observeOtherGroups(client, newGroups)))
        .reduce(GroupFormat.EARLIEST_WRITTEN, GroupFormat::max)
        .min(GroupFormat.LATEST);
  }

  private static List<GroupView> observeOtherGroups(AdminClient client, List<GroupId> groups) {
    return client.observeGroups(
        client.getConfig().getLayout().getGroups().stream()
            .filter(group -> !groups.contains(group))
            .toList());
  }

  private static Stream<GroupView.Responder> streamResponders(List<GroupView> views) {
    return views.stream().flatMap(view -> view.getResponders().stream());
  }

  private static Stream<GroupFormat> streamActiveFormats(Stream<GroupView.Responder> responders) {
    return responders
        .flatMap(responder -> responder.observation().findConfiguration().stream())
        .map(
            configuration -> requireNonNullElse(configuration.activeFormat(), GroupFormat.INITIAL));
  }

  /**
   * Activates the latest format in each group, once all its members, witnesses included, run a
   * build that supports it.
   *
   * @throws AdminException at the timeout
   */
  public static void finalizeUpgrade(AdminClient client, Poller poller) {
    new GroupUpdater(client, Mode.FINALIZE_UPGRADE).updateGroups(poller);
  }

  /**
   * Gives each group the token window of the client's configuration.
   *
   * @throws AdminException at the timeout
   */
  public static void applyConfig(AdminClient client, Poller poller) {
    new GroupUpdater(client, Mode.APPLY_CONFIG).updateGroups(poller);
  }

  private void updateGroups(Poller poller) {
    updateGroups(client.getConfig().getLayout().getGroups(), poller);
  }

  private void updateGroups(List<GroupId> groups, Poller poller) {
    List<GroupId> pendingGroups = groups;
    while (true) {
      List<GroupView> views = client.observeGroups(pendingGroups);
      Iterator<Optional<String>> results = Parallel.map(views, this::updateGroup).iterator();
      TreeMap<GroupId, String> obstacles = new TreeMap<>();
      pendingGroups.forEach(group -> results.next().ifPresent(text -> obstacles.put(group, text)));
      if (obstacles.isEmpty()) {
        return;
      }
      pendingGroups = List.copyOf(obstacles.keySet());
      poller.waitFor(
          StatusText.formatCount(obstacles.size(), "group")
              + ": "
              + StatusText.formatNames(new LinkedHashSet<>(obstacles.values())));
    }
  }

  /** Sends the update if it is due. Returns why the group is not done, or nothing if it is. */
  private Optional<String> updateGroup(GroupView view) {
    GroupView.Responder leader = view.findLeader().orElse(null);
    if (leader == null || view.findConfirmedCommitIndex().isEmpty()) {
      return Optional.of("group " + view.group() + " has no leader with a majority");
    }
    ProcessConfiguration applied = leader.observation().findConfiguration().orElseThrow();
    GroupSettings settings = applied.groupSettings();
    GroupFormat format = requireNonNullElse(applied.activeFormat(), GroupFormat.INITIAL);
    long currentWindowMillis = settings == null ? tokenWindowMillis : settings.tokenWindowMillis();
    if (mode == Mode.APPLY_CONFIG) {
      return settings != null && currentWindowMillis == tokenWindowMillis
          ? Optional.empty()
          : Optional.of(
              sendUpdate(
                  view, leader, format.max(GroupFormat.EARLIEST_WRITTEN), tokenWindowMillis));
    }
    if (mode == Mode.INITIALIZE) {
      GroupFormat initialFormat =
          view.getResponders().stream()
              .map(process -> process.observation().findSupportedFormat().orElseThrow())
              .reduce(targetFormat, GroupFormat::min)
              .max(GroupFormat.EARLIEST_WRITTEN);
      return format.isAtLeast(initialFormat)
          ? Optional.empty()
          : Optional.of(sendUpdate(view, leader, initialFormat, currentWindowMillis));
    }
    if (format.isAtLeast(targetFormat)) {
      return Optional.empty();
    }
    for (Seat seat : view.getSeats()) {
      Optional<String> obstacle = findObstacle(view, seat);
      if (obstacle.isPresent()) {
        return obstacle.map(text -> seat.name() + " " + text);
      }
    }
    return Optional.of(sendUpdate(view, leader, targetFormat, currentWindowMillis));
  }

  private Optional<String> findObstacle(GroupView view, Seat seat) {
    if (seat.isAbsent() || view.findProcess(seat).isEmpty()) {
      return Optional.of("does not answer as an admitted member");
    }
    return isOutdated(view.findProcess(seat).orElseThrow().observation())
        ? Optional.of("runs a build without format " + GroupFormat.LATEST)
        : Optional.empty();
  }

  private boolean isOutdated(Observation observation) {
    return !observation.findSupportedFormat().orElseThrow().isAtLeast(targetFormat);
  }

  private String sendUpdate(
      GroupView view, GroupView.Responder leader, GroupFormat format, long windowMillis) {
    LogPosition membershipPosition = requireNonNull(leader.core().membership()).position();
    AdminAction update = new AdminAction.UpdateGroup(format, windowMillis, membershipPosition);
    return "%s (%s)"
        .formatted(leader.name(), client.send(leader.observation(), view.group(), update).detail());
  }
}
