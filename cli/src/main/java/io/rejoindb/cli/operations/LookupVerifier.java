package io.rejoindb.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.client.Command;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.SlotKeys;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.LookupTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Checks that each record has its rows in the partitioned indexes, while the cluster serves. The
 * rows are in other groups, so no single state shows both. A row counts as missing only if its
 * record has the same version before and after the attempt to read it.
 */
final class LookupVerifier {
  private static final int CURSOR_SLOT_SHIFT = 39;
  private static final int PAGE_KEY_COUNT = 1000;
  private static final int CONCURRENCY = 128;
  private static final int MAX_EXAMPLE_COUNT = 10;

  private final RejoinClient client;

  /** {@code exampleKeys} are the first of the records that lack a row. */
  record Result(String index, long recordCount, long incompleteCount, List<String> exampleKeys) {}

  LookupVerifier(RejoinClient client) {
    this.client = client;
  }

  List<Result> verifyIndexes() {
    byte[] catalog = toBytes(readArray("RJ.CATALOG", SlotKeys.getKey(0), "0-0").getLast());
    return IndexCatalog.decode(catalog).definitions().stream()
        .filter(index -> index.isPartitioned() && !index.isDropping())
        .map(this::verifyIndex)
        .toList();
  }

  private Result verifyIndex(IndexDefinition index) {
    long recordCount = 0;
    long incompleteCount = 0;
    List<String> exampleKeys = new ArrayList<>();
    long cursor = 0;
    do {
      byte[] slotKey = SlotKeys.getKey((int) (cursor >>> CURSOR_SLOT_SHIFT));
      List<Reply> page =
          readArray("RJ.SCAN", slotKey, cursor, "COUNT", PAGE_KEY_COUNT, "TYPE", "hash");
      cursor = Long.parseLong(((Reply.Bulk) page.getFirst()).toText());
      List<byte[]> keys =
          ((Reply.Array) page.getLast())
              .elements().stream()
                  .map(LookupVerifier::toBytes)
                  .filter(key -> index.matchesKey(key, 0))
                  .toList();
      List<Boolean> results =
          keys.stream()
              .gather(Gatherers.mapConcurrent(CONCURRENCY, key -> hasAllRows(index, key)))
              .toList();

      recordCount += keys.size();
      for (int position = 0; position < keys.size(); position++) {
        if (!results.get(position) && ++incompleteCount <= MAX_EXAMPLE_COUNT) {
          exampleKeys.add(new String(keys.get(position), UTF_8));
        }
      }
    } while (cursor != 0);
    return new Result(index.getName(), recordCount, incompleteCount, exampleKeys);
  }

  private boolean hasAllRows(IndexDefinition index, byte[] key) {
    for (int fieldIndex = 0; fieldIndex < index.getFields().size(); fieldIndex++) {
      if (index.getFields().get(fieldIndex).isPartitioned() && !hasRows(index, fieldIndex, key)) {
        return false;
      }
    }
    return true;
  }

  private boolean hasRows(IndexDefinition index, int fieldIndex, byte[] key) {
    byte[] field = index.getIdentifier(fieldIndex);
    List<Reply> state =
        readArray("RJ.EXEC_RO", key, "DO", 2, "RJ.VERSION", key, "DO", 3, "HGET", key, field);
    byte[] text = state.getLast() instanceof Reply.Bulk value ? value.toBytes() : null;
    for (long term : LookupTerms.listTerms(index, fieldIndex, text)) {
      byte[] slotKey = SlotKeys.getKey(LookupTerms.getSlot(term));
      if (!read("RJ.LOOKUP", slotKey, index.getId(), term, key).equals(Reply.integer(1))) {
        return !read("RJ.VERSION", key).equals(state.getFirst());
      }
    }
    return true;
  }

  private List<Reply> readArray(Object... words) {
    return ((Reply.Array) read(words)).elements();
  }

  private Reply read(Object... words) {
    return client.execute(
        Command.read(
            Stream.of(words)
                .map(word -> word instanceof byte[] bytes ? bytes : word.toString().getBytes(UTF_8))
                .toArray(byte[][]::new)));
  }

  private static byte[] toBytes(Reply reply) {
    return ((Reply.Bulk) reply).toBytes();
  }
}
