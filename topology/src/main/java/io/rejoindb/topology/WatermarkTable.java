package io.rejoindb.topology;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The highest committed position for each group and history. Only an operator's forced recovery
 * adds a history. Not thread-safe.
 */
final class WatermarkTable {
  private record Key(GroupId group, HistoryId historyId) {}

  private final Map<Key, GroupWatermark> entries = new HashMap<>();

  /** Raises the stored positions to {@code candidates}, and returns whether any has changed. */
  boolean raiseAll(List<GroupWatermark> candidates) {
    boolean hasChanged = false;
    for (GroupWatermark candidate : candidates) {
      Key key = new Key(candidate.group(), candidate.watermark().historyId());
      GroupWatermark current = entries.get(key);
      if (current == null
          || candidate.watermark().position().isAfter(current.watermark().position())) {
        entries.put(key, candidate);
        hasChanged = true;
      }
    }
    return hasChanged;
  }

  List<GroupWatermark> getAll() {
    return List.copyOf(entries.values());
  }

  List<GroupWatermark> getForGroup(GroupId group) {
    return entries.values().stream().filter(entry -> entry.group().equals(group)).toList();
  }
}
