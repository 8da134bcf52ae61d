package io.rejoindb.admin.slots;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.config.SlotCoverage;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Finds the slots without exactly one owner. */
public final class CoverageCheck {
  private static final int MAX_ROUND_COUNT = 3;

  private CoverageCheck() {}

  /** Returns the problems that last for several rounds, or nothing if a group has no leader. */
  public static Optional<SlotCoverage> checkCoverage(AdminClient client) {
    SlotCoverage lasting = new SlotCoverage(SlotSet.ALL, SlotSet.ALL, SlotSet.EMPTY);
    for (int round = 0; round < MAX_ROUND_COUNT && !lasting.isExact(); round++) {
      Map<GroupId, SlotOwnership> ownershipByGroup = new HashMap<>();
      for (GroupView view : client.observeGroups(client.getConfig().getLayout().getGroups())) {
        Optional<SlotOwnership> ownership = view.findCurrentOwnership();
        if (ownership.isEmpty()) {
          return Optional.empty();
        }
        ownershipByGroup.put(view.group(), ownership.get());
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
            : "%nSlots %s have NO OWNER. Run assign-slots.".formatted(coverage.orphaned()))
        + (coverage.duplicated().isEmpty()
            ? ""
            : "%nSlots %s have SEVERAL OWNERS. Run assign-slots.".formatted(coverage.duplicated()));
  }
}
