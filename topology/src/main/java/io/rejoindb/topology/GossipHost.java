package io.rejoindb.topology;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The clock and network of a {@link GossipAgent}. Every callback runs on the agent's thread. */
public interface GossipHost {
  /** Runs {@code task} after {@code delay}. Any thread may call it. */
  void schedule(Duration delay, Runnable task);

  /**
   * Connects to the process {@code name}. {@code onFinished} runs within a bounded time, with null
   * after a failure.
   */
  void connect(MemberName name, Address address, Consumer<@Nullable GossipLink> onFinished);

  /** Returns a monotonic time, which may be constant if the host never pauses. Thread-safe. */
  default long getNanos() {
    return 0;
  }
}
