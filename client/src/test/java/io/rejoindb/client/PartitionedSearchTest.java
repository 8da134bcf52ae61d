package io.rejoindb.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.resp.Reply;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.SearchRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A lookup of a tag without records, while the group of slot 0 answers nothing. */
class PartitionedSearchTest {
  private static final IndexCatalog CATALOG =
      new IndexCatalog(
          1, 0, List.of(IndexDefinition.parse(7, splitWords("i SCHEMA tag TAG PARTITIONED"))));

  private final Transport transport = new Transport();

  @Test
  void lookupWithACachedDefinitionNeedsNoUnrelatedGroup() {
    transport.cache.catalog = CATALOG;

    assertThat(lookUpTag()).containsExactly("0 matches");
  }

  @Test
  void firstLookupNeedsNoUnrelatedGroup() {
    assertThat(lookUpTag()).containsExactly("0 matches");
  }

  private List<String> lookUpTag() {
    List<byte[]> words = splitWords("i @tag:{a}");
    List<String> results = new ArrayList<>();
    PartitionedSearch.Listener listener =
        new PartitionedSearch.Listener(
            page -> results.add(page.getMatchCount() + " matches"),
            () -> results.add("inapplicable"),
            error -> results.add(error.message()));
    new PartitionedSearch(transport, SearchRequest.parse(words), words, listener).start();
    while (results.isEmpty() && !transport.tasks.isEmpty()) {
      transport.tasks.remove().run();
    }
    return results;
  }

  private static List<byte[]> splitWords(String text) {
    return List.of(Arguments.encodeAll(text.split(" ", -1)));
  }

  /** Its first random number selects slot 0. */
  private static final class Transport implements SearchTransport {
    final CatalogCache cache = new CatalogCache();
    final Queue<Runnable> tasks = new ArrayDeque<>();
    private long drawCount;

    @Override
    public void submit(byte[][] words, int slot, boolean isWrite, Consumer<Reply> listener) {
      Reply reply =
          new String(words[0], UTF_8).equals("RJ.CATALOG")
              ? Reply.array(Reply.bulk(slot + "-" + slot), Reply.bulk(CATALOG.encode()))
              : Reply.array();
      if (slot != 0) {
        tasks.add(() -> listener.accept(reply));
      }
    }

    @Override
    public void submitSmallRead(byte[][] words, int slot, Consumer<Reply> listener) {
      submit(words, slot, false, listener);
    }

    @Override
    public CatalogCache getCatalogCache() {
      return cache;
    }

    @Override
    public int findGroupHint(int slot) {
      return slot == 0 ? 0 : 1;
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
      tasks.add(task);
    }

    @Override
    public long drawRandomLong() {
      return drawCount++;
    }
  }
}
