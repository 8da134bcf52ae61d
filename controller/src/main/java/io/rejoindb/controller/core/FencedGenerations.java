package io.rejoindb.controller.core;

import io.rejoindb.admin.status.GroupView;
import io.rejoindb.consensus.model.Generation;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Seat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The generations whose volumes an inventory has shown as fenced. That stays true when the machine
 * returns erased, and no inventory shows it any more.
 */
final class FencedGenerations {
  private record Holder(GroupId group, Seat seat) {}

  /** The last known seats, since no process may answer while their machine is fenced. */
  private final Map<MemberName, Holder> holders = new HashMap<>();

  private final Map<MemberName, Generation> fencedGenerations = new HashMap<>();

  /** Must precede the request for the inventory that {@link #recordFences} gets. */
  void recordSeats(GroupView view) {
    view.findMembership()
        .ifPresent(membership ->
            membership
                .seats()
                .forEach(seat -> holders.put(seat.name(), new Holder(view.group(), seat))));
  }

  void recordFences(List<GroupSurvey> groups) {
    Map<GroupId, GroupSurvey> groupsById = new HashMap<>();
    groups.forEach(group -> groupsById.put(group.view().group(), group));
    holders.forEach((name, holder) -> {
      GroupSurvey group = groupsById.get(holder.group());
      Generation generation = holder.seat().generation();
      if (group != null && generation != null && group.isVolumeFenced(holder.seat())) {
        fencedGenerations.put(name, generation);
      }
    });
  }

  boolean contains(Seat seat) {
    return seat.generation() != null
        && seat.generation().equals(fencedGenerations.get(seat.name()));
  }
}
