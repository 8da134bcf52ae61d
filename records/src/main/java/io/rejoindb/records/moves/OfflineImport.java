package io.rejoindb.records.moves;

import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.records.index.IndexUpdater;
import io.rejoindb.records.keyspace.CatalogRows;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.overlay.RowOverlay;
import io.rejoindb.store.state.GroupState;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Copies slots between two stores that no group replicates, as a move would. The target owns them
 * in {@link SlotEpoch#NONE}, so that a ballot prefers any other copy.
 */
public final class OfflineImport {
  private static final long ENTRY_BYTES = 4 << 20;
  private static final int ROW_OVERHEAD_BYTES = 128;

  /** The target's store. */
  public interface Target {
    RowReader getLatestRows();

    /** Applies {@code payload} as the next log entry. */
    void applyEntry(byte[] payload) throws IOException;
  }

  private interface RowAction {
    void applyRow(KeyspaceWriter keyspace, RowKey key, byte[] row);
  }

  private final Target target;
  private final GroupSettings settings;
  private final UUID writerId = UUID.randomUUID();

  /** {@code settings} are used if the target has none. */
  public OfflineImport(Target target, GroupSettings settings) {
    this.target = target;
    this.settings = settings;
  }

  /** Returns whether both stores have the row format that a copy needs. */
  public boolean canImportFrom(RowReader source) {
    RowReader rows = target.getLatestRows();
    return SlotRows.canTransferSlots(source)
        && (SlotRows.canTransferSlots(rows) || SlotRows.readLastVersion(rows) == 0);
  }

  /** Replaces any rows that the target has of {@code slots}. */
  public void importSlots(RowReader source, SlotSet slots) throws IOException {
    GroupSettings ownSettings =
        Objects.requireNonNullElse(GroupState.read(target.getLatestRows()).settings(), settings);
    writeEntry(keyspace ->
        keyspace
            .getGroupState()
            .updateGroupState(new GroupState(GroupState.read(source).format(), ownSettings)));
    writeEntry(keyspace -> {
      keyspace.mergeIndexCatalog(CatalogRows.readCatalog(source));
      SlotRows.raiseLastVersion(keyspace, SlotRows.readLastVersion(source));
    });
    for (SlotMove move : openKeyspace().getOwnership().listMoves(slots)) {
      if (!move.isUndecided()) {
        dropRows(move.slots(), SlotRows::dropRow);
      }
      writeEntry(keyspace -> SlotTransfers.removeMove(keyspace, move));
    }
    dropRows(
        slots.intersect(openKeyspace().getOwnership().getOwnedSlots()),
        (keyspace, key, row) ->
            SlotRows.addKeyCount(keyspace, SlotRows.replaceRow(keyspace, key, null)));
    processRows(
        source,
        SlotRows.listRanges(slots),
        (keyspace, key, row) ->
            SlotRows.addKeyCount(keyspace, SlotRows.insertRow(keyspace, key, row)));
    processRows(
        source,
        List.of(RowFamily.TOKEN.getRange()),
        (keyspace, key, row) ->
            SlotRows.listTokens(key, row, slots).forEach(keyspace.getTokens()::importResult));
    writeEntry(keyspace ->
        keyspace.setOwnership(
            keyspace.getOwnership().assignSlots(slots, SlotEpoch.NONE, null), slots));
  }

  /** Drops the records first, since their index rows are found through their field rows. */
  private void dropRows(SlotSet slots, RowAction action) throws IOException {
    processRows(target.getLatestRows(), SlotRows.listRanges(RowFamily.RECORD, slots), action);
    processRows(target.getLatestRows(), SlotRows.listRanges(slots), action);
  }

  private void processRows(RowReader rows, List<RowRange> ranges, RowAction action)
      throws IOException {
    for (RowKey nextKey = SlotRows.START_KEY; !nextKey.equals(SlotRows.END_KEY); ) {
      KeyspaceWriter keyspace = openKeyspace();
      nextKey =
          SlotRows.scanRows(
              rows,
              ranges,
              nextKey,
              ENTRY_BYTES,
              (key, row) -> {
                action.applyRow(keyspace, key, row);
                return (long) ROW_OVERHEAD_BYTES + key.bytes().length + row.length;
              });
      target.applyEntry(keyspace.getEntries().sealEntry());
    }
  }

  private void writeEntry(Consumer<KeyspaceWriter> change) throws IOException {
    KeyspaceWriter keyspace = openKeyspace();
    change.accept(keyspace);
    target.applyEntry(keyspace.getEntries().sealEntry());
  }

  /** A first history starts no range of versions, which is left to the rebuilt group. */
  private KeyspaceWriter openKeyspace() {
    KeyspaceWriter keyspace =
        new KeyspaceWriter(
            new RowOverlay(target.getLatestRows()),
            History.createInitial(new HistoryId(writerId)),
            TokenPolicy.DEFAULT);
    keyspace.getEntries().setWriterId(writerId.getLeastSignificantBits());
    keyspace.getRecords().addListener(new IndexUpdater());
    keyspace.beginRequest(null);
    return keyspace;
  }
}
