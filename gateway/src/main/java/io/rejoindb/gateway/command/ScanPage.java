package io.rejoindb.gateway.command;

import static io.rejoindb.gateway.ordering.ReplicaCommands.encodeWord;

import io.rejoindb.client.SlotKeys;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;

/**
 * The reply of {@code SCAN}. A cursor has a slot in its upper bits, so it stays valid on any
 * gateway and whichever group owns the slot.
 */
record ScanPage(long cursor, List<Reply> keys) {
  private static final byte[] SCAN = encodeWord("RJ.SCAN");
  private static final int SLOT_SHIFT = 39;

  /** Returns {@link HashSlots#SLOT_COUNT} for a cursor beyond the last slot. */
  static int computeSlot(long cursor) {
    return (int) Math.min(cursor >>> SLOT_SHIFT, HashSlots.SLOT_COUNT);
  }

  static long computeFirstCursor(int slot) {
    return (long) slot << SLOT_SHIFT;
  }

  /** Returns the words that read the page at {@code cursor} from the owner of its slot. */
  static byte[][] encodeRequest(long cursor, List<byte[]> options) {
    List<byte[]> words = new ArrayList<>();
    words.add(SCAN);
    words.add(SlotKeys.getKey(computeSlot(cursor)));
    words.add(encodeWord(Long.toString(cursor)));
    words.addAll(options);
    return words.toArray(byte[][]::new);
  }

  static ScanPage parseReply(Reply reply) {
    List<Reply> fields = ((Reply.Array) reply).elements();
    return new ScanPage(
        Long.parseLong(((Reply.Bulk) fields.get(0)).toText()),
        ((Reply.Array) fields.get(1)).elements());
  }

  /** Returns this page as the last one if its cursor has left {@code slot}. */
  ScanPage endAfterSlot(int slot) {
    return computeSlot(cursor) == slot ? this : new ScanPage(0, keys);
  }

  Reply toReply() {
    return Reply.array(Reply.bulk(Long.toString(cursor)), Reply.array(keys));
  }
}
