package io.rejoindb.consensus.codec;

/**
 * A version of everything that is sent over a peer connection. A connection uses the highest
 * version that both of its processes support.
 */
public enum PeerProtocol {
  /** Release 0.2.0. */
  V3,
  /** Release 0.3.0. */
  V4,
  /** Release 0.4.0. */
  V5;

  public static final PeerProtocol EARLIEST = V3;
  public static final PeerProtocol LATEST = V5;

  private static final int EARLIEST_NUMBER = 3;
  private static final PeerProtocol[] VERSIONS = values();

  /** Returns the version with {@code number}, or throws if this build has none. */
  public static PeerProtocol fromNumber(int number) {
    if (number < EARLIEST_NUMBER || number > LATEST.getNumber()) {
      throw new IllegalArgumentException(
          "peer protocol version is %d, expected %d to %d"
              .formatted(number, EARLIEST_NUMBER, LATEST.getNumber()));
    }
    return VERSIONS[number - EARLIEST_NUMBER];
  }

  public int getNumber() {
    return ordinal() + EARLIEST_NUMBER;
  }

  public boolean isAtLeast(PeerProtocol other) {
    return compareTo(other) >= 0;
  }
}
