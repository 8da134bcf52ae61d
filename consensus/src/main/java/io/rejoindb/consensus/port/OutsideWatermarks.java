package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Watermark;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** The positions that replicas of other groups remember this group to have committed. */
public interface OutsideWatermarks {
  /**
   * The result of one fetch.
   *
   * @param awaitedNeighbors the replicas that did not answer, if too few did to rule out a later
   *     watermark; otherwise empty
   */
  record Answers(List<Watermark> watermarks, List<MemberName> awaitedNeighbors) {
    public static final Answers NONE = new Answers(List.of(), List.of());
  }

  /**
   * Asks some of them. {@code onFetched} runs once, as soon as all have answered or failed, and
   * within {@code timeout} with the answers so far. Only in the first seconds of a process, which
   * may not have found them yet, can it take longer; a round that times out meanwhile is repeated.
   */
  void fetchWatermarks(Duration timeout, Consumer<Answers> onFetched);
}
