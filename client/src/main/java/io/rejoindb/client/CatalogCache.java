package io.rejoindb.client;

import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;

/**
 * The index definitions that the {@link SearchRouter}s of a client have last read. They only select
 * the route of a query, since the groups check each index's id. Thread-safe.
 */
public final class CatalogCache {
  volatile IndexCatalog catalog = IndexCatalog.EMPTY;

  /** Takes the id that a group has reported for the index {@code name}. */
  void clearIfOutdated(String name, long indexId) {
    IndexDefinition index = catalog.findDefinition(name);
    if (index != null && index.getId() != indexId) {
      catalog = IndexCatalog.EMPTY;
    }
  }
}
