package io.rejoindb.server.transport;

import io.netty.channel.Channel;
import java.io.IOException;

/** The encryption of a process's connections. The defaults leave them in plain text. */
public interface TransportSecurity {
  TransportSecurity PLAINTEXT = new TransportSecurity() {};

  /** Puts the server side of the encryption first in the pipeline of a new inbound channel. */
  default void secureInbound(Channel channel) {}

  /** Puts the client side of the encryption first in the pipeline of a new outbound channel. */
  default void secureOutbound(Channel channel) {}

  /** Returns bytes that only the two ends of this channel's established encryption have. */
  default byte[] getChannelBinding(Channel channel) throws IOException {
    return new byte[0];
  }

  /**
   * Rereads modified certificate files for later connections, and returns whether there were any.
   * It blocks.
   *
   * @throws io.rejoindb.config.ConfigException if they are invalid; the last ones remain in use
   */
  default boolean reload() {
    return false;
  }
}
