package io.rejoindb.server.gossip;

/** How recently gossip has started and has received a message. Only the agent's thread writes. */
final class GossipContact {
  private static final int TIMEOUT_TICKS = GossipAgent.TICKS_PER_HEARTBEAT + 2;

  private volatile boolean isBeforeFirstTick;
  private volatile int silentTickCount;

  void recordStart() {
    isBeforeFirstTick = true;
    silentTickCount = TIMEOUT_TICKS;
  }

  void recordMessage() {
    silentTickCount = 0;
  }

  void recordTick() {
    int nextCount = Math.min(TIMEOUT_TICKS, silentTickCount + 1);
    silentTickCount = nextCount;
    isBeforeFirstTick = false;
  }

  boolean isBeforeFirstTick() {
    return isBeforeFirstTick;
  }

  /** Returns whether no message has arrived since the start, or for {@link #TIMEOUT_TICKS}. */
  boolean isSilent() {
    return silentTickCount == TIMEOUT_TICKS;
  }
}
