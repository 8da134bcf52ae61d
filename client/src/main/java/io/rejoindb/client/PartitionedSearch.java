package io.rejoindb.client;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.LookupTerms;
import io.rejoindb.resp.search.SearchException;
import io.rejoindb.resp.search.SearchPage;
import io.rejoindb.resp.search.SearchQuery;
import io.rejoindb.resp.search.SearchRequest;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers one query from a partitioned field: it reads the keys that the tag's slot lists, and has
 * the owner of each evaluate the query on its record. A record has its row for as long as it has
 * the tag, so one that matches throughout is listed.
 */
final class PartitionedSearch {
  /** After this time without the catalog, a further group is asked. */
  private static final long CATALOG_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_CATALOG_REQUEST_COUNT = 16;

  private final SearchTransport transport;
  private final CatalogCache cache;
  private final SearchRequest request;
  private final List<byte[]> words;
  private final Listener listener;
  private boolean hasCatalogReply;

  /**
   * Exactly one of these is called, with no request pending but detached ones.
   *
   * @param onInapplicable must ask all groups, which also finds any error in the query
   */
  record Listener(
      Consumer<SearchPage> onFound,
      Runnable onInapplicable,
      Consumer<Reply.SimpleError> onFailure) {}

  /** {@code words} are the arguments of {@code request}. */
  PartitionedSearch(
      SearchTransport transport, SearchRequest request, List<byte[]> words, Listener listener) {
    this.transport = transport;
    this.request = request;
    this.words = words;
    this.listener = listener;
    cache = transport.getCatalogCache();
  }

  void start() {
    IndexDefinition cached = cache.catalog.findDefinition(request.indexName());
    if (cached != null) {
      lookUpKeys(cached);
      return;
    }
    requestCatalog(1);
  }

  /** Any group will do, so the first reply counts. */
  private void requestCatalog(int requestCount) {
    if (hasCatalogReply) {
      return;
    }
    if (requestCount < MAX_CATALOG_REQUEST_COUNT) {
      transport.scheduleTask(CATALOG_RETRY_NANOS, () -> requestCatalog(requestCount + 1));
    }
    int slot = Math.floorMod(transport.drawRandomLong(), HashSlots.SLOT_COUNT);
    transport.submitDetachedRead(
        new Arguments("RJ.CATALOG").add(SlotKeys.getKey(slot)).add(slot + "-" + slot).toArray(),
        slot,
        reply -> {
          if (hasCatalogReply) {
            return;
          }
          hasCatalogReply = true;
          if (reply instanceof Reply.Array fields) {
            IndexCatalog catalog =
                IndexCatalog.decode(((Reply.Bulk) fields.elements().get(1)).toBytes());
            cache.catalog = catalog;
            lookUpKeys(catalog.findDefinition(request.indexName()));
          } else {
            fail(reply);
          }
        });
  }

  private void lookUpKeys(@Nullable IndexDefinition index) {
    OptionalLong term =
        index == null || !index.isPartitioned() ? OptionalLong.empty() : findTerm(index);
    if (index == null || term.isEmpty()) {
      listener.onInapplicable.run();
      return;
    }

    int slot = LookupTerms.getSlot(term.getAsLong());
    transport.submitSmallRead(
        new Arguments("RJ.LOOKUP")
            .add(SlotKeys.getKey(slot))
            .add(index.getId())
            .add(term.getAsLong())
            .toArray(),
        slot,
        reply -> {
          if (!(reply instanceof Reply.Array keys)) {
            fail(reply);
          } else if (keys.elements().size() > LookupTerms.MAX_KEY_COUNT) {
            listener.onInapplicable.run();
          } else {
            new KeyMatcher(transport, index.getId(), request, words)
                .start(
                    keys.elements().stream().map(key -> ((Reply.Bulk) key).toBytes()).toList(),
                    listener.onFound,
                    this::fail);
          }
        });
  }

  private OptionalLong findTerm(IndexDefinition index) {
    try {
      return LookupTerms.findTerm(index, SearchQuery.parse(request, index));
    } catch (SearchException invalid) {
      return OptionalLong.empty();
    }
  }

  private void fail(Reply reply) {
    if (SearchPage.isSizeError(reply)) {
      listener.onInapplicable.run();
    } else if (reply instanceof Reply.SimpleError error) {
      listener.onFailure.accept(error);
    } else {
      cache.catalog = IndexCatalog.EMPTY;
      listener.onInapplicable.run();
    }
  }
}
