package io.rejoindb.store.state;

import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rows that list the slots of which another group may have a newer copy. Formats 4 and 5 write
 * them in a claim, and later ones if a log has missed a ballot. A group that owns such slots counts
 * as unconfirmed. Its next ballot deletes the rows.
 */
public final class LegacyDisputeRows {
  /** A list of slot sets, each followed by an epoch. */
  public static final RowKey STORED_KEY = MetadataRow.DISPUTES.createKey();

  /** A list of slot sets, each preceded by the id of the other owner. */
  public static final RowKey REPORTED_KEY = MetadataRow.REPORTED_DISPUTES.createKey();

  /** The two rows, and the others of the claim protocol, which nothing reads. */
  public static final List<RowKey> ALL_KEYS =
      List.of(
          STORED_KEY,
          REPORTED_KEY,
          MetadataRow.GROUP_ID_LIMIT.createKey(),
          MetadataRow.NON_OWNERS.createKey(),
          MetadataRow.RETIREMENT.createKey(),
          MetadataRow.ANNOUNCED_VERSION.createKey());

  private LegacyDisputeRows() {}

  /** Returns the value of {@link #REPORTED_KEY} for one dispute. */
  public static byte[] encodeReport(GroupId otherOwner, SlotSet slots) {
    return Encoder.encode(
        List.of(slots),
        (out, disputes) ->
            out.writeList(
                disputes,
                (_, disputed) -> {
                  out.writeInt(otherOwner.value());
                  out.writeList(disputed.ranges(), OwnershipRows::encodeRange);
                }));
  }

  public static SlotSet readSlots(RowReader rows) {
    return decodeSlots(rows.getValue(STORED_KEY), rows.getValue(REPORTED_KEY));
  }

  public static SlotSet decodeSlots(byte @Nullable [] storedRow, byte @Nullable [] reportedRow) {
    return decodeRow(
            storedRow,
            in -> {
              List<SlotRange> ranges = in.readList(OwnershipRows::decodeRange);
              var _ = in.readLong();
              return ranges;
            })
        .union(
            decodeRow(
                reportedRow,
                in -> {
                  var _ = in.readInt();
                  return in.readList(OwnershipRows::decodeRange);
                }));
  }

  private static SlotSet decodeRow(
      byte @Nullable [] row, Function<Decoder, List<SlotRange>> elementReader) {
    return row == null
        ? SlotSet.EMPTY
        : new SlotSet(
            Decoder.decode(ByteBuffer.wrap(row), in -> in.readList(elementReader)).stream()
                .flatMap(List::stream)
                .toList());
  }
}
