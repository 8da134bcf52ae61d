package io.rejoindb.server.network;

/**
 * Detects a connection that is open but delivers nothing. It counts checks instead of measuring
 * time, so that a pause of this process is not attributed to the connection.
 */
final class DeliveryMonitor {
  static final long CHECK_INTERVAL_MILLIS = 1000;

  /** After a ping, any byte must arrive within this many checks. */
  static final int SILENCE_TIMEOUT_CHECKS = 2;

  /** Idle connections, and those on which bytes keep arriving, are pinged at this interval. */
  static final int PING_INTERVAL_CHECKS = 30;

  /** Only a pong proves the outbound direction. It may be queued behind large frames. */
  static final int PONG_TIMEOUT_CHECKS = 15;

  enum Action {
    NONE,
    SEND_PING,
    SEND_PONG
  }

  private boolean sentSinceLastRead;
  private boolean readBytesSinceCheck;
  private boolean readFrameSinceCheck;
  private boolean silentSincePing;
  private boolean pongPending;
  private int checksSincePing;
  private int checksSincePong;

  void recordSentFrame() {
    sentSinceLastRead = true;
  }

  void recordSentPing() {
    pongPending = true;
    if (!silentSincePing) {
      silentSincePing = true;
      checksSincePing = 0;
    }
  }

  void recordReadBytes() {
    readBytesSinceCheck = true;
    sentSinceLastRead = false;
    silentSincePing = false;
  }

  void recordReadFrame(boolean isPong) {
    readFrameSinceCheck = true;
    if (isPong) {
      pongPending = false;
      checksSincePong = 0;
    }
  }

  /** Counts one check, and returns what the caller must send. */
  Action runCheck() {
    boolean readBytes = readBytesSinceCheck;
    boolean readFrame = readFrameSinceCheck;
    readBytesSinceCheck = false;
    readFrameSinceCheck = false;
    if (readBytes && !readFrame) {
      // One frame takes longer than a check, and the peer's pings and pongs are queued behind it.
      return Action.SEND_PONG;
    }
    checksSincePing++;
    checksSincePong++;
    boolean pingDue = (sentSinceLastRead && !readBytes) || checksSincePong >= PING_INTERVAL_CHECKS;
    return pingDue && !silentSincePing ? Action.SEND_PING : Action.NONE;
  }

  boolean isPongPending() {
    return pongPending;
  }

  boolean isSilentSincePing() {
    return silentSincePing;
  }

  /** Returns whether the connection seems to deliver nothing. The peer may instead be paused. */
  boolean isStalled() {
    return (silentSincePing && checksSincePing >= SILENCE_TIMEOUT_CHECKS)
        || checksSincePong >= PING_INTERVAL_CHECKS + PONG_TIMEOUT_CHECKS;
  }
}
