package io.rejoindb.topology;

import java.util.function.BiConsumer;

/** One end of an ordered connection between two agents. */
public interface GossipLink {
  /** Sets the receiver of messages, once, before the first one is sent or received. */
  void setReceiver(BiConsumer<GossipLink, GossipMessage> receiver);

  void addCloseListener(Runnable listener);

  /** Returns whether the handshake compared the two ends' initial layouts. */
  default boolean isLayoutCompared() {
    return true;
  }

  /** Returns whether the other end can decode {@link GossipMessage.Claims}. */
  default boolean acceptsStoredClaims() {
    return true;
  }

  /** Returns false while the send buffer is full. */
  boolean isWritable();

  /** Sends {@code message}, or closes a link that is not writable. */
  void send(GossipMessage message);

  void close();
}
