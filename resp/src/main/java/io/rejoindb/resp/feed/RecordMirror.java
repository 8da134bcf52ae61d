package io.rejoindb.resp.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.resp.HashSlots;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A copy of the records in memory, which defines what each {@link Change} means. */
public final class RecordMirror {
  private static final MirroredRecord EMPTY_RECORD = new MirroredRecord(0, 0, "", Map.of());

  private final Map<String, MirroredRecord> records = new HashMap<>();

  /**
   * A string has a {@code value}, and a hash has {@code fields}. Any other collection has its type
   * as the value, and its elements as the fields.
   */
  public record MirroredRecord(
      long version, long expiryTime, String value, Map<String, String> fields) {}

  /** Returns a view of the records by key. All strings hold one byte in each character. */
  public Map<String, MirroredRecord> getRecords() {
    return Collections.unmodifiableMap(records);
  }

  /**
   * Applies the changes of the next transaction.
   *
   * @throws IllegalStateException if the base of a write is missing
   */
  public void applyChanges(List<Change> changes) {
    // A base is a value from before the transaction, and a write is the last change of its key.
    Map<String, MirroredRecord> writtenRecords = new HashMap<>();
    for (Change change : changes) {
      if (change instanceof Change.Write write) {
        writtenRecords.put(toText(write.key()), computeRecord(write));
      }
    }
    for (Change change : changes) {
      if (change instanceof Change.Deletion deletion) {
        records.remove(toText(deletion.key()));
      } else if (change instanceof Change.Flush flush) {
        records
            .keySet()
            .removeIf(key -> flush.slots().get(HashSlots.computeSlot(key.getBytes(ISO_8859_1))));
      }
    }
    records.putAll(writtenRecords);
  }

  private MirroredRecord computeRecord(Change.Write write) {
    byte[] baseKey = write.baseKey();
    MirroredRecord base = baseKey == null ? EMPTY_RECORD : records.get(toText(baseKey));
    if (base == null) {
      throw new IllegalStateException(
          "the base of the write to " + toText(write.key()) + " is missing");
    }
    if (write instanceof Change.ElementWrite collection) {
      Map<String, String> fields = new HashMap<>(base.fields);
      collection
          .elements()
          .forEach(field -> fields.put(toText(field.name()), toText(field.value())));
      collection.removedNames().forEach(name -> fields.remove(toText(name)));
      String type = write instanceof Change.HashWrite ? "" : collection.type();
      return new MirroredRecord(write.version(), write.expiryTime(), type, fields);
    }
    byte[] value = ((Change.StringWrite) write).computeValue(base.value.getBytes(ISO_8859_1));
    return new MirroredRecord(write.version(), write.expiryTime(), toText(value), Map.of());
  }

  private static String toText(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
