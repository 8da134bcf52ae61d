package io.rejoindb.gateway.command;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.Distribution;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.gateway.ordering.ClientRequest;
import io.rejoindb.gateway.ordering.SlotCommand;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** {@code MGET}, {@code DEL}, {@code MSET} and the like, as one command for each slot. */
final class SplitRequest extends ClientRequest {
  private final CommandSpec spec;
  private final byte[][] words;
  private final int wordsPerKey;
  private final PartialResults results = new PartialResults();

  /** One for each key, if the reply is an array. */
  private final Reply[] elements;

  private long sum;
  private int pendingCount;

  SplitRequest(CommandSpec spec, byte[][] words) {
    super(SEVERAL_SLOTS);
    this.spec = spec;
    this.words = words;
    wordsPerKey = spec.getKeyPositions().step();
    if ((words.length - 1) % wordsPerKey != 0) {
      throw Arguments.createArityError(spec.getName());
    }
    boolean hasElements = spec.getDistribution() == Distribution.SPLIT_ARRAY;
    elements = new Reply[hasElements ? (words.length - 1) / wordsPerKey : 0];
  }

  @Override
  public boolean isWrite() {
    return spec.isWrite();
  }

  @Override
  protected void start() {
    Map<Integer, List<Integer>> keyIndexesBySlot = new LinkedHashMap<>();
    for (int keyIndex = 0; 1 + keyIndex * wordsPerKey < words.length; keyIndex++) {
      int slot = HashSlots.computeSlot(words[1 + keyIndex * wordsPerKey]);
      keyIndexesBySlot.computeIfAbsent(slot, _ -> new ArrayList<>(1)).add(keyIndex);
    }
    pendingCount = keyIndexesBySlot.size();
    keyIndexesBySlot.forEach((slot, keyIndexes) ->
        sendCommand(
            slot,
            SlotCommand.Kind.selectBatchable(isWrite()),
            selectWords(keyIndexes),
            reply -> onReply(keyIndexes, reply)));
  }

  private byte[][] selectWords(List<Integer> keyIndexes) {
    byte[][] selected = new byte[1 + keyIndexes.size() * wordsPerKey][];
    selected[0] = words[0];
    for (int index = 0; index < keyIndexes.size(); index++) {
      int sourceIndex = 1 + keyIndexes.get(index) * wordsPerKey;
      System.arraycopy(words, sourceIndex, selected, 1 + index * wordsPerKey, wordsPerKey);
    }
    return selected;
  }

  private void onReply(List<Integer> keyIndexes, Reply reply) {
    results.recordReply(reply, isWrite());
    if (reply instanceof Reply.Int(long count)) {
      sum += count;
    } else if (reply instanceof Reply.Array(List<Reply> values)) {
      for (int index = 0; index < keyIndexes.size(); index++) {
        elements[keyIndexes.get(index)] = values.get(index);
      }
    }
    if (--pendingCount == 0) {
      Reply error = results.findError();
      complete(error != null ? error : combineReplies());
    }
  }

  private Reply combineReplies() {
    return switch (spec.getDistribution()) {
      case SPLIT_ARRAY -> Reply.array(elements);
      case SPLIT_SUM -> Reply.integer(sum);
      case SPLIT_OK -> Reply.OK;
      default -> throw new IllegalStateException(spec + " cannot be split");
    };
  }
}
