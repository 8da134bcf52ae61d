package io.rejoindb.records.keyspace;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.state.OwnershipRows;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The row with the slots that a confirmation has kept although another group may have newer rows.
 * No leader serves them. Earlier builds ignore it. Only a task may write it.
 */
public final class DisputeRow {
  public static final DisputeRow EMPTY = new DisputeRow(List.of());

  static final RowKey KEY = MetadataRow.DISPUTES.createKey();
  private static final byte[] EMPTY_VALUE = EMPTY.encodeRow();

  /** The group owned {@code slots} in {@code rowEpoch} when it last served them. */
  private record Dispute(SlotSet slots, long rowEpoch) {
    static void write(Encoder out, Dispute dispute) {
      out.writeList(dispute.slots.ranges(), OwnershipRows::encodeRange);
      out.writeLong(dispute.rowEpoch);
    }

    static Dispute read(Decoder in) {
      return new Dispute(new SlotSet(in.readList(OwnershipRows::decodeRange)), in.readLong());
    }
  }

  private final List<Dispute> disputes;

  private DisputeRow(List<Dispute> disputes) {
    this.disputes = disputes;
  }

  /** Returns the row for {@code slots}, each with its epoch in {@code ownership}. */
  public static DisputeRow createRow(SlotSet slots, SlotOwnership ownership) {
    Map<Long, BitSet> slotsByEpoch = new TreeMap<>();
    slots.toBits().stream()
        .forEach(slot ->
            slotsByEpoch.computeIfAbsent(ownership.getEpoch(slot), _ -> new BitSet()).set(slot));
    return new DisputeRow(
        slotsByEpoch.entrySet().stream()
            .map(entry -> new Dispute(SlotSet.ofBits(entry.getValue()), entry.getKey()))
            .toList());
  }

  static DisputeRow readRow(RowReader rows) {
    return decodeRow(rows.getValue(KEY));
  }

  static DisputeRow decodeRow(byte @Nullable [] row) {
    return row == null
        ? EMPTY
        : new DisputeRow(Decoder.decode(ByteBuffer.wrap(row), in -> in.readList(Dispute::read)));
  }

  /** Returns the row after {@code entry}, or null if that neither writes nor deletes it. */
  static @Nullable DisputeRow findRow(LogEntry entry) {
    byte[] row = EntryPayload.findValue(entry, KEY, EMPTY_VALUE);
    return row == null ? null : decodeRow(row);
  }

  private byte[] encodeRow() {
    return Encoder.encode(disputes, (out, list) -> out.writeList(list, Dispute::write));
  }

  /** Removes {@code slots} from the stored row, which it reads first. */
  public static void removeSlots(KeyspaceWriter keyspace, SlotSet slots) {
    readRow(keyspace.overlay).withoutSlots(slots).writeRow(keyspace);
  }

  public void writeRow(KeyspaceWriter keyspace) {
    if (disputes.isEmpty()) {
      keyspace.overlay.deleteRow(KEY);
    } else {
      keyspace.overlay.putRow(KEY, encodeRow());
    }
  }

  public SlotSet getSlots() {
    return disputes.stream().map(Dispute::slots).reduce(SlotSet.EMPTY, SlotSet::union);
  }

  public DisputeRow withoutSlots(SlotSet slots) {
    return new DisputeRow(
        disputes.stream()
            .map(dispute -> new Dispute(dispute.slots.subtract(slots), dispute.rowEpoch))
            .filter(dispute -> !dispute.slots.isEmpty())
            .toList());
  }

  /** Returns {@code own} with each disputed slot in the epoch in which it was last served. */
  public SlotOwnership restoreEpochs(SlotOwnership own) {
    SlotSet owned = own.getOwnedSlots();
    SlotOwnership restored = own;
    for (Dispute dispute : disputes) {
      restored = restored.assignSlots(dispute.slots.intersect(owned), dispute.rowEpoch, null);
    }
    return restored;
  }
}
