package io.rejoindb.records.keyspace;

import io.rejoindb.records.row.IndexKeys;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.overlay.RowOverlay;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A group's copy of the {@link IndexCatalog}, and the rows that start and end with an index. */
public final class CatalogRows {
  /** Spares each query from parsing the definitions again. */
  private static volatile @Nullable DecodedRow latest;

  @SuppressWarnings("ArrayRecordComponent") // Records of this type are never compared.
  private record DecodedRow(byte[] row, IndexCatalog catalog) {}

  private CatalogRows() {}

  public static IndexCatalog readCatalog(RowReader rows) {
    byte[] row = rows.getValue(IndexKeys.CATALOG);
    if (row == null) {
      return IndexCatalog.EMPTY;
    }
    DecodedRow decoded = latest;
    if (decoded == null || !Arrays.equals(decoded.row, row)) {
      decoded = new DecodedRow(row, IndexCatalog.decode(row));
      latest = decoded;
    }
    return decoded.catalog;
  }

  /** Stores {@code next}, deletes the indexes that it lacks, and starts the builds of new ones. */
  static void replaceCatalog(
      RowOverlay overlay, IndexCatalog previous, IndexCatalog next, boolean needsBuild) {
    overlay.putRow(IndexKeys.CATALOG, next.encode());
    for (IndexKeys removed : listMissingIndexes(previous, next)) {
      overlay.deleteUnreachableRows(removed.getRange());
      overlay.deleteRow(removed.forBuildPosition());
    }
    for (IndexKeys added : needsBuild ? listMissingIndexes(next, previous) : List.<IndexKeys>of()) {
      overlay.putRow(added.forBuildPosition(), RowKeys.forRecord(0, new byte[0]).bytes());
    }
  }

  private static List<IndexKeys> listMissingIndexes(IndexCatalog catalog, IndexCatalog other) {
    return catalog.definitions().stream()
        .map(IndexDefinition::getId)
        .filter(id -> other.definitions().stream().noneMatch(each -> each.getId() == id))
        .map(IndexKeys::new)
        .toList();
  }
}
