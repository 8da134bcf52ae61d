package io.rejoindb.client;

import static java.util.Objects.requireNonNull;

import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.ChangeBatch;
import io.rejoindb.resp.feed.SlotRanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's position in all streams. It lets a stream's {@link Change.Acquire} pass only after
 * the matching {@link Change.Release}, which keeps each key's changes in order across a slot move.
 */
final class FeedPosition {
  private static final String FORMAT_VERSION = "1";

  private final Map<String, Source> sourcesByStream = new TreeMap<>();
  private final List<Handoff> handoffs = new ArrayList<>();

  /** A cursor of one group. */
  record Source(int group, String cursor) {}

  /** Slots that are released but not acquired. {@code target} is null once its stream is known. */
  private record Handoff(BitSet slots, long epoch, boolean isCopied, @Nullable Source target) {}

  /** Parses the result of {@link #toString}, or throws an {@link IllegalArgumentException}. */
  static FeedPosition parse(String text) {
    List<String> parts = List.of(text.split(";", -1));
    String body = text.substring(0, text.lastIndexOf(';') + 1);
    if (!parts.get(0).equals(FORMAT_VERSION) || !text.equals(appendChecksum(body))) {
      throw new IllegalArgumentException(
          "the cursor is damaged, or not in format version " + FORMAT_VERSION);
    }
    FeedPosition position = new FeedPosition();
    for (String part : parts.subList(1, parts.size() - 1)) {
      String[] fields = part.split(":", -1);
      Source source =
          fields[0].isEmpty() ? null : new Source(Integer.parseInt(fields[0]), fields[1]);
      if (fields.length == 3) {
        position.sourcesByStream.put(fields[2], requireNonNull(source));
      } else {
        position.handoffs.add(
            new Handoff(
                SlotRanges.parseSlots(fields[2]),
                Long.parseLong(fields[3]),
                Boolean.parseBoolean(fields[4]),
                source));
      }
    }
    return position;
  }

  void addStream(ChangeBatch start) {
    sourcesByStream.putIfAbsent(start.stream(), new Source(start.group(), start.cursor()));
  }

  /** Returns the cursors whose next batches are needed. */
  Set<Source> listSources() {
    Set<Source> sources = new LinkedHashSet<>(sourcesByStream.values());
    for (Handoff handoff : handoffs) {
      if (handoff.target != null) {
        sources.add(handoff.target);
      }
    }
    return sources;
  }

  boolean hasSource(Source source) {
    return sourcesByStream.containsValue(source)
        || handoffs.stream().anyMatch(handoff -> source.equals(handoff.target));
  }

  boolean hasHandoffs() {
    return !handoffs.isEmpty();
  }

  /** Returns whether {@code batch} must wait for a release in another stream. */
  boolean isBlocked(ChangeBatch batch) {
    return findAcquiredSlot(batch, handoff -> true) >= 0;
  }

  /** Returns the first slot that {@code batch} acquires without its existing records, or -1. */
  int findUncopiedSlot(ChangeBatch batch) {
    return findAcquiredSlot(batch, Handoff::isCopied);
  }

  /** Advances past {@code batch}, which is the reply for {@code source} and is not blocked. */
  void advancePast(Source source, ChangeBatch batch) {
    if (batch.state() == ChangeBatch.State.PENDING) {
      return;
    }
    if (!sourcesByStream.remove(batch.stream(), source)) {
      handoffs.replaceAll(old ->
          source.equals(old.target) ? new Handoff(old.slots, old.epoch, old.isCopied, null) : old);
    }
    if (batch.state() != ChangeBatch.State.ENDED) {
      addStream(batch);
    }
    batch.transactions().forEach(transaction -> transaction.changes().forEach(this::recordChange));
  }

  private void recordChange(Change change) {
    if (change instanceof Change.Release release) {
      Source target = new Source(release.targetGroup(), release.targetCursor());
      handoffs.add(
          new Handoff(
              (BitSet) release.slots().clone(), release.epoch(), release.isCopied(), target));
    } else if (change instanceof Change.Acquire acquire) {
      handoffs.stream()
          .filter(handoff -> handoff.epoch == acquire.epoch())
          .forEach(handoff -> handoff.slots.andNot(acquire.slots()));
      handoffs.removeIf(handoff -> handoff.slots.isEmpty());
    }
  }

  /**
   * Returns the first acquired slot that is in no {@code excluded} handoff. Only a batch's start
   * acquires any.
   */
  private int findAcquiredSlot(ChangeBatch batch, Predicate<Handoff> excluded) {
    for (Change change :
        batch.transactions().isEmpty()
            ? List.<Change>of()
            : batch.transactions().get(0).changes()) {
      if (change instanceof Change.Acquire acquire) {
        BitSet slots = (BitSet) acquire.slots().clone();
        handoffs.stream()
            .filter(handoff -> handoff.epoch == acquire.epoch() && excluded.test(handoff))
            .forEach(handoff -> slots.andNot(handoff.slots));
        if (!slots.isEmpty()) {
          return slots.nextSetBit(0);
        }
      }
    }
    return -1;
  }

  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(";", "", ";").add(FORMAT_VERSION);
    sourcesByStream.forEach((stream, source) -> text.add(formatSource(source) + stream));
    for (Handoff handoff : handoffs) {
      text.add(
          formatSource(handoff.target)
              + SlotRanges.formatSlots(handoff.slots)
              + ":"
              + handoff.epoch
              + ":"
              + handoff.isCopied);
    }
    return appendChecksum(text.toString());
  }

  private static String formatSource(@Nullable Source source) {
    return source == null ? "::" : source.group + ":" + source.cursor + ":";
  }

  private static String appendChecksum(String body) {
    CRC32C checksum = new CRC32C();
    checksum.update(Arguments.encode(body));
    return body + Long.toHexString(checksum.getValue());
  }
}
