package io.rejoindb.records.request;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rejoindb.records.handler.Command;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.util.function.Consumer;

/** The requests that the leader queues for its own write executor. */
public final class InternalRequests {
  private static final Command LOOKUP = Command.createExpiryCheck();
  private static final byte[] LOOKUP_NAME = LOOKUP.getSpec().getName().getBytes(US_ASCII);

  private InternalRequests() {}

  /**
   * Creates a request that runs {@code task} on the executor's loop, and again after a cache miss.
   */
  public static Request createLoopTask(Runnable task) {
    return createTask(_ -> task.run()).confineToLoop(false);
  }

  /**
   * Like {@link #createLoopTask}, for a {@code task} that may also run in a dry run, on a worker.
   */
  public static Request createPrefetchedTask(Consumer<KeyspaceWriter> task) {
    return createTask(task).confineToLoop(true);
  }

  /**
   * Creates a request that looks {@code key} up, which deletes its record if that has expired. It
   * has a first key, so that one fetch finds the records of many.
   */
  public static Request createLookup(byte[] key) {
    return Request.of(LOOKUP, new byte[][] {LOOKUP_NAME, key}, HashSlots.computeSlot(key));
  }

  private static Request createTask(Consumer<KeyspaceWriter> task) {
    Command command =
        Command.createInternal(keyspace -> {
          task.accept(keyspace);
          return Reply.OK;
        });
    return Request.of(command, RequestBody.NO_ARGUMENTS, Request.NO_SLOT);
  }
}
