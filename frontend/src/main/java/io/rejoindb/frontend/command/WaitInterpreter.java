package io.rejoindb.frontend.command;

import io.rejoindb.commands.spec.BlockingCall;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.backend.Waiter;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.connection.session.PushMessage;
import io.rejoindb.frontend.pipeline.RecordExchange;
import io.rejoindb.records.execution.session.WaitQueues;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.Reply;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Registers waiters for one connection: that of its own blocked command, and those of a router. */
final class WaitInterpreter {
  private static final int MAX_ID_BYTES = 64;

  private final Connection connection;
  private final WaitQueues queues;

  WaitInterpreter(Connection connection, WaitQueues queues) {
    this.connection = connection;
    this.queues = queues;
  }

  /** Returns the first exchange of a blocking command. */
  Exchange startBlocking(CommandSpec spec, byte[][] words, RecordExchange attempt) {
    return connection.startBlocking(
        spec, words, attempt, onWake -> new LocalWaiter(attempt.getRequest().getSlot(), onWake));
  }

  /**
   * Executes {@code RJ.WAIT}, or throws a {@link CommandException}. A null {@code call} removes the
   * waiter.
   */
  Exchange interpretWait(
      byte[][] words, int slot, @Nullable BlockingCall call, boolean acceptsKeyIndexes) {
    if (words[2].length > MAX_ID_BYTES) {
      throw new CommandException("ERR the id of a waiter exceeds " + MAX_ID_BYTES + " bytes");
    }
    ByteBuffer id = ByteBuffer.wrap(words[2]);
    if (call == null) {
      queues.removeWaiter(id);
      return new RecordExchange(Request.ofWait(words[1], slot, null, new BitSet()));
    }
    PushMessage message =
        PushMessage.ofRouterMessage(Reply.bulk(BlockingCall.WAKE_MESSAGE), Reply.bulk(words[2]));
    return registerWaiter(id, slot, call, acceptsKeyIndexes, () -> connection.push(message));
  }

  private Exchange registerWaiter(
      Object id,
      int slot,
      BlockingCall call,
      boolean acceptsKeyIndexes,
      WaitQueues.Listener listener) {
    BitSet eligibleKeys =
        queues.registerWaiter(id, call, listener, connection.getLoop().getNanos());
    List<byte[]> keys = call.listAwaitedKeys();
    Request check = Request.ofWait(keys.getFirst(), slot, call, eligibleKeys);
    return acceptsKeyIndexes && eligibleKeys.cardinality() < keys.size()
        ? new RecordExchange(check, (reply, _) -> addKeyIndexes(reply, eligibleKeys))
        : new RecordExchange(check);
  }

  /** The other keys may get an element for an earlier waiter before the attempt runs. */
  private static Reply addKeyIndexes(Reply reply, BitSet eligibleKeys) {
    return reply.equals(Reply.array(BlockingCall.READY))
        ? Reply.array(Reply.array(eligibleKeys.stream().<Reply>mapToObj(Reply::integer).toList()))
        : reply;
  }

  private final class LocalWaiter implements Waiter {
    private final int slot;
    private final Runnable onWake;
    private boolean isRegistered;

    LocalWaiter(int slot, Runnable onWake) {
      this.slot = slot;
      this.onWake = onWake;
    }

    @Override
    public Exchange createCheck(BlockingCall call) {
      isRegistered = true;
      return registerWaiter(
          this,
          slot,
          call,
          /* acceptsKeyIndexes= */ true,
          () -> {
            onWake.run();
            return true;
          });
    }

    @Override
    public void close() {
      if (isRegistered) {
        queues.removeWaiter(this);
      }
    }
  }
}
