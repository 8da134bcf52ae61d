package io.rejoindb.gateway.command;

import static io.rejoindb.gateway.ordering.ReplicaCommands.encodeWord;

import io.rejoindb.commands.namespace.Namespace;
import io.rejoindb.gateway.ordering.ClientRequest;
import io.rejoindb.gateway.ordering.SlotCommand;
import io.rejoindb.resp.Reply;
import java.util.List;

/** Visits the keys of a namespace page by page, so that its size does not bound the request. */
abstract class NamespaceScan extends ClientRequest {
  private static final byte[] PAGE_SIZE = encodeWord("1000");

  final Namespace namespace;
  final PartialResults outcome = new PartialResults();
  private final byte[] pattern;
  private long cursor;

  NamespaceScan(Namespace namespace, byte[] pattern) {
    super(EXCLUSIVE);
    this.namespace = namespace;
    this.pattern = pattern;
    cursor = ScanPage.computeFirstCursor(namespace.getSlot());
  }

  /** Takes stored keys in ascending order. It must call {@link #continueScan} or complete. */
  abstract void onPage(List<Reply> keys);

  /** Returns the reply after the last page. */
  abstract Reply createReply();

  @Override
  protected final void start() {
    List<byte[]> options = List.of(encodeWord("MATCH"), pattern, encodeWord("COUNT"), PAGE_SIZE);
    sendCommand(
        namespace.getSlot(),
        SlotCommand.Kind.UNBATCHED_READ,
        ScanPage.encodeRequest(cursor, options),
        this::onReply);
  }

  private void onReply(Reply reply) {
    if (outcome.recordReply(reply, /* isWrite= */ false)) {
      ScanPage page = ScanPage.parseReply(reply).endAfterSlot(namespace.getSlot());
      cursor = page.cursor();
      onPage(page.keys());
    } else {
      continueScan();
    }
  }

  final void continueScan() {
    releaseReplies();
    Reply error = outcome.findError();
    if (error != null) {
      complete(error);
    } else if (cursor == 0) {
      complete(createReply());
    } else {
      start();
    }
  }
}
