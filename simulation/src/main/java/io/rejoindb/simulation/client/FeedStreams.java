package io.rejoindb.simulation.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.feed.FeedCursor;
import io.rejoindb.records.feed.FeedCursorCodec;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.ChangeBatch;
import io.rejoindb.resp.feed.CommittedTransaction;
import io.rejoindb.resp.feed.RecordMirror;
import io.rejoindb.simulation.kernel.Counters;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.serving.ServingPath;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A consumer's mirror, and its position in the streams of all groups, by the rules of
 * docs/change-feed.md.
 */
final class FeedStreams {
  /**
   * A call of {@code RJ.CHANGES}, whose {@code handler} returns whether it has applied the batch.
   */
  record Query(GroupId group, String arguments, Predicate<ChangeBatch> handler) {}

  final RecordMirror mirror = new RecordMirror();
  private final Counters counters;
  private final List<GroupId> unstartedGroups;
  private final Map<String, ChangeBatch> lastBatchesByStream = new TreeMap<>();
  private final Map<String, Integer> copySlotsByStream = new HashMap<>();

  /** The slots of each are those that have not been acquired yet. */
  private final List<Change.Release> releases = new ArrayList<>();

  private final Set<String> resolvedCursors = new HashSet<>();

  FeedStreams(List<GroupId> groups, Counters counters) {
    this.counters = counters;
    unstartedGroups = new ArrayList<>(groups);
  }

  boolean isStarting() {
    return !unstartedGroups.isEmpty();
  }

  /** Skips the next group of the start, which has no slots. */
  void skipGroup() {
    unstartedGroups.removeFirst();
  }

  /** Returns false if the start has missed a slot, which was between two groups. */
  boolean hasAllSlots() {
    BitSet slots = new BitSet();
    lastBatchesByStream.values().forEach(batch -> slots.or(parseCursor(batch).slots().toBits()));
    releases.forEach(release -> slots.or(release.slots()));
    return slots.cardinality() == HashSlots.SLOT_COUNT;
  }

  boolean isCurrent() {
    return !isStarting()
        && releases.isEmpty()
        && lastBatchesByStream.values().stream()
            .allMatch(batch -> batch.state() == ChangeBatch.State.CURRENT);
  }

  List<Query> listQueries() {
    if (isStarting()) {
      return List.of(new Query(unstartedGroups.getFirst(), "NOW COPY 0", this::startStream));
    }
    List<Query> queries = new ArrayList<>();
    lastBatchesByStream.forEach((stream, last) -> {
      Integer copySlot = copySlotsByStream.get(stream);
      queries.add(
          new Query(
              new GroupId(last.group()),
              last.cursor() + (copySlot == null ? "" : " COPY " + copySlot),
              batch -> continueStream(last, batch)));
    });
    for (Change.Release release : releases) {
      if (!resolvedCursors.contains(release.targetCursor())) {
        queries.add(
            new Query(
                new GroupId(release.targetGroup()),
                release.targetCursor(),
                batch -> resolveRelease(release, batch)));
      }
    }
    return queries;
  }

  static FeedCursor.Stream parseCursor(ChangeBatch batch) {
    return (FeedCursor.Stream)
        requireNonNull(FeedCursorCodec.parseCursor(batch.cursor().getBytes(ISO_8859_1)));
  }

  private boolean startStream(ChangeBatch batch) {
    unstartedGroups.removeFirst();
    applyBatch(batch, 0);
    return true;
  }

  private boolean resolveRelease(Change.Release release, ChangeBatch batch) {
    if (batch.state() != ChangeBatch.State.PENDING) {
      resolvedCursors.add(release.targetCursor());
      lastBatchesByStream.putIfAbsent(batch.stream(), batch);
    }
    return false;
  }

  private boolean continueStream(ChangeBatch last, ChangeBatch batch) {
    List<Change.Acquire> acquires = listChanges(batch, Change.Acquire.class);
    if (findFirstSlotOutside(acquires, _ -> true) >= 0) {
      return false;
    }
    int copySlot = findFirstSlotOutside(acquires, Change.Release::isCopied);
    if (copySlotsByStream.remove(batch.stream()) == null && copySlot >= 0) {
      copySlotsByStream.put(batch.stream(), copySlot);
      return false;
    }
    for (Change.Acquire acquire : acquires) {
      counters.increment(ServingPath.FEED_FOLLOWED_MOVE);
      findReleases(acquire).forEach(release -> release.slots().andNot(acquire.slots()));
    }
    releases.removeIf(release -> release.slots().isEmpty());
    applyBatch(batch, parseCursor(last).position().index().value());
    return true;
  }

  /** Returns the first acquired slot that is in no release that {@code filter} accepts, or -1. */
  private int findFirstSlotOutside(
      List<Change.Acquire> acquires, Predicate<Change.Release> filter) {
    BitSet slots = new BitSet();
    for (Change.Acquire acquire : acquires) {
      slots.or(acquire.slots());
      findReleases(acquire).filter(filter).forEach(release -> slots.andNot(release.slots()));
    }
    return slots.nextSetBit(0);
  }

  private Stream<Change.Release> findReleases(Change.Acquire acquire) {
    return releases.stream().filter(release -> release.epoch() == acquire.epoch());
  }

  private void applyBatch(ChangeBatch batch, long previousIndex) {
    for (CommittedTransaction transaction : batch.transactions()) {
      if (!transaction.isCopy() && transaction.index() <= previousIndex) {
        throw new Violation(
            FeedConsumer.INVARIANT, "entry " + transaction.index() + " is delivered twice");
      }
      try {
        mirror.applyChanges(transaction.changes());
      } catch (IllegalStateException missingBase) {
        throw new Violation(FeedConsumer.INVARIANT, missingBase.toString());
      }
    }
    releases.addAll(listChanges(batch, Change.Release.class));
    if (batch.state() == ChangeBatch.State.ENDED) {
      lastBatchesByStream.remove(batch.stream());
    } else {
      lastBatchesByStream.put(batch.stream(), batch);
    }
  }

  private static <T> List<T> listChanges(ChangeBatch batch, Class<T> type) {
    return batch.transactions().stream()
        .flatMap(transaction -> transaction.changes().stream())
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }
}
