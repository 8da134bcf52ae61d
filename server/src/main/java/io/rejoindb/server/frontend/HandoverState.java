package io.rejoindb.server.frontend;

import io.rejoindb.records.serving.Forwarder;
import io.rejoindb.records.serving.ForwardingStream;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the connections of a former leader need to know of its last session. Thread-safe. */
final class HandoverState {
  private volatile long servingEndNanos = System.nanoTime() - TimeUnit.HOURS.toNanos(1);
  private volatile @Nullable Forwarder forwarder;

  void recordServingEnd() {
    servingEndNanos = System.nanoTime();
  }

  long getNanosSinceServing() {
    return System.nanoTime() - servingEndNanos;
  }

  void setForwarder(Forwarder started) {
    forwarder = started;
  }

  @Nullable ForwardingStream findStream(ForwardingStream.Client client) {
    Forwarder current = forwarder;
    return current == null ? null : current.findStream(client);
  }
}
