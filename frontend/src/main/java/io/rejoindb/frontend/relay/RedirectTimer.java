package io.rejoindb.frontend.relay;

import io.rejoindb.topology.Topology;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a connection whose requests are relayed should be redirected, so that its library
 * reloads the slot map. One that does so periodically, or has just been redirected, needs no help.
 */
public final class RedirectTimer {
  private static final long DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Topology topology;
  private long revision = -1;
  private long startNanos;

  public RedirectTimer(Topology topology) {
    this.topology = topology;
  }

  /** Takes a request for another group's slot, and returns whether a redirection is due. */
  public boolean checkTimeout(long nowNanos) {
    boolean hasTopologyChanged = revision != topology.getRevision();
    boolean isDue = !hasTopologyChanged && nowNanos - startNanos >= DELAY_NANOS;
    if (hasTopologyChanged || isDue) {
      revision = topology.getRevision();
      startNanos = nowNanos;
    }
    return isDue;
  }
}
