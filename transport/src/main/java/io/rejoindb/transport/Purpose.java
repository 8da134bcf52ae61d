package io.rejoindb.transport;

/** What a connection carries. The ordinal is part of the wire format. */
public enum Purpose {
  /** The messages of every core that the two processes host. */
  CONSENSUS(256 << 20),
  /** One transfer of a checkpoint and log. A frame may hold the largest log entry. */
  IMAGE(256 << 20),
  /** Leader hints, addresses and outside watermarks. */
  GOSSIP(4 << 20),
  /** No process accepts it. A leader of 0.2.0 sends its standby a sample of requests on it. */
  MIRROR(0),
  /** The requests that a former leader forwards, and their replies. */
  FORWARDING(256 << 10),
  /** The requests of one group's leader to another's in a slot move, and their replies. */
  MOVE(256 << 20),
  /** An archiver's requests for committed entries, and their replies. */
  LOG(256 << 20),
  /** Nothing: it shows the acceptor that its advertised address leads to it. */
  ADDRESS_CHECK(0),
  /** Like {@link #IMAGE}, but the dialing command has the image. Since version 4. */
  IMAGE_UPLOAD(256 << 20);

  private final int maxFrameLength;

  Purpose(int maxFrameLength) {
    this.maxFrameLength = maxFrameLength;
  }

  /** Returns whether a command, which has no certificate, dials for it. */
  boolean isUsedByTools() {
    return this == IMAGE || this == IMAGE_UPLOAD || this == LOG;
  }

  /** Returns the length above which a received frame closes the connection. */
  public int getMaxFrameLength() {
    return maxFrameLength;
  }
}
