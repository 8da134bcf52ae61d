package io.rejoindb.client;

import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.SlotRanges;
import io.rejoindb.resp.search.SearchException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code command key ranges argument...} until the replies have covered each of a set of slots
 * exactly once, or fails. Each request names slots that no other does, and its group answers for
 * those that it serves in the state that it reads. So no slot map is trusted, and each result can
 * be merged and dropped when it arrives.
 */
final class SlotSurvey {
  /** Keeps the replies to a survey with a small result, such as a catalog, to a few MiB. */
  static final int DEFAULT_CONCURRENCY = 64;

  private final SearchTransport transport;
  private final String command;
  private final boolean isWrite;
  private final List<byte[]> arguments;
  private final int concurrency;
  private final ArrayDeque<BitSet> unsentSlots = new ArrayDeque<>();
  private Consumer<Reply> onResult = ignored -> {};
  private Consumer<Reply.@Nullable SimpleError> onEnded = ignored -> {};
  private Reply.@Nullable SimpleError firstError;
  private int pendingCount;

  SlotSurvey(
      SearchTransport transport,
      String command,
      boolean isWrite,
      List<byte[]> arguments,
      int concurrency) {
    this.transport = transport;
    this.command = command;
    this.isWrite = isWrite;
    this.arguments = arguments;
    this.concurrency = concurrency;
  }

  /**
   * Starts the survey of {@code slots}, which must not be empty.
   *
   * @param resultListener may throw a {@link SearchException}, which fails the survey
   * @param endListener gets the first error, or null, once no request is pending
   */
  void start(
      BitSet slots,
      Consumer<Reply> resultListener,
      Consumer<Reply.@Nullable SimpleError> endListener) {
    onResult = resultListener;
    onEnded = endListener;
    addSlots(slots);
    sendRequests();
  }

  /** Splits {@code slots} by their presumed owners. */
  private void addSlots(BitSet slots) {
    Map<Integer, BitSet> slotsByGroup = new LinkedHashMap<>();
    for (int first = slots.nextSetBit(0); first >= 0; ) {
      int group = transport.findGroupHint(first);
      int end = first + 1;
      while (slots.get(end) && transport.findGroupHint(end) == group) {
        end++;
      }
      slotsByGroup.computeIfAbsent(group, key -> new BitSet()).set(first, end);
      first = slots.nextSetBit(end);
    }
    unsentSlots.addAll(slotsByGroup.values());
  }

  private void sendRequests() {
    while (firstError == null && pendingCount < concurrency && !unsentSlots.isEmpty()) {
      BitSet slots = unsentSlots.remove();
      int slot = slots.nextSetBit(0);
      Arguments words =
          new Arguments(command).add(SlotKeys.getKey(slot)).add(SlotRanges.formatSlots(slots));
      arguments.forEach(words::add);
      pendingCount++;
      transport.submit(words.toArray(), slot, isWrite, reply -> onReply(slots, reply));
    }
    if (pendingCount == 0) {
      onEnded.accept(firstError);
    }
  }

  private void onReply(BitSet requestedSlots, Reply reply) {
    pendingCount--;
    if (firstError == null && reply instanceof Reply.SimpleError error) {
      firstError = error;
    } else if (firstError == null) {
      List<Reply> fields = Replies.toList(reply);
      // The reply covers at least the slot of the key, so the survey ends.
      requestedSlots.andNot(SlotRanges.parseSlots(((Reply.Bulk) fields.get(0)).toText()));
      addSlots(requestedSlots);
      try {
        onResult.accept(fields.get(1));
      } catch (SearchException failure) {
        firstError = failure.toReply();
      }
    }
    sendRequests();
  }
}
