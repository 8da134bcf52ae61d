package io.rejoindb.records.request;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.resp.Reply;
import java.util.function.Supplier;

/**
 * Learns the order in which writes take effect, so that a host can check replies against a model.
 * It is called on the write executor's loop.
 */
public interface ExecutionListener {
  /**
   * An entry begins. It is the next to be proposed, unless another begins first.
   *
   * @param ownership returns the ownership after all that has been executed when it is called
   */
  default void onEntryStarted(long loggedClockMillis, Supplier<SlotOwnership> ownership) {}

  /**
   * A client's write has {@code reply}, and takes effect if the open entry commits.
   *
   * @param firstCommand its arguments; for a transaction, those of its first command
   * @param isSnapshotRead whether it has changed nothing, and has seen the state of an earlier
   *     entry
   */
  default void onWriteExecuted(byte[][] firstCommand, Reply reply, boolean isSnapshotRead) {}
}
