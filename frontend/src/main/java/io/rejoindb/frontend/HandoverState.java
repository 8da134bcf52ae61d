package io.rejoindb.frontend;

import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.routing.Forwarder;
import io.rejoindb.records.routing.ForwardingStream;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the connections of a former leader need to know of its last session. Thread-safe. */
final class HandoverState {
  private final TaskLoop loop;
  private volatile long servingEndNanos;
  private volatile @Nullable Forwarder forwarder;

  HandoverState(TaskLoop loop) {
    this.loop = loop;
    servingEndNanos = loop.getNanos() - TimeUnit.HOURS.toNanos(1);
  }

  void recordServingEnd() {
    servingEndNanos = loop.getNanos();
  }

  long getNanosSinceServing() {
    return loop.getNanos() - servingEndNanos;
  }

  void setForwarder(Forwarder started) {
    forwarder = started;
  }

  @Nullable ForwardingStream findStream(ForwardingStream.Client client) {
    Forwarder current = forwarder;
    return current == null ? null : current.findStream(client);
  }
}
