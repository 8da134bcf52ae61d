package io.rejoindb.client;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.SearchException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and changes the cluster's {@link IndexCatalog}, for one call.
 *
 * <p>The latest catalog of any group is the current one. The owner of slot 0 accepts only one
 * proposal for each version, which orders concurrent changes. Whoever finds a group with an earlier
 * catalog sends it the latest, so a change that was interrupted is finished by the next call.
 */
final class CatalogEditor {
  private static final int DECIDING_SLOT = 0;
  private static final int MAX_ATTEMPT_COUNT = 32;

  private final SearchTransport transport;
  private final Consumer<Reply.SimpleError> onFailure;
  private boolean hasChanged;
  private int attemptCount;

  CatalogEditor(SearchTransport transport, Consumer<Reply.SimpleError> onFailure) {
    this.transport = transport;
    this.onFailure = onFailure;
  }

  static BitSet createAllSlots() {
    BitSet slots = new BitSet();
    slots.set(0, HashSlots.SLOT_COUNT);
    return slots;
  }

  /** Passes on the latest catalog, after an attempt to spread it, which a reader may not make. */
  void readCatalog(Consumer<IndexCatalog> onRead) {
    synchronizeCatalog((catalog, spreadError) -> onRead.accept(catalog));
  }

  /**
   * Replaces the definitions in every group, and deletes those that were marked as dropping.
   *
   * @param update gets the current catalog and a copy of its other definitions to change. It may
   *     run several times, and throw a {@link SearchException}.
   */
  void changeCatalog(BiConsumer<IndexCatalog, List<IndexDefinition>> update, Runnable onChanged) {
    if (++attemptCount > MAX_ATTEMPT_COUNT) {
      fail(new Reply.SimpleError("NOTAPPLIED other clients keep changing the indexes"));
      return;
    }
    synchronizeCatalog((current, spreadError) -> {
      if (spreadError != null) {
        fail(spreadError);
        return;
      }
      // Every group has the marks by now, so none still answers queries on those indexes.
      List<IndexDefinition> definitions = new ArrayList<>(current.definitions());
      definitions.removeIf(IndexDefinition::isDropping);
      IndexCatalog next;
      try {
        update.accept(current, definitions);
        next = new IndexCatalog(current.version() + 1, transport.drawRandomLong(), definitions);
      } catch (SearchException failure) {
        fail(failure.toReply());
        return;
      }
      proposeCatalog(next, () -> changeCatalog(update, onChanged), onChanged);
    });
  }

  private void proposeCatalog(IndexCatalog next, Runnable onConflict, Runnable onChanged) {
    BitSet decidingSlot = new BitSet();
    decidingSlot.set(DECIDING_SLOT);
    List<Reply> results = new ArrayList<>();
    createUpdate(List.of(next.encode(), Arguments.encode("NEW")))
        .start(
            decidingSlot,
            results::add,
            error -> {
              if (error != null) {
                fail(error);
              } else if (Replies.toLong(results.get(0)) != next.changeId()) {
                onConflict.run();
              } else {
                hasChanged = true;
                spreadCatalog(
                    next,
                    spreadError -> {
                      if (spreadError == null) {
                        onChanged.run();
                      } else {
                        fail(spreadError);
                      }
                    });
              }
            });
  }

  private void synchronizeCatalog(
      BiConsumer<IndexCatalog, Reply.@Nullable SimpleError> onSynchronized) {
    Map<Reply, IndexCatalog> catalogsByReply = new HashMap<>();
    new SlotSurvey(transport, "RJ.CATALOG", false, List.of(), SlotSurvey.DEFAULT_CONCURRENCY)
        .start(
            createAllSlots(),
            result ->
                catalogsByReply.computeIfAbsent(
                    result, reply -> IndexCatalog.decode(((Reply.Bulk) reply).toBytes())),
            error -> {
              if (error != null) {
                fail(error);
                return;
              }
              IndexCatalog latest =
                  catalogsByReply.values().stream()
                      .reduce((first, second) -> first.isLaterThan(second) ? first : second)
                      .orElseThrow();
              if (catalogsByReply.size() == 1) {
                onSynchronized.accept(latest, null);
              } else {
                spreadCatalog(latest, spreadError -> onSynchronized.accept(latest, spreadError));
              }
            });
  }

  private void spreadCatalog(IndexCatalog catalog, Consumer<Reply.@Nullable SimpleError> onEnded) {
    createUpdate(List.of(catalog.encode())).start(createAllSlots(), result -> {}, onEnded);
  }

  private SlotSurvey createUpdate(List<byte[]> arguments) {
    return new SlotSurvey(
        transport, "RJ.SETCATALOG", true, arguments, SlotSurvey.DEFAULT_CONCURRENCY);
  }

  private void fail(Reply.SimpleError error) {
    onFailure.accept(
        hasChanged
            ? new Reply.SimpleError(
                "UNKNOWNOUTCOME the change is saved, but has not reached every group; repeat the"
                    + " command: "
                    + error.message())
            : error);
  }
}
