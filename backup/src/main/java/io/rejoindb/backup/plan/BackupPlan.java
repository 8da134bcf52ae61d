package io.rejoindb.backup.plan;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.backup.repository.BackupManifest.GroupBackup;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotCoverage;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.GroupId;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Collects the copies of one backup. Groups are copied at different moments, so it asks for new
 * copies until they give each slot exactly one owner, which no ballot has yet to confirm.
 */
public final class BackupPlan {
  /** What the backup does next. */
  public sealed interface Step {}

  /** The copies are a backup. */
  public record Complete(BackupManifest manifest) implements Step {}

  /** These groups have no copy yet. */
  public record FirstCopies(List<GroupId> groups) implements Step {}

  /**
   * These groups must be copied again.
   *
   * @param isStalled whether the previous copies clarified no slot, so that the plan needs a new
   *     observation
   */
  public record RepeatedCopies(List<GroupId> groups, SlotSet unclearSlots, boolean isStalled)
      implements Step {}

  private final ClusterId clusterId;
  private final Map<String, String> settings;
  private final Instant startedAt;
  private final Map<GroupId, GroupBackup> copies = new TreeMap<>();
  private ClusterLayout configuredLayout;
  private Map<GroupId, SlotOwnership> liveOwnership = Map.of();
  private SlotSet earlierUnclearSlots = SlotSet.EMPTY;

  public BackupPlan(
      ClusterId clusterId, ClusterLayout layout, Map<String, String> settings, Instant startedAt) {
    this.clusterId = clusterId;
    this.settings = settings;
    this.startedAt = startedAt;
    configuredLayout = layout;
  }

  /** Takes the present files, and what any member of each group with a log reports. */
  public void recordObservation(ClusterLayout layout, Map<GroupId, SlotOwnership> ownership) {
    configuredLayout = layout;
    liveOwnership = ownership;
  }

  public void recordCopy(GroupBackup copy) {
    copies.put(copy.group(), copy);
  }

  /** Returns the groups that the backup must have, as far as they are known. */
  public ClusterLayout getLayout() {
    Stream<Map.Entry<GroupId, SlotOwnership>> copiedOwnership =
        copies.values().stream()
            .map(copy -> Map.entry(copy.group(), requireNonNull(copy.ownership())));
    return ListedGroups.resolveLayout(
        configuredLayout,
        0,
        Stream.concat(copiedOwnership, liveOwnership.entrySet().stream()).toList());
  }

  public Step planNextStep() {
    ClusterLayout layout = getLayout();
    List<GroupId> missingGroups =
        layout.getGroups().stream().filter(group -> !copies.containsKey(group)).toList();
    if (!missingGroups.isEmpty()) {
      return new FirstCopies(missingGroups);
    }
    BackupManifest manifest =
        new BackupManifest(
            BackupManifest.FORMAT,
            clusterId,
            layout,
            settings,
            startedAt,
            layout.getGroups().stream().map(group -> requireNonNull(copies.get(group))).toList());
    Map<GroupId, SlotOwnership> ownershipByGroup = manifest.getOwnershipByGroup();
    SlotSet unclearSlots = SlotCoverage.compute(ownershipByGroup).getInexactSlots();
    Set<GroupId> groups = new TreeSet<>();
    for (Map.Entry<GroupId, SlotOwnership> copy : ownershipByGroup.entrySet()) {
      if (copy.getValue().needsConfirmation()) {
        groups.add(copy.getKey());
        unclearSlots = unclearSlots.union(copy.getValue().getOwnedSlots());
      }
    }
    if (unclearSlots.isEmpty() && groups.isEmpty()) {
      return new Complete(manifest);
    }
    addInvolvedGroups(ownershipByGroup, unclearSlots, groups);
    boolean isStalled = unclearSlots.containsAll(earlierUnclearSlots);
    if (isStalled) {
      // No copy names a group that has got the slots from a ballot or a removed group.
      addInvolvedGroups(liveOwnership, unclearSlots, groups);
    }
    groups.retainAll(layout.getGroups());
    earlierUnclearSlots = unclearSlots;
    return new RepeatedCopies(List.copyOf(groups), unclearSlots, isStalled);
  }

  /** Adds the groups that have owned any of {@code slots}, and their recipients. */
  private static void addInvolvedGroups(
      Map<GroupId, SlotOwnership> ownershipByGroup, SlotSet slots, Set<GroupId> groups) {
    ownershipByGroup.forEach((group, ownership) -> {
      for (SlotAssignment assignment : ownership.assignments()) {
        if (slots.intersects(new SlotSet(List.of(assignment.slots())))) {
          groups.add(requireNonNullElse(assignment.recipient(), group));
          groups.add(group);
        }
      }
    });
  }
}
