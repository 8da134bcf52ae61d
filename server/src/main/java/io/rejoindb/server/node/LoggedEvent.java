package io.rejoindb.server.node;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A decision of a core, or a step in the life cycle of the process.
 *
 * @param kind the name of a {@code ReplicaEvent.Kind} or of a {@link LifecycleEvent}
 * @param group null if the event concerns the whole process
 * @param member the member that the event is about
 */
public record LoggedEvent(
    Instant time, String kind, @Nullable GroupId group, MemberName member, String detail) {
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  /** Returns {@code TIME event=KIND group=GROUP member=NAME DETAIL}, without control characters. */
  public String formatLine() {
    StringBuilder line = new StringBuilder();
    line.append(TIME_FORMAT.format(time)).append(" event=").append(kind);
    line.append(" group=").append(group == null ? "-" : group.toString());
    line.append(" member=").append(member.value()).append(' ');
    for (int index = 0; index < detail.length(); index++) {
      char character = detail.charAt(index);
      line.append(Character.isISOControl(character) ? ' ' : character);
    }
    return line.toString();
  }
}
