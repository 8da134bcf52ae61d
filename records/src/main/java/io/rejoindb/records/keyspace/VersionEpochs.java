package io.rejoindb.records.keyspace;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.overlay.RowOverlay;
import io.rejoindb.store.rocks.RocksStoreFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the versions of different histories apart. Each epoch has its own range, so a history's
 * versions exceed those of its ancestors. Histories of one epoch, such as two restores of a backup,
 * cannot know of each other, so each starts at a random offset in the first half of the range.
 */
public final class VersionEpochs {
  /** Half a range lasts 5 years at 200,000 writes per second. */
  private static final int EPOCH_SHIFT = 46;

  /** The ranges from this epoch on are an eighth as wide, so that 512 of them are below 2^53. */
  private static final int FIRST_NARROW_EPOCH = 64;

  private static final int NARROW_EPOCH_SHIFT = 43;
  private static final long FIRST_NARROW_VERSION = (long) FIRST_NARROW_EPOCH << EPOCH_SHIFT;

  /** Holds the id of the history that last started a range. */
  private static final RowKey HISTORY_ROW = MetadataRow.VERSION_HISTORY.createKey();

  /** Holds the term of the last leader that has skipped versions. Without it, that is term 1. */
  private static final RowKey TERM_ROW = MetadataRow.VERSION_TERM.createKey();

  /**
   * Exceeds the versions in one leader's uncommitted entries. Half a range lasts 2 million terms.
   */
  private static final long VERSIONS_PER_TERM = 1 << 24;

  /**
   * A leader issues no version while its uncommitted entries have advanced the last version by more
   * than this. The rest of {@link #VERSIONS_PER_TERM} covers the request that crosses the limit.
   */
  public static final long MAX_UNCOMMITTED_VERSION_COUNT = VERSIONS_PER_TERM / 2;

  private VersionEpochs() {}

  /** Returns the epoch of the highest version in the checkpoint in {@code directory}. */
  public static int readEpoch(LocalDisk disk, String directory) throws IOException {
    byte[] row = RocksStoreFactory.readRow(disk, directory, RowKeys.METADATA);
    return getEpoch(KeyspaceMetadata.decode(row).lastVersion);
  }

  /**
   * Moves {@code metadata} to the versions of {@code history}, unless an earlier leader has.
   * Returns whether it did.
   */
  static boolean enterHistory(History history, RowOverlay overlay, KeyspaceMetadata metadata) {
    if (hasEnteredHistory(history, overlay::getValue)) {
      return false;
    }
    startRange(history.epoch(), history.id().value(), metadata);
    overlay.putRow(HISTORY_ROW, encodeId(history));
    overlay.deleteRow(TERM_ROW);
    return true;
  }

  /**
   * Returns whether {@code rows} have the first data entry of {@code history}. Until then, their
   * ownership is that of the replaced history, and does not show that it is unconfirmed.
   */
  public static boolean hasEnteredHistory(
      History history, Function<RowKey, byte @Nullable []> rows) {
    return history.epoch() == 0 || Arrays.equals(rows.apply(HISTORY_ROW), encodeId(history));
  }

  /** As the other overload, for the checkpoint in {@code directory}. */
  public static boolean hasEnteredHistory(History history, LocalDisk disk, String directory)
      throws IOException {
    byte[] row = RocksStoreFactory.readRow(disk, directory, HISTORY_ROW);
    return hasEnteredHistory(history, _ -> row);
  }

  private static byte[] encodeId(History history) {
    UUID id = history.id().value();
    return ByteBuffer.allocate(2 * Long.BYTES)
        .putLong(id.getMostSignificantBits())
        .putLong(id.getLeastSignificantBits())
        .array();
  }

  private static void startRange(int minEpoch, UUID id, KeyspaceMetadata metadata) {
    int epoch = Math.max(minEpoch, getEpoch(metadata.lastVersion) + 1);
    long firstVersion = getFirstVersion(epoch);
    long offsetMask = (getFirstVersion(epoch + 1) - firstVersion) / 2 - 1;
    metadata.lastVersion = firstVersion + (id.getLeastSignificantBits() & offsetMask);
  }

  /** Returns the start of the range of {@code epoch}. */
  public static long getFirstVersion(int epoch) {
    return epoch < FIRST_NARROW_EPOCH
        ? (long) epoch << EPOCH_SHIFT
        : FIRST_NARROW_VERSION + ((long) (epoch - FIRST_NARROW_EPOCH) << NARROW_EPOCH_SHIFT);
  }

  /**
   * Skips the versions that the leaders of earlier terms may have put into entries that this log
   * lacks. A forced recovery can still commit those entries.
   */
  static void enterTerm(Term term, RowOverlay overlay, KeyspaceMetadata metadata) {
    byte[] row = overlay.getValue(TERM_ROW);
    long termCount = term.value() - (row == null ? 1 : ByteBuffer.wrap(row).getLong());
    metadata.lastVersion += Math.max(0, termCount) * VERSIONS_PER_TERM;
  }

  /** Must be in the first entry after {@link #enterTerm}. */
  static void writeTerm(Term term, RowOverlay overlay) {
    if (term.value() > 1) {
      overlay.putRow(TERM_ROW, ByteBuffer.allocate(Long.BYTES).putLong(term.value()).array());
    }
  }

  static int getEpoch(long version) {
    return version < FIRST_NARROW_VERSION
        ? (int) (version >>> EPOCH_SHIFT)
        : FIRST_NARROW_EPOCH + (int) ((version - FIRST_NARROW_VERSION) >>> NARROW_EPOCH_SHIFT);
  }
}
