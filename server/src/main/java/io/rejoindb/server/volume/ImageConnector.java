package io.rejoindb.server.volume;

import io.netty.channel.Channel;
import io.rejoindb.consensus.model.Peer;
import java.util.concurrent.CompletableFuture;

/** Opens authenticated, framed connections to the {@link ImageServer} of a peer. */
public interface ImageConnector {
  /**
   * Connects to {@code source}.
   *
   * @param allowRestarted whether another process with the same member name may replace it
   */
  CompletableFuture<Channel> connect(Peer source, boolean allowRestarted);
}
