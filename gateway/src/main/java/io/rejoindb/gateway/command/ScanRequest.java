package io.rejoindb.gateway.command;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.Numbers;
import io.rejoindb.gateway.ordering.ClientRequest;
import io.rejoindb.gateway.ordering.SlotCommand;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.PackedReplies;
import io.rejoindb.resp.Reply;
import java.util.List;

/** One page of a {@code SCAN} of the whole cluster, in the order of the slots. */
final class ScanRequest extends ClientRequest {
  private static final int DEFAULT_COUNT = 10;
  private static final int MAX_CALL_COUNT = 64;

  private final List<byte[]> options;
  private List<Reply> keys = List.of();
  private long requestedCount = DEFAULT_COUNT;
  private long cursor;
  private int callCount;

  ScanRequest(Arguments arguments) {
    super(EXCLUSIVE);
    cursor = parseCursor(arguments);
    options = arguments.getWordsFrom(2);
    // The replica reports malformed options.
    for (int index = 2; index + 1 < arguments.getCount(); index += 2) {
      Long count = Numbers.parseLong(arguments.getBytes(index + 1));
      if (count != null && arguments.getKeyword(index).equals("COUNT")) {
        requestedCount = count;
      }
    }
  }

  static long parseCursor(Arguments arguments) {
    try {
      return Long.parseUnsignedLong(arguments.getText(1));
    } catch (NumberFormatException _) {
      throw new CommandException("ERR invalid cursor");
    }
  }

  @Override
  public boolean isWrite() {
    return false;
  }

  @Override
  protected void start() {
    int slot = ScanPage.computeSlot(cursor);
    if (slot == HashSlots.SLOT_COUNT) {
      complete(new ScanPage(0, keys).toReply());
    } else {
      byte[][] words = ScanPage.encodeRequest(cursor, options);
      sendCommand(slot, SlotCommand.Kind.UNBATCHED_READ, words, reply -> onReply(slot, reply));
    }
  }

  /**
   * A page that ended at another group's slot goes on there, so a small keyspace takes one call.
   */
  private void onReply(int slot, Reply reply) {
    if (reply instanceof Reply.SimpleError) {
      complete(reply);
      return;
    }
    ScanPage page = ScanPage.parseReply(reply);
    keys = PackedReplies.concatenate(List.of(keys, page.keys()));
    cursor = page.cursor();
    if (cursor != 0
        && keys.size() < requestedCount
        && ++callCount < MAX_CALL_COUNT
        && findGroupHint(ScanPage.computeSlot(cursor)) != findGroupHint(slot)) {
      start();
    } else {
      complete(new ScanPage(cursor, keys).toReply());
    }
  }
}
