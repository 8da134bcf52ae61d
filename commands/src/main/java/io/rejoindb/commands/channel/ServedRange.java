package io.rejoindb.commands.channel;

import io.rejoindb.config.SlotEpoch;
import io.rejoindb.resp.Reply;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Slots that a group serves.
 *
 * @param last is included
 * @param epoch rises by one with each move of these slots; see {@link SlotEpoch#toLong}
 */
public record ServedRange(int first, int last, long epoch) {
  public static BitSet listSlots(List<ServedRange> ranges) {
    BitSet slots = new BitSet();
    ranges.forEach(range -> slots.set(range.first, range.last + 1));
    return slots;
  }

  static Reply formatRanges(List<ServedRange> ranges) {
    return Reply.array(
        ranges.stream()
            .flatMap(range ->
                Stream.of(
                    Reply.integer(range.first),
                    Reply.integer(range.last),
                    Reply.integer(range.epoch)))
            .toList());
  }

  static List<ServedRange> parseRanges(Reply reply) {
    long[] numbers =
        ((Reply.Array) reply)
            .elements().stream().mapToLong(each -> ((Reply.Int) each).value()).toArray();
    return IntStream.range(0, numbers.length / 3)
        .mapToObj(index ->
            new ServedRange(
                (int) numbers[3 * index], (int) numbers[3 * index + 1], numbers[3 * index + 2]))
        .toList();
  }
}
