package io.rejoindb.admin.protocol;

import io.rejoindb.consensus.model.LogIndex;

/**
 * What one replica says about its records at a digest marker.
 *
 * @param detail a data member's SHA-256 in hexadecimal if the state is {@code COMPUTED}, else text
 * @param filesVerified whether its files were read and are intact
 */
public record DigestReport(
    State state, LogIndex index, String detail, long rowCount, boolean filesVerified) {
  /** How far the replica is. */
  public enum State {
    PENDING,
    COMPUTED,
    UNAVAILABLE
  }

  public static DigestReport ofVerified(LogIndex index, String detail, long rowCount) {
    return new DigestReport(State.COMPUTED, index, detail, rowCount, true);
  }

  public static DigestReport ofPending(LogIndex index) {
    return new DigestReport(State.PENDING, index, "the digest is not computed yet", 0, false);
  }

  public static DigestReport ofUnavailable(LogIndex index, String reason) {
    return new DigestReport(State.UNAVAILABLE, index, reason, 0, false);
  }
}
