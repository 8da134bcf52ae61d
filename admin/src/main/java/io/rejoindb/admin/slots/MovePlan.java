package io.rejoindb.admin.slots;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Moves, and their expected effect on each group that takes part. */
public record MovePlan(List<PlannedMove> moves, List<GroupEffect> groups) {
  /** Loads are in reads per second, with a write counted as several reads. */
  public record GroupEffect(
      GroupId group, long sizeBytesBefore, long sizeBytesAfter, long loadBefore, long loadAfter) {}

  static MovePlan create(
      List<PlannedMove> moves, Map<GroupId, SlotSet> ownedSlots, SlotMeasurements measurements) {
    Map<GroupId, SlotSet> plannedSlots = new HashMap<>(ownedSlots);
    for (PlannedMove move : moves) {
      plannedSlots.merge(move.source(), move.slots(), SlotSet::subtract);
      plannedSlots.merge(move.target(), move.slots(), SlotSet::union);
    }
    List<GroupEffect> effects = new ArrayList<>();
    ownedSlots.forEach((group, before) -> {
      SlotSet after = plannedSlots.getOrDefault(group, before);
      if (!after.equals(before)) {
        effects.add(
            new GroupEffect(
                group,
                measurements.sumSizeBytes(before),
                measurements.sumSizeBytes(after),
                Math.round(measurements.sumLoad(before)),
                Math.round(measurements.sumLoad(after))));
      }
    });
    return new MovePlan(moves, effects);
  }

  public String toText() {
    if (moves.isEmpty()) {
      return "No slot needs to move.";
    }
    List<String> lines = new ArrayList<>();
    moves.forEach(move -> lines.add("Move " + move));
    for (GroupEffect effect : groups) {
      lines.add(
          String.format(
                  Locale.ROOT,
                  "Group %s: %,d -> %,d MiB",
                  effect.group,
                  effect.sizeBytesBefore >> 20,
                  effect.sizeBytesAfter >> 20)
              + (effect.loadBefore + effect.loadAfter == 0
                  ? ""
                  : String.format(
                      Locale.ROOT, ", load %,d -> %,d", effect.loadBefore, effect.loadAfter)));
    }
    return String.join("\n", lines);
  }
}
