package io.rejoindb.records.keyspace;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.state.OwnershipRows;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The row with this group's slots that other groups have reported as their own. Earlier builds
 * ignore it. Only a task may write it.
 */
public final class ReportedDisputeRow {
  private static final RowKey KEY = MetadataRow.REPORTED_DISPUTES.createKey();

  private ReportedDisputeRow() {}

  static Map<GroupId, SlotSet> readRow(RowReader rows) {
    return decodeRow(rows.getValue(KEY));
  }

  /** Returns the disputes that {@code entry} writes, by the other owner. */
  public static Map<GroupId, SlotSet> findDisputes(LogEntry entry) {
    return decodeRow(EntryPayload.findValue(entry, KEY));
  }

  private static Map<GroupId, SlotSet> decodeRow(byte @Nullable [] row) {
    Map<GroupId, SlotSet> slotsByGroup = new TreeMap<>();
    if (row != null) {
      Decoder.decode(ByteBuffer.wrap(row), in -> in.readList(ReportedDisputeRow::readEntry))
          .forEach(entry -> slotsByGroup.put(entry.getKey(), entry.getValue()));
    }
    return slotsByGroup;
  }

  public static void writeRow(KeyspaceWriter keyspace, Map<GroupId, SlotSet> slotsByGroup) {
    if (slotsByGroup.isEmpty()) {
      keyspace.overlay.deleteRow(KEY);
    } else {
      keyspace.overlay.putRow(
          KEY,
          Encoder.encode(
              List.copyOf(slotsByGroup.entrySet()),
              (out, entries) -> out.writeList(entries, ReportedDisputeRow::writeEntry)));
    }
  }

  private static Map.Entry<GroupId, SlotSet> readEntry(Decoder in) {
    return Map.entry(
        new GroupId(in.readInt()), new SlotSet(in.readList(OwnershipRows::decodeRange)));
  }

  private static void writeEntry(Encoder out, Map.Entry<GroupId, SlotSet> entry) {
    out.writeInt(entry.getKey().value());
    out.writeList(entry.getValue().ranges(), OwnershipRows::encodeRange);
  }
}
