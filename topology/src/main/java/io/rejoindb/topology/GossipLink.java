package io.rejoindb.topology;

import io.rejoindb.consensus.codec.PeerProtocol;
import java.util.function.BiConsumer;

/** One end of an ordered connection between two agents. */
public interface GossipLink {
  /** Sets the receiver of messages, once, before the first one is sent or received. */
  void setReceiver(BiConsumer<GossipLink, GossipMessage> receiver);

  void addCloseListener(Runnable listener);

  /** Returns the version that decides which messages the other end can decode. */
  default PeerProtocol getProtocol() {
    return PeerProtocol.LATEST;
  }

  /** Returns false while the send buffer is full. */
  boolean isWritable();

  /** Sends {@code message}, or closes a link that is not writable. */
  void send(GossipMessage message);

  void close();
}
