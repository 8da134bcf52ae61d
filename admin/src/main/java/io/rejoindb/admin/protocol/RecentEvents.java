package io.rejoindb.admin.protocol;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.time.Instant;
import java.util.List;

/** The latest consensus events of one process, oldest first. */
public record RecentEvents(List<Event> events) {
  /** A decision about {@code member}. */
  public record Event(Instant time, GroupId group, String kind, MemberName member, String detail) {}

  public RecentEvents {
    events = List.copyOf(events);
  }
}
