package io.rejoindb.records.keyspace;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import org.jspecify.annotations.Nullable;

/**
 * The row that says that a gateway's watermark has shown a loss which nobody has accepted. It has
 * the history id and the text of the error, so it ends with a forced recovery or a restore.
 */
public final class RollbackProof {
  private static final RowKey ROW = MetadataRow.ROLLBACK_PROOF.createKey();

  private RollbackProof() {}

  /** Returns the stored error of {@code historyId}, or null. */
  public static @Nullable String readError(RowReader rows, HistoryId historyId) {
    byte[] row = rows.getValue(ROW);
    String text = row == null ? "" : new String(row, UTF_8);
    String prefix = historyId + " ";
    return text.startsWith(prefix) ? text.substring(prefix.length()) : null;
  }

  /** Stores {@code error}, or with null deletes the proof. */
  public static void writeError(
      KeyspaceWriter keyspace, HistoryId historyId, @Nullable String error) {
    if (error == null) {
      keyspace.overlay.deleteRow(ROW);
    } else {
      keyspace.overlay.putRow(ROW, (historyId + " " + error).getBytes(UTF_8));
    }
  }
}
