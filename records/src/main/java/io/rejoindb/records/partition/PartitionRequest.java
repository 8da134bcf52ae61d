package io.rejoindb.records.partition;

import io.rejoindb.resp.search.IndexCatalog;
import java.util.List;

/** A message from one group's leader to another's. */
public sealed interface PartitionRequest {
  record Execute(List<RowOperation> operations) implements PartitionRequest {}

  /**
   * Asks for the slots whose records all have their rows in an index.
   *
   * @param catalog a committed one with that index, which a rebuilt group may lack
   */
  record Survey(long indexId, IndexCatalog catalog) implements PartitionRequest {}
}
