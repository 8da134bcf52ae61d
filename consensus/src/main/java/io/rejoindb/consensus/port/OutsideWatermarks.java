package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Watermark;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The positions that a group's observers, which are replicas of other groups, remember it to have
 * committed. The quorum of a fetch intersects that of every earlier sync.
 */
public interface OutsideWatermarks {
  /** For a core that never leads or coordinates, and so asks nothing. */
  OutsideWatermarks UNUSED =
      new OutsideWatermarks() {
        @Override
        public void fetchWatermarks(Duration timeout, Consumer<Answers> onFetched) {
          throw new IllegalStateException("this core does not coordinate a recovery");
        }

        @Override
        public void syncWatermark(
            Watermark watermark, Duration timeout, Consumer<Answers> onSynced) {
          throw new IllegalStateException("this core does not lead");
        }
      };

  /**
   * The result of one request to all observers.
   *
   * @param awaitedObservers empty if a quorum has answered; otherwise the observers that have not
   * @param servingLeader a leader of the group that {@code awaitedObservers} hear from, if any
   */
  record Answers(
      List<Watermark> watermarks,
      List<MemberName> awaitedObservers,
      @Nullable MemberName servingLeader) {
    /** The result in a cluster of one group. */
    public static final Answers NONE = new Answers(List.of(), List.of());

    public Answers(List<Watermark> watermarks, List<MemberName> awaitedObservers) {
      this(watermarks, awaitedObservers, null);
    }

    public boolean hasQuorum() {
      return awaitedObservers.isEmpty();
    }
  }

  /**
   * Asks the observers for their watermarks. {@code onFetched} runs once: within {@code timeout},
   * or a bounded multiple of it after requests for which the observers were too slow.
   */
  void fetchWatermarks(Duration timeout, Consumer<Answers> onFetched);

  /** Like {@link #fetchWatermarks}, but need not wait for the observers beyond a quorum. */
  default void fetchFromQuorum(Duration timeout, Consumer<Answers> onFetched) {
    fetchWatermarks(timeout, onFetched);
  }

  /**
   * Has the observers sync {@code watermark} to their volumes. One that holds another history of
   * the same or a higher epoch does not count. {@code onSynced} runs as in {@link
   * #fetchWatermarks}.
   */
  void syncWatermark(Watermark watermark, Duration timeout, Consumer<Answers> onSynced);

  /** Returns the watermarks that observers have sent so far, also unasked by the core. */
  default List<Watermark> listKnownWatermarks() {
    return List.of();
  }

  /** Returns one more than the highest group id in this process's configuration, or 0. */
  default int getGroupIdLimit() {
    return 0;
  }

  /** Records the {@link #getGroupIdLimit} of another member. */
  default void recordGroupIdLimit(int limit) {}

  /** Returns whether the group has observers, none of which this process's configuration lists. */
  default boolean lacksObservers() {
    return false;
  }
}
