package io.rejoindb.consensus.codec;

/**
 * A version of everything that is sent over a peer connection. A connection uses the highest
 * version that both of its processes support.
 */
public enum PeerProtocol {
  /** Release 0.1.0. */
  V1,
  V2,
  /** Release 0.2.0. */
  V3,
  /** Release 0.3.0. */
  V4;

  public static final PeerProtocol LATEST = V4;

  private static final PeerProtocol[] VERSIONS = values();

  /** Returns the version with {@code number}, or throws if this build has none. */
  public static PeerProtocol fromNumber(int number) {
    if (number < 1 || number > VERSIONS.length) {
      throw new IllegalArgumentException(
          "peer protocol version is " + number + ", expected 1 to " + VERSIONS.length);
    }
    return VERSIONS[number - 1];
  }

  public int getNumber() {
    return ordinal() + 1;
  }

  public boolean isAtLeast(PeerProtocol other) {
    return compareTo(other) >= 0;
  }
}
