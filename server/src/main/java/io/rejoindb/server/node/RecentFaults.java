package io.rejoindb.server.node;

import io.rejoindb.admin.protocol.ProcessFault;
import io.rejoindb.connection.audit.AuditEvent;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Derives the faults that a process's recent events show. */
public final class RecentFaults {
  /** The audit log writes a line at least every 10 s while it refuses connections. */
  private static final Duration MAX_REFUSAL_AGE = Duration.ofSeconds(30);

  private static final Duration MAX_RECOVERY_AGE = Duration.ofSeconds(30);
  private static final int MIN_REPEATED_RECOVERY_COUNT = 3;

  private RecentFaults() {}

  /** Returns the faults at {@code now}; {@code events} are ordered oldest first. */
  public static List<ProcessFault> listFaults(List<LoggedEvent> events, Instant now) {
    List<ProcessFault> faults = new ArrayList<>();
    List<LoggedEvent> recoveries =
        events.reversed().stream()
            .takeWhile(event -> !hasKind(event, ReplicaEvent.Kind.PROVEN))
            .filter(event -> hasKind(event, ReplicaEvent.Kind.RECOVERY_PREPARE_STARTED))
            .toList();
    if (recoveries.size() >= MIN_REPEATED_RECOVERY_COUNT
        && recoveries.getFirst().time().isAfter(now.minus(MAX_RECOVERY_AGE))) {
      long seconds = Duration.between(recoveries.getLast().time(), now).toSeconds();
      faults.add(
          new ProcessFault(
              ProcessFault.Kind.REPEATED_RECOVERY,
              "%d recoveries in %d s, none of which has completed"
                  .formatted(recoveries.size(), seconds)));
    }
    if (events.stream()
        .anyMatch(event ->
            hasKind(event, AuditEvent.Kind.CONNECTION_REFUSED)
                && event.time().isAfter(now.minus(MAX_REFUSAL_AGE)))) {
      faults.add(
          new ProcessFault(
              ProcessFault.Kind.REFUSED_CONNECTIONS,
              "it has refused clients at its connection limit in the last %d s; CLIENT LIST shows who holds the connections"
                  .formatted(MAX_REFUSAL_AGE.toSeconds())));
    }
    return faults;
  }

  private static boolean hasKind(LoggedEvent event, Enum<?> kind) {
    return event.kind().equals(kind.name());
  }
}
