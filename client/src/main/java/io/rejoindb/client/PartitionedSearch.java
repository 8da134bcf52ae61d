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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers one query from a partitioned field: it reads the keys that the tag's slot lists, and has
 * the owner of each evaluate the query on its record. A record has its row for as long as it has
 * the tag, so one that matches throughout is listed.
 */
final class PartitionedSearch {
  private static final int MAX_PENDING_COUNT = 32;

  private final SearchTransport transport;
  private final CatalogCache cache;
  private final SearchRequest request;
  private final List<byte[]> words;
  private final Listener listener;
  private final Queue<List<byte[]>> unsentKeys = new ArrayDeque<>();
  private int pendingCount;

  /** An error, or nil if a group lacks the index. */
  private @Nullable Reply firstFailure;

  /**
   * Exactly one of these is called, with no request pending.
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
    // Any group will do, and a retry of the query may need another.
    int slot = Math.floorMod(transport.drawRandomLong(), HashSlots.SLOT_COUNT);
    transport.submitSmallRead(
        new Arguments("RJ.CATALOG").add(SlotKeys.getKey(slot)).add(slot + "-" + slot).toArray(),
        slot,
        reply -> {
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
            addKeys(keys.elements());
            matchKeys(index, new SearchPage(request));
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

  private void addKeys(List<Reply> keys) {
    Map<Integer, List<byte[]>> keysBySlot = new LinkedHashMap<>();
    for (Reply element : keys) {
      byte[] key = ((Reply.Bulk) element).toBytes();
      keysBySlot.computeIfAbsent(HashSlots.computeSlot(key), slot -> new ArrayList<>()).add(key);
    }
    unsentKeys.addAll(keysBySlot.values());
  }

  private void matchKeys(IndexDefinition index, SearchPage merged) {
    while (firstFailure == null && pendingCount < MAX_PENDING_COUNT && !unsentKeys.isEmpty()) {
      List<byte[]> keys = unsentKeys.remove();
      Arguments command =
          new Arguments("RJ.MATCH").add(keys.get(0)).add(index.getId()).add(keys.size() - 1L);
      keys.subList(1, keys.size()).forEach(command::add);
      words.forEach(command::add);
      pendingCount++;
      transport.submitSmallRead(
          command.toArray(),
          HashSlots.computeSlot(keys.get(0)),
          reply -> {
            pendingCount--;
            if (firstFailure == null) {
              firstFailure = mergePage(reply, merged);
            }
            matchKeys(index, merged);
          });
    }

    if (pendingCount == 0 && firstFailure == null) {
      listener.onFound.accept(merged);
    } else if (pendingCount == 0 && firstFailure != null) {
      fail(firstFailure);
    }
  }

  /** Returns the failure, if {@code reply} is no page or does not fit. */
  private static @Nullable Reply mergePage(Reply reply, SearchPage merged) {
    if (!(reply instanceof Reply.Array)) {
      return reply;
    }
    try {
      merged.addEncodedPage(reply);
      return null;
    } catch (SearchException failure) {
      return failure.toReply();
    }
  }

  private void fail(Reply reply) {
    if (reply instanceof Reply.SimpleError error) {
      listener.onFailure.accept(error);
    } else {
      cache.catalog = IndexCatalog.EMPTY;
      listener.onInapplicable.run();
    }
  }
}
