package io.rejoindb.gateway.session;

import io.rejoindb.commands.namespace.Namespace;
import io.rejoindb.gateway.ordering.CommandOrder;
import io.rejoindb.gateway.ordering.Sequencer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a gateway treats every connection.
 *
 * @param namespace null for the keys of the whole cluster
 */
public record GatewaySettings(
    @Nullable Namespace namespace, Sequencer.Options sequencing, int groupSize) {
  private static final long MAX_HELD_REPLY_BYTES = 8 << 20;

  /** Derives the limit on a reply from the heap: each loop may be decoding one. */
  public static GatewaySettings create(
      @Nullable Namespace namespace,
      CommandOrder order,
      Duration timeout,
      int loopCount,
      int groupSize) {
    long maxReplyBytes = Runtime.getRuntime().maxMemory() / 8 / loopCount;
    return new GatewaySettings(
        namespace,
        new Sequencer.Options(
            order,
            MAX_HELD_REPLY_BYTES,
            Math.max(maxReplyBytes, 4 * MAX_HELD_REPLY_BYTES),
            timeout.toNanos()),
        groupSize);
  }
}
