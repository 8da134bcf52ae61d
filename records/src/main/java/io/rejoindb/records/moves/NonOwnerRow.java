package io.rejoindb.records.moves;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.state.OwnershipRows;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * The row with the groups that reported no copy of a slot when this group last claimed or confirmed
 * it. Earlier builds neither read nor update it. Only a task may read or write it.
 */
final class NonOwnerRow {
  static final NonOwnerRow EMPTY = new NonOwnerRow(List.of());

  private static final RowKey KEY = MetadataRow.NON_OWNERS.createKey();

  /** The claim or confirmation that assigned {@code epoch} to {@code slots}. */
  private record Survey(SlotSet slots, long epoch, BitSet nonOwnerIds) {
    static void write(Encoder out, Survey survey) {
      out.writeList(survey.slots.ranges(), OwnershipRows::encodeRange);
      out.writeLong(survey.epoch);
      out.writeBytes(survey.nonOwnerIds.toByteArray());
    }

    static Survey read(Decoder in) {
      return new Survey(
          new SlotSet(in.readList(OwnershipRows::decodeRange)),
          in.readLong(),
          BitSet.valueOf(in.readBytes()));
    }

    /** Returns whether only moves can have led from this survey to {@code ownEpoch}. */
    boolean isLatestFor(long ownEpoch) {
      return SlotAssignment.differsOnlyByMoves(epoch, ownEpoch);
    }
  }

  private final List<Survey> surveys;

  private NonOwnerRow(List<Survey> surveys) {
    this.surveys = surveys;
  }

  static NonOwnerRow readRow(KeyspaceWriter keyspace) {
    byte[] row = SlotRows.readRow(keyspace, KEY);
    return row == null
        ? EMPTY
        : new NonOwnerRow(Decoder.decode(ByteBuffer.wrap(row), in -> in.readList(Survey::read)));
  }

  /** Writes this row, with the {@code reports} on which {@code slots} have got {@code epoch}. */
  void writeWithSurvey(
      KeyspaceWriter keyspace, SlotSet slots, long epoch, List<MoveReply.Report> reports) {
    BitSet nonOwnerIds = new BitSet();
    reports.stream()
        .filter(report -> !report.ownership().getOwnedSlots().intersects(slots))
        .filter(
            report -> report.ownership().listMoves(slots).stream().noneMatch(SlotMove::isImport))
        .forEach(report -> nonOwnerIds.set(report.group().value()));
    List<Survey> updated =
        Stream.concat(
                surveys.stream()
                    .map(old -> new Survey(old.slots.subtract(slots), old.epoch, old.nonOwnerIds)),
                Stream.of(new Survey(slots, epoch, nonOwnerIds)))
            .filter(survey -> !survey.slots.isEmpty())
            .toList();
    SlotRows.insertRow(
        keyspace, KEY, Encoder.encode(updated, (out, list) -> out.writeList(list, Survey::write)));
  }

  /**
   * Returns whether {@code owner}, with an {@code epoch} below {@code ownEpoch}, must have {@code
   * slot} from a sibling of this group's history. It is no returned lost group if it has acquired
   * the slot since the last survey.
   */
  boolean isFromSiblingHistory(int slot, GroupId owner, long epoch, long ownEpoch) {
    return epoch < ownEpoch
        && SlotAssignment.followsConfirmation(epoch)
        && isNonOwner(slot, owner, ownEpoch);
  }

  /**
   * Returns whether {@code group} reported no copy of {@code slot} in the survey for {@code
   * ownEpoch}.
   */
  boolean isNonOwner(int slot, GroupId group, long ownEpoch) {
    return surveys.stream()
        .anyMatch(survey ->
            survey.isLatestFor(ownEpoch)
                && survey.nonOwnerIds.get(group.value())
                && survey.slots.contains(slot));
  }
}
