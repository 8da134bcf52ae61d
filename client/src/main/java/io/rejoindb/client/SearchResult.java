package io.rejoindb.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.resp.search.SearchHit;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The result of a {@link Search}.
 *
 * @param totalCount the number of all matches; after {@link Search#withoutCount}, of those up to
 *     the last hit
 */
public record SearchResult(long totalCount, List<Hit> hits) {
  /** A matching hash, with its fields as they were when it matched. */
  public record Hit(String key, Map<String, byte[]> fields) {
    /** Returns the value of {@code field} decoded as UTF-8. */
    public Optional<String> getText(String field) {
      return Optional.ofNullable(fields.get(field)).map(value -> new String(value, UTF_8));
    }
  }

  static SearchResult ofPage(SearchRouter.Page page) {
    return new SearchResult(
        page.totalCount(), page.hits().stream().map(SearchResult::convertHit).toList());
  }

  private static Hit convertHit(SearchHit hit) {
    Map<String, byte[]> fields = new LinkedHashMap<>();
    for (int index = 0; index < hit.fields().size(); index += 2) {
      fields.put(new String(hit.fields().get(index), UTF_8), hit.fields().get(index + 1));
    }
    return new Hit(new String(hit.key(), UTF_8), Collections.unmodifiableMap(fields));
  }
}
