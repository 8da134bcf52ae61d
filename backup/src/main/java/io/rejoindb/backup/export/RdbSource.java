package io.rejoindb.backup.export;

import io.rejoindb.config.SlotSet;
import java.nio.file.Path;

/**
 * An RDB file to import.
 *
 * @param name identifies the file, or its server, in messages
 * @param ownedSlots a primary's snapshot can also have stale keys of other slots
 */
public record RdbSource(Path file, String name, SlotSet ownedSlots) {
  public static RdbSource ofFile(Path file) {
    return new RdbSource(file, file.toString(), SlotSet.ALL);
  }
}
