package io.rejoindb.gateway.session;

import io.rejoindb.client.CallHandle;
import io.rejoindb.client.CatalogCache;
import io.rejoindb.client.EngineFactory;
import io.rejoindb.client.EngineHost;
import io.rejoindb.client.ReservingListener;
import io.rejoindb.client.RoutingEngine;
import io.rejoindb.connection.session.Credential;
import io.rejoindb.gateway.ordering.SlotCommand;
import io.rejoindb.gateway.ordering.Upstream;
import io.rejoindb.resp.RespVersion;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The routing engines of one event loop, which its client connections share. There is one for each
 * credential, so that the replicas check the client's own user, and for each RESP version, so that
 * replies need no conversion.
 */
public final class LoopEngines {
  private record EngineKey(
      @Nullable Credential credential, RespVersion version, boolean usesRollbackProofs) {}

  private record EngineCall(CallHandle handle) implements Upstream.Call {
    @Override
    public boolean cancel() {
      return handle.cancel();
    }

    @Override
    public Upstream.Call repeat(ReservingListener callback) {
      return new EngineCall(handle.repeat(callback));
    }
  }

  private record EngineUpstream(RoutingEngine engine) implements Upstream {
    @Override
    public Call submitCall(
        byte[][] words, int slot, SlotCommand.Kind kind, ReservingListener callback) {
      return new EngineCall(
          kind.isQuick()
              ? engine.submit(words, slot, kind.isWrite(), callback)
              : engine.submitLarge(words, slot, kind.isWrite(), callback));
    }

    @Override
    public boolean isGroupStalled(int slot) {
      return engine.isGroupStalled(slot);
    }

    @Override
    public int findGroupHint(int slot) {
      return engine.findGroupHint(slot);
    }
  }

  private final EngineFactory factory;
  private final EngineHost host;
  private final long maxReplyBytes;
  private final boolean usesRollbackProofs;
  private final CatalogCache catalogCache = new CatalogCache();
  private final Map<EngineKey, EngineUpstream> upstreams = new HashMap<>();

  /** See {@link EngineFactory} for {@code usesRollbackProofs}. */
  public LoopEngines(
      EngineFactory factory,
      EngineHost host,
      GatewaySettings settings,
      boolean usesRollbackProofs) {
    this.usesRollbackProofs = usesRollbackProofs;
    this.factory = factory;
    this.host = host;
    maxReplyBytes = settings.sequencing().maxReplyBytes();
  }

  public Upstream getUpstream(@Nullable Credential credential, RespVersion version) {
    return upstreams.computeIfAbsent(
        new EngineKey(credential, version, usesRollbackProofs), this::createUpstream);
  }

  public RoutingEngine getEngine(@Nullable Credential credential, RespVersion version) {
    return ((EngineUpstream) getUpstream(credential, version)).engine;
  }

  /** Returns an engine that also reaches a group which stores the proof of a rollback. */
  RoutingEngine getEngineWithoutProofs(@Nullable Credential credential) {
    EngineKey key = new EngineKey(credential, RespVersion.RESP2, false);
    return upstreams.computeIfAbsent(key, this::createUpstream).engine;
  }

  CatalogCache getCatalogCache() {
    return catalogCache;
  }

  public RandomGenerator getRandom() {
    return host.getRandom();
  }

  /** Closes the engines whose credential matches {@code isRevoked}. */
  public void closeEngines(Predicate<Credential> isRevoked) {
    upstreams
        .entrySet()
        .removeIf(entry -> {
          Credential credential = entry.getKey().credential;
          boolean isClosing = credential != null && isRevoked.test(credential);
          if (isClosing) {
            entry.getValue().engine.close();
          }
          return isClosing;
        });
  }

  private EngineUpstream createUpstream(EngineKey key) {
    Credential credential = key.credential;
    return new EngineUpstream(
        factory.createEngine(
            host,
            credential == null ? "" : credential.getUserName(),
            credential == null ? null : credential.getPassword(),
            key.version,
            maxReplyBytes,
            key.usesRollbackProofs));
  }
}
