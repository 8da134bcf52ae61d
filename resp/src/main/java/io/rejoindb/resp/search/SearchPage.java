package io.rejoindb.resp.search;

import static java.util.Objects.requireNonNull;

import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/**
 * Counts the matches of a request and keeps the first hits, in bounded memory. A group fills one
 * from its rows, and a router from the pages of the groups. Not thread-safe.
 */
public final class SearchPage {
  /** The limit on the hits of one page. */
  public static final long MAX_SIZE_BYTES = 32 << 20;

  private final int maxHitCount;
  private final TreeSet<SearchHit> hits;
  private long matchCount;
  private long sizeBytes;

  public SearchPage(SearchRequest request) {
    maxHitCount = request.getHitCount();
    hits = new TreeSet<>(SearchHit.createOrder(request.isDescending()));
  }

  /** Adds a record that no earlier call has added. Throws if the page becomes too large. */
  public void addHit(SearchHit hit) {
    matchCount++;
    if (isFull()
        && (hits.isEmpty() || requireNonNull(hits.comparator()).compare(hit, hits.last()) > 0)) {
      return;
    }
    if (isFull()) {
      sizeBytes -= requireNonNull(hits.pollLast()).computeSizeBytes();
    }
    hits.add(hit);
    sizeBytes += hit.computeSizeBytes();
    if (sizeBytes > MAX_SIZE_BYTES) {
      throw createSizeError();
    }
  }

  public static SearchException createSizeError() {
    return new SearchException(
        "the hits exceed %d bytes; lower LIMIT, or use RETURN or NOCONTENT", MAX_SIZE_BYTES);
  }

  /**
   * Returns whether {@code reply} is the error of a page, or of a group's read, that is too large.
   */
  public static boolean isSizeError(Reply reply) {
    return reply instanceof Reply.SimpleError error
        && (error.message().startsWith("ERR the hits exceed ")
            || error.message().startsWith("ERR the request reads more than "));
  }

  /** Returns whether {@code other} has hits of the same keys and sort values. */
  public boolean hasSameHits(SearchPage other) {
    return hits.size() == other.hits.size() && hits.containsAll(other.hits);
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  private boolean isFull() {
    return hits.size() == maxHitCount;
  }

  public long getMatchCount() {
    return matchCount;
  }

  /** Returns the first hits in order, including those before the request's offset. */
  public List<SearchHit> listHits() {
    return List.copyOf(hits);
  }

  /** Returns {@code [matchCount, [key, sort value, field, value, ...], ...]}. */
  public static Reply encode(long matchCount, List<SearchHit> hits) {
    List<Reply> elements = new ArrayList<>(List.of(Reply.integer(matchCount)));
    for (SearchHit hit : hits) {
      List<Reply> words = new ArrayList<>(2 + hit.fields().size());
      words.add(Reply.bulk(hit.key()));
      words.add(Reply.bulk(hit.sortValue()));
      hit.fields().forEach(field -> words.add(Reply.bulk(field)));
      elements.add(Reply.array(words));
    }
    return Reply.array(elements);
  }

  /** Adds a result of {@link #encode} that has none of the records added so far. */
  public void addEncodedPage(Reply page) {
    List<Reply> elements = ((Reply.Array) page).elements();
    matchCount += ((Reply.Int) elements.get(0)).value() - (elements.size() - 1);
    for (Reply element : elements.subList(1, elements.size())) {
      List<Reply> words = ((Reply.Array) element).elements();
      addHit(
          new SearchHit(
              ((Reply.Bulk) words.get(0)).toBytes(),
              words.get(1) instanceof Reply.Bulk sortValue ? sortValue.toBytes() : null,
              words.stream().skip(2).map(word -> ((Reply.Bulk) word).toBytes()).toList()));
    }
  }
}
