package io.rejoindb.store.state;

import io.rejoindb.config.BallotState;
import io.rejoindb.config.GroupList;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotBallot;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.overlay.RowOverlay;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The rows of a group's {@link SlotOwnership}: its revision, which every read checks, and its
 * content. Until its first change they are absent, and the group's settings apply.
 */
public final class OwnershipRows {
  private static final RowKey REVISION_KEY = RowKey.of(RowFamily.OWNERSHIP.allocateKey(0));
  public static final RowKey CONTENT_KEY =
      RowKey.of(RowFamily.OWNERSHIP.allocateKey(1).put((byte) 'c'));

  private static final int UNCONFIRMED_FLAG = 1;

  /** Only format 6 has ballots, so an earlier build never meets this flag. */
  private static final int BALLOT_STATE_FLAG = 2;

  private static final byte STREAM_START_TAG = 's';

  /** The rows that record where the streams of the change feed start. */
  public static final RowRange STREAM_STARTS =
      RowRange.ofPrefix(RowFamily.OWNERSHIP.allocateKey(1).put(STREAM_START_TAG).array());

  private OwnershipRows() {}

  public static RowKey createStreamStartKey(long previousRevision) {
    return RowKey.of(
        RowFamily.OWNERSHIP
            .allocateKey(1 + Long.BYTES)
            .put(STREAM_START_TAG)
            .putLong(previousRevision));
  }

  public static long readRevision(RowReader rows) {
    byte[] row = rows.getValue(REVISION_KEY);
    return row == null ? 0 : ByteBuffer.wrap(row).getLong();
  }

  /**
   * Returns the ownership in {@code rows}; that of {@code defaultSlots} if they have no settings.
   */
  public static SlotOwnership readOwnership(RowReader rows, List<SlotRange> defaultSlots) {
    SlotOwnership stored = readStoredOwnership(rows, defaultSlots);
    SlotSet disputedSlots = LegacyDisputeRows.readSlots(rows);
    return !disputedSlots.isEmpty() && stored.getConfirmedSlots().intersects(disputedSlots)
        ? stored.withNeedsConfirmation(true)
        : stored;
  }

  private static SlotOwnership readStoredOwnership(RowReader rows, List<SlotRange> defaultSlots) {
    byte[] row = rows.getValue(CONTENT_KEY);
    if (row != null) {
      return Decoder.decode(ByteBuffer.wrap(row), OwnershipRows::decodeOwnership);
    }
    GroupSettings settings = GroupState.read(rows).settings();
    return SlotOwnership.createInitial(settings == null ? defaultSlots : settings.ownedSlots());
  }

  public static void writeOwnership(RowOverlay overlay, SlotOwnership ownership) {
    overlay.putRow(REVISION_KEY, Encoder.encode(ownership.revision(), Encoder::writeLong));
    overlay.putRow(CONTENT_KEY, Encoder.encode(ownership, OwnershipRows::encodeOwnership));
  }

  public static void encodeOwnership(Encoder out, SlotOwnership ownership) {
    out.writeLong(ownership.revision());
    out.writeList(
        ownership.assignments(),
        (_, assignment) -> {
          encodeRange(out, assignment.slots());
          out.writeLong(assignment.epoch().toLong());
          out.writeNullable(assignment.recipient(), (_, group) -> out.writeInt(group.value()));
        });
    out.writeList(ownership.moves(), OwnershipRows::encodeMove);
    out.writeList(
        ownership.aborts(),
        (_, abort) -> {
          out.writeUuid(abort.moveId());
          out.writeString(abort.reason());
        });
    BallotState state = ownership.ballotState();
    boolean hasBallotState = !state.equals(BallotState.NONE);
    out.writeByte(
        (ownership.needsConfirmation() ? UNCONFIRMED_FLAG : 0)
            | (hasBallotState ? BALLOT_STATE_FLAG : 0));
    if (hasBallotState) {
      out.writeInt(state.lock().number());
      out.writeUuid(state.lock().coordinatorId());
      out.writeInt(state.assignedNumber());
      out.writeInt(state.groups().idLimit());
      out.writeList(state.groups().removedGroups(), (_, group) -> out.writeInt(group.value()));
      out.writeLong(state.versionFloor());
    }
  }

  public static SlotOwnership decodeOwnership(Decoder in) {
    long revision = in.readLong();
    List<SlotAssignment> assignments =
        in.readList(_ ->
            new SlotAssignment(
                decodeRange(in),
                SlotEpoch.fromLong(in.readLong()),
                in.readNullable(_ -> new GroupId(in.readInt()))));
    List<SlotMove> moves = in.readList(OwnershipRows::decodeMove);
    List<SlotOwnership.Abort> aborts =
        in.readList(_ -> new SlotOwnership.Abort(in.readUuid(), in.readString()));
    int flags = in.readByte();
    return new SlotOwnership(
        revision,
        assignments,
        moves,
        aborts,
        (flags & UNCONFIRMED_FLAG) != 0,
        (flags & BALLOT_STATE_FLAG) == 0 ? BallotState.NONE : decodeBallotState(in));
  }

  private static BallotState decodeBallotState(Decoder in) {
    return new BallotState(
        new SlotBallot(in.readInt(), in.readUuid()),
        in.readInt(),
        new GroupList(in.readInt(), in.readList(_ -> new GroupId(in.readInt()))),
        in.readLong());
  }

  public static void encodeMove(Encoder out, SlotMove move) {
    out.writeUuid(move.id());
    out.writeList(move.slots().ranges(), OwnershipRows::encodeRange);
    out.writeInt(move.peer().value());
    out.writeUuid(move.sourceHistory().value());
    out.writeLong(move.epoch().toLong());
    out.writeEnum(move.step());
    out.writeInt(move.freezeNumber());
  }

  public static SlotMove decodeMove(Decoder in) {
    return new SlotMove(
        in.readUuid(),
        new SlotSet(in.readList(OwnershipRows::decodeRange)),
        new GroupId(in.readInt()),
        new HistoryId(in.readUuid()),
        SlotEpoch.fromLong(in.readLong()),
        in.readEnum(SlotMove.Step.values()),
        in.readInt());
  }

  public static void encodeRange(Encoder out, SlotRange range) {
    out.writeInt(range.first());
    out.writeInt(range.last());
  }

  public static SlotRange decodeRange(Decoder in) {
    return new SlotRange(in.readInt(), in.readInt());
  }
}
