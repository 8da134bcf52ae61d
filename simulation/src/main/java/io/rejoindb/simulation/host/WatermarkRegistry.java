package io.rejoindb.simulation.host;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.OutsideWatermarks.Answers;
import io.rejoindb.topology.GroupWatermark;
import io.rejoindb.topology.WatermarkTable;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stands for the observers in other groups, which remember this group's committed positions. */
public final class WatermarkRegistry {
  static final Answers NO_QUORUM = new Answers(List.of(), List.of(new MemberName("observer")));

  private static final GroupId GROUP = new GroupId(0);

  private final WatermarkTable watermarks = new WatermarkTable();

  /** The contents of the table, which every pass of a core reads. */
  private List<Watermark> currentWatermarks = List.of();

  private final Supplier<@Nullable MemberName> servingLeaderSupplier;
  private boolean hearsLeaders;
  private boolean reachable = true;
  private boolean isMinoritySilent;

  WatermarkRegistry(Supplier<@Nullable MemberName> servingLeaderSupplier) {
    this.servingLeaderSupplier = servingLeaderSupplier;
  }

  /** Lets the observers hear a serving leader on either side of a partition. */
  public void connectLeaders() {
    hearsLeaders = true;
  }

  public void setReachable(boolean reachable) {
    this.reachable = reachable;
  }

  /** Makes a fetch from all observers last until its timeout, as in the outage of a zone. */
  public void setMinoritySilent(boolean silent) {
    isMinoritySilent = silent;
  }

  boolean isMinoritySilent() {
    return isMinoritySilent;
  }

  List<Watermark> listReportedWatermarks() {
    return reachable ? listWatermarks() : List.of();
  }

  Answers answerFetch() {
    if (!reachable) {
      return NO_QUORUM;
    }
    MemberName leader = hearsLeaders ? servingLeaderSupplier.get() : null;
    return new Answers(
        listWatermarks(), leader == null ? List.of() : NO_QUORUM.awaitedObservers(), leader);
  }

  Answers answerSync(Watermark watermark) {
    if (!reachable) {
      return NO_QUORUM;
    }
    recordWatermark(watermark);
    boolean hasCompetitor =
        listWatermarks().stream()
            .anyMatch(other ->
                other.epoch() >= watermark.epoch()
                    && !other.historyId().equals(watermark.historyId()));
    return new Answers(listWatermarks(), hasCompetitor ? NO_QUORUM.awaitedObservers() : List.of());
  }

  public void recordPosition(History history, LogPosition position) {
    recordWatermark(new Watermark(history.id(), history.epoch(), position));
  }

  public void recordWatermark(Watermark watermark) {
    watermarks.raiseAll(List.of(new GroupWatermark(GROUP, watermark)));
    currentWatermarks = watermarks.listWatermarks(GROUP);
  }

  public List<Watermark> listWatermarks() {
    return currentWatermarks;
  }
}
