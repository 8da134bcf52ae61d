package io.rejoindb.transport;

import io.netty.channel.Channel;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Opens and accepts authenticated connections. Each channel belongs to the core event loop, and
 * reads and writes one {@code ByteBuf} per frame. Thread-safe.
 */
public interface PeerConnector {
  /**
   * Connects to a process named {@code name} at the base address {@code address}. The future
   * completes on the event loop within a bounded time. The caller adds its handler before it sends
   * the first frame.
   */
  CompletableFuture<Channel> connect(Purpose purpose, MemberName name, Address address);

  /**
   * Sets the receiver of inbound connections for {@code purpose}. It runs on the event loop, and
   * adds its handler before it returns. Connections without a receiver are closed.
   */
  void accept(Purpose purpose, Consumer<Channel> receiver);

  /** Returns the version of a channel that this connector has opened or accepted. */
  default PeerProtocol getChannelProtocol(Channel channel) {
    return getProtocol(channel);
  }

  /** Returns the name and advertised address of the other end of such a channel, if known. */
  default Optional<MemberAddress> findChannelRemote(Channel channel) {
    return Optional.ofNullable(channel.attr(Handshake.RESULT).get())
        .map(result -> new MemberAddress(result.remote().name(), result.remote().address()));
  }

  /** Returns the authenticated process at the other end of {@code channel}. */
  static ProcessInfo getRemote(Channel channel) {
    return channel.attr(Handshake.RESULT).get().remote();
  }

  /** Returns the version that both ends of an authenticated {@code channel} use. */
  static PeerProtocol getProtocol(Channel channel) {
    return channel.attr(Handshake.RESULT).get().protocol();
  }
}
