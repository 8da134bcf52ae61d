package io.rejoindb.client;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.search.SearchException;
import io.rejoindb.resp.search.SearchPage;
import io.rejoindb.resp.search.SearchRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Has the owner of each of some keys evaluate a query on its record, and merges the hits. */
final class KeyMatcher {
  private static final int MAX_PENDING_COUNT = 32;

  private final SearchTransport transport;
  private final long indexId;
  private final List<byte[]> words;
  private final SearchPage merged;
  private final Queue<List<byte[]>> unsentKeys = new ArrayDeque<>();
  private int pendingCount;
  private @Nullable Reply firstFailure;

  /** {@code words} are the arguments of {@code request}. */
  KeyMatcher(SearchTransport transport, long indexId, SearchRequest request, List<byte[]> words) {
    this.transport = transport;
    this.indexId = indexId;
    this.words = words;
    merged = new SearchPage(request);
  }

  /**
   * Calls one listener, with no request pending.
   *
   * @param onFailure gets an error, or nil if a group lacks the index
   */
  void start(List<byte[]> keys, Consumer<SearchPage> onMatched, Consumer<Reply> onFailure) {
    Map<Integer, List<byte[]>> keysBySlot = new LinkedHashMap<>();
    for (byte[] key : keys) {
      keysBySlot.computeIfAbsent(HashSlots.computeSlot(key), slot -> new ArrayList<>()).add(key);
    }
    unsentKeys.addAll(keysBySlot.values());
    sendRequests(onMatched, onFailure);
  }

  private void sendRequests(Consumer<SearchPage> onMatched, Consumer<Reply> onFailure) {
    while (firstFailure == null && pendingCount < MAX_PENDING_COUNT && !unsentKeys.isEmpty()) {
      List<byte[]> keys = unsentKeys.remove();
      Arguments command =
          new Arguments("RJ.MATCH").add(keys.get(0)).add(indexId).add(keys.size() - 1L);
      keys.subList(1, keys.size()).forEach(command::add);
      words.forEach(command::add);
      pendingCount++;
      transport.submitSmallRead(
          command.toArray(),
          HashSlots.computeSlot(keys.get(0)),
          reply -> {
            pendingCount--;
            if (firstFailure == null) {
              firstFailure = mergePage(reply);
            }
            sendRequests(onMatched, onFailure);
          });
    }
    if (pendingCount == 0 && firstFailure == null) {
      onMatched.accept(merged);
    } else if (pendingCount == 0 && firstFailure != null) {
      onFailure.accept(firstFailure);
    }
  }

  /** Returns the failure, if {@code reply} is no page or does not fit. */
  private @Nullable Reply mergePage(Reply reply) {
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
}
