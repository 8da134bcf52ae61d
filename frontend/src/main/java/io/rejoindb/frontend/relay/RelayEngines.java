package io.rejoindb.frontend.relay;

import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.rejoindb.client.EngineFactory;
import io.rejoindb.config.PasswordHashes;
import io.rejoindb.gateway.ordering.CommandOrder;
import io.rejoindb.gateway.session.GatewaySettings;
import io.rejoindb.gateway.session.LoopEngines;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A replica's routing engines for relayed requests, which are created on first use. Thread-safe.
 */
public final class RelayEngines {
  /** Covers an election, and ends before the shortest socket timeout that the manual allows. */
  private static final Duration TIMEOUT = Duration.ofMillis(2_500);

  private final Function<Duration, EngineFactory> factoryCreator;
  private final GatewaySettings settings;
  private final Map<EventLoop, LoopEngines> enginesByLoop = new HashMap<>();
  private @Nullable EngineFactory factory;

  /** {@code factoryCreator} takes the timeout of a call. */
  public RelayEngines(
      Function<Duration, EngineFactory> factoryCreator, int loopCount, int groupSize) {
    this.factoryCreator = factoryCreator;
    settings = GatewaySettings.create(null, CommandOrder.SLOT, TIMEOUT, loopCount, groupSize);
  }

  GatewaySettings getSettings() {
    return settings;
  }

  synchronized LoopEngines getEngines(EventLoop loop) {
    EngineFactory current = factory == null ? factoryCreator.apply(TIMEOUT) : factory;
    factory = current;
    return enginesByLoop.computeIfAbsent(
        loop,
        _ ->
            new LoopEngines(
                current,
                current.createHost(loop, EpollSocketChannel.class),
                settings,
                /* usesRollbackProofs= */ false));
  }

  public synchronized void closeRevokedEngines(PasswordHashes hashes) {
    enginesByLoop.forEach((loop, engines) ->
        loop.execute(() -> engines.closeEngines(credential -> credential.isRevoked(hashes))));
  }
}
