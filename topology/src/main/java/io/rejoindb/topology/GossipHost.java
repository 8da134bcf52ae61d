package io.rejoindb.topology;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import java.time.Duration;
import java.util.List;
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

  /**
   * Runs {@code onConfirmed} with the committed ownership, once a quorum has confirmed that this
   * replica still leads. It never runs on any other replica.
   */
  default void readOwnership(Consumer<SlotOwnership> onConfirmed) {}

  /** Tells a leader that its ownership seems to be {@link SlotOwnership#isOutdatedByOwner}. */
  default void reportUnlistedOwner(GroupId owner) {}

  /** Returns the answer to a {@link GossipMessage.SeatRequest} for this replica's group. */
  default GossipMessage.Seats describeSeats() {
    return GossipMessage.Seats.createWithoutLog(GossipMessage.VolumeState.OPEN, List.of());
  }

  /** Returns whether no other data member of this replica's group is connected. */
  default boolean isIsolated() {
    return false;
  }

  /** Adds {@code addresses} to those at which this replica dials the members of its group. */
  default void dialPeers(List<MemberAddress> addresses) {}
}
