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

/** Stands for the replicas of other groups, which remember this group's committed positions. */
public final class WatermarkRegistry {
  private final Map<HistoryId, Watermark> watermarks = new LinkedHashMap<>();

  private boolean reachable = true;

  WatermarkRegistry() {}

  public void setReachable(boolean reachable) {
    this.reachable = reachable;
  }

  /** Returns the result of a fetch, whose messages are lost unless {@code isDelivered}. */
  Answers createAnswers(boolean isDelivered) {
    return reachable && isDelivered
        ? new Answers(listWatermarks(), List.of())
        : new Answers(List.of(), List.of(new MemberName("neighbor")));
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
