package io.rejoindb.records.request;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.commands.spec.CommandFlag;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.records.command.CommandTable;
import io.rejoindb.records.command.FeedCommand;
import io.rejoindb.records.feed.FeedRequest;
import io.rejoindb.records.handler.Command;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.MemoryShortageException;
import io.rejoindb.records.keyspace.ReplyResources;
import io.rejoindb.records.keyspace.UncertainTimeException;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.LargeValue;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RequestDecoder;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.SnapshotPin;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One command or transaction of a connection, and its result. Only the connection's thread calls
 * the public methods.
 */
public final class Request {
  /** The slot of a request that has no key. */
  public static final int NO_SLOT = CommandSpec.NO_SLOT;

  private static final int REQUEST_OVERHEAD_BYTES = 128;

  /** How a request ended. */
  public enum Outcome {
    /** {@link #getReply} is the answer. It may be a NOTAPPLIED or UNKNOWNOUTCOME error. */
    REPLIED,
    /** Not applied, because this replica does not serve. The request may be submitted again. */
    NOT_LEADER,
    /**
     * Not applied, because its reply lacked memory, its slot was not served, or an earlier request
     * was given back. See {@link #reserveReplyMemory}.
     */
    DEFERRED
  }

  private final int slot;
  private final long sizeBytes;
  private final boolean isWrite;

  // Dropped on release, because a batch refers to its requests until all of them are done.
  private RequestBody body;

  private boolean isLoopTask;
  private @Nullable FeedRequest feedRequest;
  private boolean hasDryRun = true;

  /**
   * Differs from {@link #slot} in a transaction that also has a command without a key, and after
   * {@link #requireSlot}.
   */
  private int keySlot;

  private boolean countsKeysBesideOneSlot;

  /** Whether this is a transaction that only lists or flushes the slots other than its own. */
  private boolean readsOnlyValuesOfKeySlot;

  private @Nullable RequestSequence sequence;
  private @Nullable PipelineRedirections redirections;
  private long number;

  // Written by the thread that executes the request, before it hands the request back.
  private @Nullable Reply reply;
  private @Nullable ReplyResources resources;
  private long missingReplyBytes;
  private boolean wasSlotUnavailable;

  private @Nullable Outcome outcome;
  private boolean isInFlight;

  /** Is set if the request was released while in flight, and is then released on completion. */
  private volatile @Nullable Reservation abandonedReservation;

  private Request(RequestBody body, int slot, long sizeBytes) {
    this.body = body;
    this.slot = slot;
    keySlot = slot;
    this.sizeBytes = sizeBytes;
    isWrite = body.command().getSpec().isWrite();
  }

  /**
   * Creates the request for a command.
   *
   * @param arguments the command's name and arguments, which {@link CommandSpec#validate} has
   *     accepted
   * @param slot the slot of all its keys, or {@link #NO_SLOT}
   */
  public static Request of(CommandSpec spec, byte[][] arguments, int slot) {
    return of(CommandTable.get(spec), arguments, slot);
  }

  static Request of(Command command, byte[][] arguments, int slot) {
    long sizeBytes = computeSize(arguments);
    List<LargeValue> largeValues =
        ChunkedValue.isLarge(sizeBytes)
            ? command.listLargeValues(arguments).stream()
                .map(value -> new LargeValue(slot, value))
                .toList()
            : List.of();
    RequestBody body = new RequestBody(command, arguments, largeValues, List.of(), null);
    boolean spansGroup = command.getSpec().hasFlag(CommandFlag.SPANS_GROUP);
    return new Request(body, spansGroup ? NO_SLOT : slot, sizeBytes).requireSlot(slot);
  }

  /** Creates the request for {@code WATCH key...}, which adds the keys to {@code watchSet}. */
  public static Request watch(WatchSet watchSet, byte[][] arguments, int slot) {
    long watchIndex = watchSet.addPendingWatch();
    Command command =
        Command.createInternal(keyspace -> {
          for (int index = 1; index < arguments.length; index++) {
            watchSet.addKey(keyspace, arguments[index]);
          }
          if (!keyspace.isDryRun()) {
            watchSet.markExecuted(watchIndex);
          }
          return Reply.OK;
        });
    return of(command, arguments, slot);
  }

