package io.rejoindb.frontend.state;

import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.routing.Forwarder;
import io.rejoindb.records.routing.ForwardingStream;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the connections of a former leader need to know of its last session. Thread-safe. */
public final class HandoverState {
  private final TaskLoop loop;
  private volatile long servingEndNanos;
  private volatile @Nullable Forwarder forwarder;

  public HandoverState(TaskLoop loop) {
    this.loop = loop;
    servingEndNanos = loop.getNanos() - TimeUnit.HOURS.toNanos(1);
  }

  public void recordServingEnd() {
    servingEndNanos = loop.getNanos();
  }

  public long getNanosSinceServing() {
    return loop.getNanos() - servingEndNanos;
  }

  public void setForwarder(Forwarder started) {
    forwarder = started;
  }

  public @Nullable ForwardingStream findStream(ForwardingStream.Client client) {
    Forwarder current = forwarder;
    return current == null ? null : current.findStream(client);
  }
}
