package io.rejoindb.client;

import io.rejoindb.resp.search.IndexField;
import java.util.List;
import java.util.OptionalLong;

/**
 * The state of one index.
 *
 * @param builtFraction the share of the slots whose records are indexed; 1 once queries work
 * @param recordCount empty during the build, and if a group has over 100,000 records in the index
 */
public record IndexInfo(
    String name,
    List<String> prefixes,
    List<IndexField> fields,
    double builtFraction,
    OptionalLong recordCount) {
  public boolean isComplete() {
    return builtFraction == 1;
  }
}
