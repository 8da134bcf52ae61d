package io.rejoindb.topology;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.RecoveryMark;
import io.rejoindb.consensus.model.Watermark;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The highest committed position for each group, history and last recovery. A log that has diverged
 * from another has a recovery of its own, so its positions do not replace the evidence of the
 * other. Not thread-safe.
 */
public final class WatermarkTable {
  /** The group reads its watermarks every few seconds, long before it has recovered this often. */
  private static final int MAX_COUNT_PER_HISTORY = 8;

  private record Key(GroupId group, HistoryId historyId, @Nullable RecoveryMark recovery) {}

  private final Map<Key, GroupWatermark> entries = new LinkedHashMap<>();

  /** Raises the stored positions to {@code candidates}, and returns whether any has changed. */
  public boolean raiseAll(List<GroupWatermark> candidates) {
    boolean hasChanged = false;
    for (GroupWatermark candidate : candidates) {
      Watermark watermark = candidate.watermark();
      Key key =
          new Key(candidate.group(), watermark.historyId(), watermark.lineage().findLastRecovery());
      GroupWatermark current = entries.get(key);
      if (current == null || watermark.position().isAfter(current.watermark().position())) {
        entries.put(key, candidate);
        hasChanged = true;
      }
      if (current == null) {
        evictLowestPositions(key);
      }
    }
    return hasChanged;
  }

  private void evictLowestPositions(Key added) {
    entries.entrySet().stream()
        .filter(entry ->
            entry.getKey().group().equals(added.group())
                && entry.getKey().historyId().equals(added.historyId()))
        .sorted(
            Comparator.comparing(
                entry -> entry.getValue().watermark().position(), Comparator.reverseOrder()))
        .skip(MAX_COUNT_PER_HISTORY)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(entries::remove);
  }

  List<GroupWatermark> getAll() {
    return List.copyOf(entries.values());
  }

  List<GroupWatermark> getForGroup(GroupId group) {
    return entries.values().stream().filter(entry -> entry.group().equals(group)).toList();
  }

  public List<Watermark> listWatermarks(GroupId group) {
    return getForGroup(group).stream().map(GroupWatermark::watermark).toList();
  }
}
