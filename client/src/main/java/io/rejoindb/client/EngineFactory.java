package io.rejoindb.client;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.rejoindb.resp.RespVersion;
import org.jspecify.annotations.Nullable;

/**
 * Creates the {@link RoutingEngine}s of one process, which share the pinned cluster id, the
 * watermarks and the threads for lookups. Thread-safe.
 */
public final class EngineFactory implements AutoCloseable {
  private final ClientSettings settings;
  private final ClusterIdentity identity;
  private final LookupThreads lookups = new LookupThreads();

  EngineFactory(ClientSettings settings, ClusterIdentity identity) {
    this.settings = settings;
    this.identity = identity;
  }

  /** Returns a host whose sockets are of {@code channelClass}, which suits {@code eventLoop}. */
  public EngineHost createHost(EventLoop eventLoop, Class<? extends Channel> channelClass) {
    return new SystemHost(eventLoop, channelClass, lookups);
  }

  /**
   * Returns an engine that opens no connection before its first call.
   *
   * @param password null to use the builder's credential, if it has one, instead of {@code user}
   * @param version the protocol of the replies
   * @param maxReplyBytes a call with a longer reply fails, and the reply is skipped
   */
  public RoutingEngine createEngine(
      EngineHost host,
      String user,
      byte @Nullable [] password,
      RespVersion version,
      long maxReplyBytes) {
    return createEngine(host, user, password, version, maxReplyBytes, false);
  }

  /**
   * Like the other overload.
   *
   * @param usesRollbackProofs whether a loss that a watermark shows is stored by its group, which
   *     then replies {@code ROLLEDBACK} to all such engines until it gets {@code RJ.ACCEPTLOSS}
   */
  public RoutingEngine createEngine(
      EngineHost host,
      String user,
      byte @Nullable [] password,
      RespVersion version,
      long maxReplyBytes,
      boolean usesRollbackProofs) {
    ClientSettings engineSettings =
        new ClientSettings(
            settings.seedSupplier(),
            password == null
                ? settings.authRequest()
                : () -> new Arguments("AUTH", user).add(password).toArray(),
            settings.sslContext(),
            settings.timeout(),
            /* maxQueuedCalls= */ Integer.MAX_VALUE,
            /* isProxy= */ true,
            version,
            maxReplyBytes,
            usesRollbackProofs);
    return new RoutingEngine(new IoContext(host, engineSettings, identity));
  }

  /**
   * While the engines have {@code connectionCount} connections, each opens only one to a leader,
   * and probes for another leader only after a second without an answer.
   */
  public void limitOptionalConnections(int connectionCount) {
    identity.connectionBudget.setOptionalLimit(connectionCount);
  }

  /** Ends the threads for lookups. Each engine is closed separately, on its event loop. */
  @Override
  public void close() {
    lookups.close();
  }
}