  /** Creates the request for {@code RJ.CHANGES}, which is neither forwarded nor mirrored. */
  public static Request ofFeed(FeedRequest feedRequest, byte[][] arguments, int slot) {
    RequestBody body =
        new RequestBody(FeedCommand.COMMAND, RequestBody.NO_ARGUMENTS, List.of(), List.of(), null);
    Request request = new Request(body, slot, computeSize(arguments));
    request.feedRequest = feedRequest;
    return request;
  }

  /** Creates the request for {@code EXEC}; see {@link RequestBody#createTransaction}. */
  public static Request exec(List<Request> queued, @Nullable WatchSet watchSet) {
    int slot = queued.isEmpty() ? NO_SLOT : queued.getFirst().slot;
    long sizeBytes = REQUEST_OVERHEAD_BYTES;
    for (Request request : queued) {
      slot = request.slot == slot ? slot : NO_SLOT;
      sizeBytes += request.sizeBytes;
    }
    List<RequestBody> bodies = queued.stream().map(request -> request.body).toList();
    Request transaction =
        new Request(RequestBody.createTransaction(bodies, watchSet), slot, sizeBytes);
    queued.forEach(each -> transaction.keySlot = Math.max(transaction.keySlot, each.slot));
    transaction.countsKeysBesideOneSlot =
        slot == NO_SLOT
            && transaction.keySlot != NO_SLOT
            && queued.stream()
                .allMatch(each -> each.slot == transaction.keySlot || each.body.isKeyCount());
    transaction.readsOnlyValuesOfKeySlot =
        slot == NO_SLOT
            && queued.stream()
                .allMatch(each ->
                    each.slot == NO_SLOT
                        ? each.body.isListing() || each.body.isFlush()
                        : each.slot == transaction.keySlot);
    return transaction;
  }

  /** Has this request redirected unless the group owns {@code requiredSlot}, and returns it. */
  public Request requireSlot(int requiredSlot) {
    keySlot = requiredSlot;
    return this;
  }

  /** Keeps this request from moving to a fork, and returns it. */
  Request confineToLoop(boolean allowsDryRun) {
    isLoopTask = true;
    hasDryRun = allowsDryRun;
    return this;
  }

  public int getSlot() {
    return slot;
  }

  /** Returns whether the request needs a log entry. That includes WATCH and EXEC. */
  public boolean isWrite() {
    return isWrite;
  }

  /** Returns roughly the memory that the request takes. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** See {@link RequestBody#listCommands}. */
  public List<byte[][]> listCommands() {
    return body.listCommands();
  }

  /** See {@link RequestBody#listArguments}. */
  public List<byte[][]> listArguments() {
    return body.listArguments();
  }

