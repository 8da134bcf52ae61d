package io.rejoindb.admin.protocol;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest events of one process, oldest first. */
public record RecentEvents(List<Event> events) {
  /** An event about {@code member}; {@code group} is null if it concerns the whole process. */
  public record Event(
      Instant time, @Nullable GroupId group, String kind, MemberName member, String detail) {}

  public RecentEvents {
    events = List.copyOf(events);
  }
}
