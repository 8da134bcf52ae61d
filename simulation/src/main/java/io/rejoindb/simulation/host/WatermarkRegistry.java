package io.rejoindb.simulation.host;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.OutsideWatermarks.Answers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Stands for the observers in other groups, which remember this group's committed positions. */
public final class WatermarkRegistry {
  static final Answers NO_QUORUM = new Answers(List.of(), List.of(new MemberName("observer")));

  private final Map<HistoryId, Watermark> watermarks = new LinkedHashMap<>();

  private boolean reachable = true;

  WatermarkRegistry() {}

  public void setReachable(boolean reachable) {
    this.reachable = reachable;
  }

  Answers answerFetch() {
    return reachable ? new Answers(listWatermarks(), List.of()) : NO_QUORUM;
  }

  Answers answerSync(Watermark watermark) {
    if (!reachable) {
      return NO_QUORUM;
    }
    recordWatermark(watermark);
    boolean hasCompetitor =
        watermarks.values().stream()
            .anyMatch(other ->
                other.epoch() >= watermark.epoch()
                    && !other.historyId().equals(watermark.historyId()));
    return new Answers(listWatermarks(), hasCompetitor ? NO_QUORUM.awaitedObservers() : List.of());
  }

  public void recordPosition(History history, LogPosition position) {
    recordWatermark(new Watermark(history.id(), history.epoch(), position));
  }

  void recordWatermark(Watermark watermark) {
    watermarks.merge(
        watermark.historyId(),
        watermark,
        (known, offered) -> offered.position().isAfter(known.position()) ? offered : known);
  }

  public List<Watermark> listWatermarks() {
    return List.copyOf(watermarks.values());
  }
}
