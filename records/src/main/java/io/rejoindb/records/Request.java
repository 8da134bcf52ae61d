package io.rejoindb.records;

import static java.util.Objects.requireNonNull;

import io.rejoindb.records.command.Command;
import io.rejoindb.records.keyspace.ChunkedValue;
import io.rejoindb.records.keyspace.CommandException;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One command or transaction of a connection, and its result. Only the connection's thread calls
 * the public methods.
 */
public final class Request {
  /** The slot of a request that has no key. */
  public static final int NO_SLOT = -1;

  private static final int ARGUMENT_OVERHEAD_BYTES = 32;
  private static final int REQUEST_OVERHEAD_BYTES = 128;

  /** How a request ended. */
  public enum Outcome {
    /** {@link #getReply} is the answer. It may be a NOTAPPLIED or UNKNOWNOUTCOME error. */
    REPLIED,
    /** Not applied, because this replica does not serve. The request may be submitted again. */
    NOT_LEADER
  }

  private final Command command;
  private final byte[][] arguments;
  private final int slot;
  private final long sizeBytes;
  private final List<byte[]> largeValues;

  /** Written by the thread that executes the request, before it hands the request back. */
  private @Nullable Reply reply;

  private @Nullable Outcome outcome;

  private Request(
      Command command, byte[][] arguments, int slot, long sizeBytes, List<byte[]> largeValues) {
    this.command = command;
    this.arguments = arguments;
    this.slot = slot;
    this.sizeBytes = sizeBytes;
    this.largeValues = largeValues;
  }

  /**
   * Creates the request for a command.
   *
   * @param arguments the command's name and arguments, which {@link Command#validate} has accepted
   * @param slot the slot of all its keys, or {@link #NO_SLOT}
   */
  public static Request of(Command command, byte[][] arguments, int slot) {
    long sizeBytes = computeSize(arguments);
    List<byte[]> largeValues =
        ChunkedValue.isLarge(sizeBytes) ? command.listLargeValues(arguments) : List.of();
    return new Request(command, arguments, slot, sizeBytes, largeValues);
  }

  /** Creates the request for {@code WATCH key...}, which adds the keys to {@code watchSet}. */
  public static Request watch(WatchSet watchSet, byte[][] arguments, int slot) {
    Command command =
        Command.createInternal(keyspace -> {
          for (int index = 1; index < arguments.length; index++) {
            watchSet.addKey(keyspace, arguments[index]);
          }
          return Reply.OK;
        });
    return of(command, arguments, slot);
  }

  /**
   * Creates the request for {@code EXEC}. It replies an array with the reply of each of {@code
   * queued}, or the null array if a key of {@code watchSet} has changed.
   */
  public static Request exec(List<Request> queued, @Nullable WatchSet watchSet) {
    int slot = queued.isEmpty() ? NO_SLOT : queued.getFirst().slot;
    long sizeBytes = REQUEST_OVERHEAD_BYTES;
    List<byte[]> largeValues = new ArrayList<>();
    for (Request request : queued) {
      largeValues.addAll(request.largeValues);
      slot = request.slot == slot ? slot : NO_SLOT;
      sizeBytes += request.sizeBytes;
    }
    Command command =
        Command.createInternal(keyspace ->
            watchSet != null && watchSet.hasChanged(keyspace)
                ? Reply.NULL_ARRAY
                : Reply.array(queued.stream().map(each -> each.run(keyspace)).toList()));
    return new Request(command, new byte[0][], slot, sizeBytes, largeValues);
  }

  public int getSlot() {
    return slot;
  }

  /** Returns whether the request needs a log entry. That includes WATCH and EXEC. */
  public boolean isWrite() {
    return command.isWrite();
  }

  /** Returns roughly the memory that the request takes. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  public boolean isDone() {
    return outcome != null;
  }

  /** Returns the outcome of a request that is done. */
  public Outcome getOutcome() {
    return requireNonNull(outcome, "the request is not done");
  }

  /** Returns the reply of a request whose outcome is {@link Outcome#REPLIED}. */
  public Reply getReply() {
    return requireNonNull(outcome == Outcome.REPLIED ? reply : null, "the request has no reply");
  }

  byte @Nullable [] findFirstKey() {
    int index = command.getKeyPositions().first();
    return index == 0 ? null : arguments[index];
  }

  /** Returns the arguments to stage before the request is executed. */
  List<byte[]> getLargeValues() {
    return largeValues;
  }

  boolean isScan() {
    return command.isScan();
  }

  /** Computes the reply, which stays hidden until {@link #complete}. */
  void execute(KeyspaceReader keyspace) {
    keyspace.beginRequest();
    reply = run(keyspace);
  }

  void complete(Outcome result) {
    outcome = result;
  }

  void completeWithError(Reply error) {
    reply = error;
    outcome = Outcome.REPLIED;
  }

  void reset() {
    reply = null;
    outcome = null;
  }

  private Reply run(KeyspaceReader keyspace) {
    try {
      return command.execute(keyspace, arguments);
    } catch (CommandException failure) {
      return failure.toReply();
    }
  }

  private static long computeSize(byte[][] arguments) {
    long size = REQUEST_OVERHEAD_BYTES;
    for (byte[] argument : arguments) {
      size += ARGUMENT_OVERHEAD_BYTES + argument.length;
    }
    return size;
  }
}