  public @Nullable FeedRequest findFeedRequest() {
    return feedRequest;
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

  /** Returns whether the reply must be encoded through {@link RequestService#encodeSlice}. */
  public boolean hasStreamedReply() {
    return isDone() && findPin() != null;
  }

  /**
   * Refuses a write that is not in flight if it is behind a refusal, and returns whether it did.
   */
  public boolean refuseIfBehindRefusal() {
    Reply error = findEarlierRefusal();
    if (error != null) {
      completeWithError(requireNonNullElse(findEarlierRedirection(), error));
    }
    return error != null;
  }

  /** Returns the reply for a write that may be in one pipeline with a redirected one, or null. */
  public @Nullable Reply findEarlierRedirection() {
    return isWrite && sequence != null
        ? sequence.findRedirection(requireNonNull(redirections), number, keySlot)
        : null;
  }

  /** Keeps this process from executing the later writes of the request's pipeline. */
  public void markRedirected(IntFunction<Reply> replyForSlot) {
    if (isWrite && sequence != null) {
      sequence.markRedirected(requireNonNull(redirections), NO_SLOT, replyForSlot);
    }
  }

  /** Opens a refusal at this read, so that the later writes of its pipeline are redirected too. */
  public void markReadRedirected(IntFunction<Reply> replyForSlot) {
    if (sequence != null) {
      sequence.markRedirected(requireNonNull(redirections), NO_SLOT, replyForSlot);
      sequence.markRefused(number, replyForSlot.apply(slot));
    }
  }

  /** Like {@link #markRedirected}, for the writes to the request's slot alone. */
  public void markSlotRedirected(IntFunction<Reply> replyForSlot) {
    if (isWrite && sequence != null) {
      sequence.markRedirected(requireNonNull(redirections), keySlot, replyForSlot);
    }
  }

  /**
   * Returns whether the request must not be submitted before {@link #reserveReplyMemory} succeeds.
   */
  public boolean needsReplyMemory() {
    return missingReplyBytes > 0;
  }

  /** Calls {@link Reservation#resizeOrWait} for the reply, which must be its connection's next. */
  public boolean reserveReplyMemory(Runnable onAvailable) {
    boolean isReserved = requireNonNull(resources).reserveForRetry(missingReplyBytes, onAvailable);
    missingReplyBytes = isReserved ? 0 : missingReplyBytes;
    return isReserved;
  }

  /** Returns whether the budget has refused {@link #reserveReplyMemory}. */
  public boolean isWaitingForReplyMemory() {
    return requireNonNull(resources).getReservation().isWaiting();
  }

  /** Refuses a deferred request, and removes it from the waiters of the budget. */
  public void endWaitForReplyMemory() {
    discardReply();
    completeWithError(OverloadErrors.NO_REPLY_MEMORY);
  }

  /**
   * Frees the reply, the arguments and their {@code reservation}, once no other thread uses them.
   */
  public void release(Reservation reservation) {
    if (isInFlight) {
      abandonedReservation = reservation;
      return;
    }
    discardReply();
    body = RequestBody.EMPTY;
    reservation.release();
  }

  void attach(
      RequestSequence owner,
      long sequenceNumber,
      PipelineRedirections pipelineRedirections,
      ReplyResources replyResources) {
    sequence = owner;
    redirections = pipelineRedirections;
    number = sequenceNumber;
    resources = replyResources;
  }

  public @Nullable SnapshotPin findPin() {
    return resources == null ? null : resources.findPin();
  }

  /**
   * Returns an action that reads what the request would. It is valid even after {@link #release}.
   */
  public Consumer<KeyspaceWriter> createDryRun() {
    RequestBody dryBody = hasDryRun ? body : RequestBody.EMPTY;
    return keyspace -> {
      keyspace.beginRequest(null);
      // The rows of a slot that is being imported or dropped are inconsistent.
      if (isServedUnder(keyspace.getOwnership())) {
        dryBody.execute(keyspace);
      }
    };
  }

  /** Returns the row of the first key, or null if the command has no key of its own. */
  public @Nullable RowKey findFirstRecordKey() {
    byte[] key = body.findFirstKey();
    return key == null ? null : RowKeys.forRecord(keySlot, key);
  }

  /** Returns the slots whose records the request may read or change. */
  public BitSet listSlots() {
    BitSet slots = body.watchSet() == null ? new BitSet() : body.watchSet().listSlots();
    if (slot == NO_SLOT && !countsKeysBesideOneSlot) {
      slots.set(0, HashSlots.SLOT_COUNT);
    } else {
      slots.set(keySlot);
    }
    return slots;
  }

  /** Returns those of {@link #listSlots} whose values the request may read or overwrite. */
  public BitSet listValueSlots() {
    if (!readsOnlyValuesOfKeySlot) {
      return listSlots();
    }
    BitSet slots = body.watchSet() == null ? new BitSet() : body.watchSet().listSlots();
    if (keySlot != NO_SLOT) {
      slots.set(keySlot);
    }
    return slots;
  }

  /** Returns whether the reply depends on the keys outside {@link #listValueSlots}. */
  public boolean listsOtherKeys() {
    return readsOnlyValuesOfKeySlot
        && !countsKeysBesideOneSlot
        && body.queuedBodies().stream().anyMatch(RequestBody::isListing);
  }

  /**
   * Returns whether this is a transaction on one slot that also has {@code DBSIZE}. No other
   * command depends on that reply, so {@link #addToKeyCounts} can correct it for changes to other
   * slots.
   */
  public boolean countsKeysBesideOneSlot() {
    return countsKeysBesideOneSlot;
  }

  /** Adds {@code keyCount} to each reply to {@code DBSIZE} of the last {@link #execute}. */
  public void addToKeyCounts(long keyCount) {
    if (countsKeysBesideOneSlot && keyCount != 0 && reply != null) {
      reply = body.addToKeyCounts(reply, keyCount);
    }
  }

  /** Returns whether this is an {@code EXEC} whose {@code WATCH} this process has executed. */
  private boolean hasLocalWatch() {
    return body.watchSet() != null && body.watchSet().isStarted();
  }

  /** Returns the arguments to stage before the request is executed. */
  public List<LargeValue> getLargeValues() {
    return body.largeValues();
  }

  /** Returns whether the connection has closed during the flight. Any thread may call it. */
  public boolean isAbandoned() {
    return abandonedReservation != null;
  }

  /** Returns whether this is an {@code EXEC} behind a {@code WATCH}, executed or not. */
  public boolean isWatchedTransaction() {
    return body.watchSet() != null;
  }

  public int getKeySlot() {
    return keySlot;
  }

  /** Returns the slot of a read, or {@link #NO_SLOT} if it can observe the writes of every slot. */
  public int getReadSlot() {
    return feedRequest == null ? slot : NO_SLOT;
  }

  /** Returns whether the request may be executed in a state with {@code ownership}. */
  public boolean isServedUnder(SlotOwnership ownership) {
    if (sequence != null && ownership.needsConfirmation()) {
      return false;
    }
    return slot != NO_SLOT
        ? ownership.servesSlot(slot)
        : isLoopTask
            || (!ownership.hasFrozenSlots() && (keySlot == NO_SLOT || ownership.ownsSlot(keySlot)));
  }

  /** Returns whether the last {@link #execute} deferred the request because of its slot. */
  public boolean wasSlotUnavailable() {
    return wasSlotUnavailable;
  }

  public boolean isLoopTask() {
    return isLoopTask;
  }

  /**
   * Computes the reply, which stays hidden until {@link #complete}, or else defers the request. A
   * request that throws or is deferred may be executed again.
   */
  public void execute(KeyspaceReader keyspace) {
    try {
      computeReply(keyspace);
    } catch (UncertainTimeException refusal) {
      discardEffects(keyspace);
      refuseExecution(refusal.toReply());
    }
  }

  private static void discardEffects(KeyspaceReader keyspace) {
    if (keyspace instanceof KeyspaceWriter writer) {
      writer.rollBackRequest();
    }
  }

  private void computeReply(KeyspaceReader keyspace) {
    reply = findEarlierRefusal();
    keyspace.beginRequest(resources);
    wasSlotUnavailable = reply == null && !isServedUnder(keyspace.getOwnership());
    if (wasSlotUnavailable) {
      discardReply();
      if (sequence != null) {
        sequence.markDeferred(number);
      }
    } else if (sequence == null || resources == null) {
      reply = body.execute(keyspace);
    } else if (reply != null) {
      resources.release();
    } else if (sequence.isBehindDeferral(number) || (!isWrite && abandonedReservation != null)) {
      discardReply();
    } else {
      executeWithinBudget(keyspace, resources);
    }
  }

  private void executeWithinBudget(KeyspaceReader keyspace, ReplyResources replyResources) {
    replyResources.reset();
    try {
      reply = body.execute(keyspace);
      replyResources.finishReply(reply);
      if (RequestSequence.isNotApplied(reply)) {
        markRefused(reply);
      }
    } catch (MemoryShortageException shortage) {
      discardEffects(keyspace);
      defer(shortage);
    }
  }

  public void defer(MemoryShortageException shortage) {
    discardReply();
    missingReplyBytes = shortage.getRetryBytes();
    requireNonNull(sequence).markDeferred(number);
  }

  public ReplyResources getReplyResources() {
    return requireNonNull(resources);
  }

  /** Takes the place of {@link #execute}, or throws a {@link MemoryShortageException}. */
  public void setComputedReply(Reply computedReply) {
    getReplyResources().finishReply(computedReply);
    reply = computedReply;
  }

  /** Tells {@code listener} of the last {@link #execute}, if that has run a client's write. */
  public void reportExecution(ExecutionListener listener, boolean isSnapshotRead) {
    byte[][] firstCommand = body.getFirstCommand();
    if (isWrite
        && firstCommand.length > 0
        && reply != null
        && !RequestSequence.isNotApplied(reply)) {
      listener.onWriteExecuted(firstCommand, reply, isSnapshotRead);
    }
  }

  /** Takes the place of {@link #execute}, with {@code error} as the reply. */
  public void refuseExecution(Reply error) {
    markRefused(error);
    discardReply();
    reply = replaceWatchedRedirection(error);
  }

  /** A client would repeat a redirected transaction at a member where it watches nothing. */
  public Reply replaceWatchedRedirection(Reply error) {
    return hasLocalWatch() && RequestSequence.isRedirection(error) ? Reply.NULL_ARRAY : error;
  }

  /** Returns whether the last {@link #execute} answered {@code NOTAPPLIED}. */
  public boolean isRefused() {
    return reply != null && RequestSequence.isNotApplied(reply);
  }

  /** Returns whether the last {@link #execute} computed no reply. */
  public boolean isDeferred() {
    return reply == null;
  }

  /**
   * Stops the later writes of the connection. The thread that refuses a request calls it at once.
   */
  public void markRefused(Reply error) {
    if (isWrite && sequence != null) {
      sequence.markRefused(number, error);
    }
  }

  /** Ends the request's flight. A deferred request turns {@code REPLIED} into {@code DEFERRED}. */
  public void complete(Outcome result) {
    outcome = result == Outcome.REPLIED && isDeferred() ? Outcome.DEFERRED : result;
    isInFlight = false;
    if (result == Outcome.NOT_LEADER && sequence != null) {
      // A later read that is already confirmed would see an earlier state than this request's
      // retry.
      sequence.markDeferred(number);
    }
    Reservation reservation = abandonedReservation;
    if (reservation != null) {
      release(reservation);
    } else if (outcome != Outcome.REPLIED) {
      discardReply();
    } else if (resources != null) {
      resources.endRetry();
    }
  }

  /**
   * Answers with {@code error}, which for a write also stops the later writes of its connection.
   */
  public void completeWithError(Reply error) {
    refuseExecution(error);
    complete(Outcome.REPLIED);
  }

  /** Reserves {@code byteCount} for a reply that another process computes. */
  public boolean tryReserveReply(long byteCount) {
    return requireNonNull(resources).getReservation().tryResize(byteCount);
  }

  /** Ends the request's flight with the reply of another process. */
  public void completeWithReply(Reply remoteReply) {
    reply = remoteReply;
    requireNonNull(resources)
        .getReservation()
        .forceResize(ReplySizes.estimateHeapBytes(remoteReply));
    complete(Outcome.REPLIED);
  }

  /** Starts the request's flight. */
  public void reset() {
    reply = null;
    outcome = null;
    isInFlight = true;
  }

  public @Nullable Reply findEarlierRefusal() {
    return isWrite && sequence != null ? sequence.findRefusal(number) : null;
  }

  private void discardReply() {
    reply = null;
    if (resources != null) {
      resources.release();
    }
  }

  /** Returns roughly the memory that a request with {@code arguments} takes. */
  public static long computeSize(byte[][] arguments) {
    long size = REQUEST_OVERHEAD_BYTES;
    for (byte[] argument : arguments) {
      size += RequestDecoder.ARGUMENT_OVERHEAD_BYTES + argument.length;
    }
    return size;
  }
}
