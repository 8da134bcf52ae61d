package io.rejoindb.store.state;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.ClusterDimensions;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.overlay.RowOverlay;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A group's format and settings at one position of its log.
 *
 * @param settings null before {@link GroupFormat#GROUP_SETTINGS}
 */
public record GroupState(GroupFormat format, @Nullable GroupSettings settings) {
  private static final RowKey SETTINGS_KEY = RowKey.of(RowFamily.GROUP_SETTINGS.allocateKey(0));

  /** Reads the state after the last entry that the store under {@code rows} has applied. */
  public static GroupState read(RowReader rows) {
    byte[] row = rows.getValue(SETTINGS_KEY);
    return new GroupState(
        AppliedStateRow.decodeFormat(rows.getValue(AppliedStateRow.KEY)),
        row == null ? null : Decoder.decode(ByteBuffer.wrap(row), GroupState::readSettings));
  }

  /** Adds {@code requested} to the open entry, and returns the result. A format never decreases. */
  public GroupState writeUpdate(GroupState requested, RowOverlay overlay) {
    overlay.putRow(
        SETTINGS_KEY,
        Encoder.encode(requireNonNull(requested.settings), GroupState::writeSettings));
    return new GroupState(format.max(requested.format), requested.settings);
  }

  private static void writeSettings(Encoder out, GroupSettings settings) {
    out.writeInt(settings.dimensions().groupCount());
    out.writeInt(settings.dimensions().groupSize());
    out.writeInt(settings.dimensions().witnessesPerGroup());
    out.writeList(settings.ownedSlots(), OwnershipRows::encodeRange);
    out.writeLong(settings.tokenWindowMillis());
  }

  private static GroupSettings readSettings(Decoder in) {
    return new GroupSettings(
        new ClusterDimensions(in.readInt(), in.readInt(), in.readInt()),
        in.readList(OwnershipRows::decodeRange),
        in.readLong());
  }
}
