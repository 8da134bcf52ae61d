package io.rejoindb.records.lookup;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.state.OwnershipRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What a group knows about the build of one partitioned index. Every later owner of a slot
 * maintains the index, so a built slot stays built until some group loses writes.
 *
 * @param builtSlots those in which every record has its rows
 * @param nextKey the records of its slot that precede it have their rows too
 */
public record BuildState(long indexId, SlotSet builtSlots, RowKey nextKey) {
  private static final RowKey ROW = MetadataRow.LOOKUP_BUILDS.createKey();

  public static BuildState createComplete(long indexId) {
    return new BuildState(indexId, SlotSet.ALL, SlotRows.END_KEY);
  }

  /** Returns whether a lookup finds every record. */
  public boolean isComplete() {
    return builtSlots.equals(SlotSet.ALL);
  }

  public static BuildState readState(RowReader rows, long indexId) {
    for (BuildState state : readStates(rows)) {
      if (state.indexId == indexId) {
        return state;
      }
    }
    return new BuildState(indexId, SlotSet.EMPTY, SlotRows.START_KEY);
  }

  /** Stores this state, and deletes those of the indexes that the group no longer has. */
  public void writeState(KeyspaceWriter keyspace) {
    List<BuildState> states = new ArrayList<>(readStates(keyspace.getRows()));
    states.removeIf(
        other -> other.indexId == indexId || LookupRows.findIndex(keyspace, other.indexId) == null);
    states.add(this);
    keyspace.putRow(
        ROW, Encoder.encode(states, (out, all) -> out.writeList(all, BuildState::encodeState)));
  }

  /** Reads no row. */
  public static void deleteAllStates(KeyspaceWriter keyspace) {
    SlotRows.dropRow(keyspace, ROW, null);
  }

  private static List<BuildState> readStates(RowReader rows) {
    byte[] row = rows.getValue(ROW);
    return row == null
        ? List.of()
        : Decoder.decode(ByteBuffer.wrap(row), in -> in.readList(BuildState::decodeState));
  }

  private static void encodeState(Encoder out, BuildState state) {
    out.writeLong(state.indexId);
    out.writeBoolean(state.isComplete());
    if (!state.isComplete()) {
      out.writeList(state.builtSlots.ranges(), OwnershipRows::encodeRange);
      out.writeBytes(state.nextKey.bytes());
    }
  }

  private static BuildState decodeState(Decoder in) {
    long indexId = in.readLong();
    return in.readBoolean()
        ? createComplete(indexId)
        : new BuildState(
            indexId,
            new SlotSet(in.readList(OwnershipRows::decodeRange)),
            new RowKey(in.readBytes()));
  }
}
