package io.rejoindb.consensus.model;

import static java.util.Objects.requireNonNull;

/**
 * A log that {@code force-recover} has seen, and whose entries the new history must not lack.
 *
 * @param holder the process from which it can be copied
 */
public record RequiredLog(MemberName holder, History history, LogPosition lastPosition) {
  public RequiredLog {
    requireNonNull(holder, "holder is missing");
    requireNonNull(history, "history is missing");
    requireNonNull(history.id(), "history.id is missing");
    requireNonNull(lastPosition, "last_position is missing");
    requireNonNull(lastPosition.term(), "last_position.term is missing");
    requireNonNull(lastPosition.index(), "last_position.index is missing");
  }
}
