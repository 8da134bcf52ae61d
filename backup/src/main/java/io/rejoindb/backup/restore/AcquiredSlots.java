package io.rejoindb.backup.restore;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.backup.point.FormerOwners;
import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberKind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * The slots that a lost group may have acquired after the end of its archive. Their records are in
 * the backups of their former owners, and the ballot would otherwise start them empty.
 *
 * @param rebuiltGroups all that the command rebuilds from this backup
 */
public record AcquiredSlots(
    AdminClient client, GroupId group, Collection<GroupId> rebuiltGroups, Path workDirectory) {
  /** Covers an election. The slots of a group without a leader are copied to no purpose. */
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /**
   * Adds the slots to {@code store}, which has {@code point} of the group, and returns them.
   *
   * @param damagedGroups those whose archives count up to their first damage
   */
  public SlotSet addSlots(RestorePoint point, RestoredStore store, Set<GroupId> damagedGroups)
      throws IOException, DamagedArchiveException {
    FormerOwners owners = new FormerOwners(point, damagedGroups);
    SlotSet addedSlots = SlotSet.EMPTY;
    for (FormerOwners.Copy copy : owners.findCopies(findUnclaimedSlots(owners))) {
      try (RestoredStore source =
          RestoredStore.openComplete(copy.point(), copy.group(), workDirectory)) {
        store.importSlots(
            source, copy.slots(), GroupSettings.fromConfig(client.getConfig(), group));
      }
      addedSlots = addedSlots.union(copy.slots());
    }
    return addedSlots;
  }

  private SlotSet findUnclaimedSlots(FormerOwners owners) throws IOException {
    long deadlineNanos = System.nanoTime() + LEADER_TIMEOUT.toNanos();
    while (true) {
      List<Optional<SlotSet>> claims = new ArrayList<>();
      for (GroupView view : client.observeGroups(client.getConfig().getLayout().getGroups())) {
        claims.add(findClaimedSlots(view, owners));
      }
      SlotSet slots =
          claims.stream()
              .flatMap(Optional::stream)
              .reduce(SlotSet.ALL.subtract(owners.readLastSlots(group)), SlotSet::subtract);
      if (slots.isEmpty()
          || claims.stream().allMatch(Optional::isPresent)
          || System.nanoTime() - deadlineNanos > 0) {
        return slots;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /**
   * Returns the slots whose rows a group will supply in the ballot, or nothing if they are unknown.
   */
  private Optional<SlotSet> findClaimedSlots(GroupView view, FormerOwners owners)
      throws IOException {
    boolean needsRebuild =
        rebuiltGroups.contains(view.group())
            || (view.listUnseenMembers().isEmpty()
                && view.getResponders().stream()
                    .allMatch(responder ->
                        responder.core().membership() == null
                            || responder.report().kind() == MemberKind.WITNESS));
    Optional<SlotOwnership> ownership = view.findCurrentOwnership();
    if (ownership.isPresent()) {
      return Optional.of(owners.findPrevailingSlots(ownership.get(), group));
    }
    return needsRebuild ? Optional.of(owners.readLastSlots(view.group())) : Optional.empty();
  }
}
