package io.rejoindb.simulation.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The tags that one record has had, as its only writer has seen them. Times are event numbers. */
final class TagHistory {
  private static final long PENDING = Long.MAX_VALUE;

  private final List<Write> writes = new ArrayList<>(List.of(new Write(Set.of(), 0, 0)));

  /** The tags take effect at some instant from {@code startTime} to {@code endTime}. */
  private record Write(Set<String> tags, long startTime, long endTime) {}

  void startWrite(Set<String> tags, long time) {
    writes.add(new Write(tags, time, PENDING));
  }

  void finishWrite(long time) {
    Write write = writes.removeLast();
    writes.add(new Write(write.tags, write.startTime, time));
  }

  boolean hasPendingWrite() {
    return writes.getLast().endTime == PENDING;
  }

  Set<String> getLatestTags() {
    return writes.getLast().tags;
  }

  /** Returns the states that the record may have had from {@code startTime} until now. */
  List<Set<String>> listStatesSince(long startTime) {
    int firstIndex = writes.size() - 1;
    while (writes.get(firstIndex).endTime > startTime) {
      firstIndex--;
    }
    return writes.subList(firstIndex, writes.size()).stream().map(Write::tags).toList();
  }
}
