package io.rejoindb.records.request;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.commands.spec.BlockingCall;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.syntax.CommandSizes;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.records.command.CommandTable;
import io.rejoindb.records.command.FeedCommand;
import io.rejoindb.records.command.WaitCommand;
import io.rejoindb.records.execution.RequestService;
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
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.SnapshotPin;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The execution state and the result of one command or transaction, whose immutable parts are its
 * {@link RequestBody} and its {@link SlotScope}.
 *
 * <p>A request belongs to its connection's thread, except during a <em>flight</em>, from {@link
 * #startFlight} to {@link #complete}, in which one other thread at a time may execute it.
 */
public final class Request {
  /** The slot of a request that has no key. */
  public static final int NO_SLOT = CommandSpec.NO_SLOT;

  private static final Reply WITHDRAWN_ERROR =
      Reply.error("NOTAPPLIED the request is behind a slow one; send it on another connection");

  /** How a request ended. */
  public enum Outcome {
    /** {@link #getReply} is the answer. It may be a NOTAPPLIED or UNKNOWNOUTCOME error. */
    REPLIED,
    /** Not applied, because this replica does not serve. The request may be submitted again. */
    NOT_LEADER,
    /**
     * Not applied, because its reply lacked memory, its slot was not served, or an earlier request
     * was given back. See {@link #needsReplyMemory}.
     */
    DEFERRED
  }

  private final long sizeBytes;
  private final boolean isWrite;
  private SlotScope scope;

  // Dropped on release, because a batch refers to its requests until all of them are done.
  private RequestBody body;

  private boolean isLoopTask;
  private @Nullable FeedRequest feedRequest;
  private boolean hasDryRun = true;

  private PipelinePosition position = PipelinePosition.NONE;

  /** Null for a request without a connection, whose reply counts against no budget. */
  private @Nullable ReplyMemory memory;

  // Written by the thread that executes the request, before it hands the request back.
  private @Nullable Reply reply;
  private @Nullable Reply tokenError;
  private boolean wasSlotUnavailable;
  private boolean hasStarted;
  private boolean isSpaceShort;

  private @Nullable Outcome outcome;
  private boolean isInFlight;

  /** Is set if the request was released while in flight, and is then released on completion. */
  private volatile @Nullable Reservation abandonedReservation;

  private Request(RequestBody body, SlotScope scope, long sizeBytes) {
    this.body = body;
    this.scope = scope;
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
    long sizeBytes = CommandSizes.estimateHeapBytes(arguments);
    List<LargeValue> largeValues =
        ChunkedValue.isLarge(sizeBytes)
            ? command.listLargeValues(arguments).stream()
                .map(value -> new LargeValue(slot, value))
                .toList()
            : List.of();
    RequestBody body = new RequestBody(command, arguments, largeValues, List.of(), null);
    return new Request(body, SlotScope.ofCommand(command.getSpec(), slot), sizeBytes);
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

  /** Creates the request for {@code RJ.CHANGES}, which is not forwarded. */
  public static Request ofFeed(FeedRequest feedRequest, byte[][] arguments, int slot) {
    RequestBody body =
        new RequestBody(FeedCommand.COMMAND, RequestBody.NO_ARGUMENTS, List.of(), List.of(), null);
    Request request =
        new Request(
            body,
            SlotScope.ofCommand(FeedCommand.COMMAND.getSpec(), slot),
            CommandSizes.estimateHeapBytes(arguments));
    request.feedRequest = feedRequest;
    return request;
  }

  /** Creates the read within {@code RJ.WAIT}; see {@link WaitCommand#create}. */
  public static Request ofWait(
      byte[] key, int slot, @Nullable BlockingCall call, BitSet eligibleKeys) {
    return of(
        WaitCommand.create(call, eligibleKeys),
        new byte[][] {CommandSpecs.WAIT.getName().getBytes(US_ASCII), key},
        slot);
  }

  /** Creates the request for {@code EXEC}; see {@link RequestBody#createTransaction}. */
  public static Request exec(List<Request> queued, @Nullable WatchSet watchSet) {
    long sizeBytes =
        CommandSizes.COMMAND_OVERHEAD_BYTES
            + queued.stream().mapToLong(Request::getSizeBytes).sum();
    List<RequestBody> bodies = queued.stream().map(Request::getBody).toList();
    return new Request(
        RequestBody.createTransaction(bodies, watchSet),
        SlotScope.ofTransaction(queued),
        sizeBytes);
  }

  /** Has this request redirected unless the group owns {@code requiredSlot}, and returns it. */
  public Request requireSlot(int requiredSlot) {
    if (requiredSlot != scope.keySlot()) {
      scope = new SlotScope(requiredSlot, scope.otherSlots());
    }
    return this;
  }

  /** Keeps this request from moving to a fork, and returns it. */
  Request confineToLoop(boolean allowsDryRun) {
    isLoopTask = true;
    hasDryRun = allowsDryRun;
    return this;
  }

  public SlotScope getScope() {
    return scope;
  }

  RequestBody getBody() {
    return body;
  }

  public PipelinePosition getPosition() {
    return position;
  }

  /** Returns the memory of the reply. The request must have a connection. */
  public ReplyMemory getReplyMemory() {
    return requireNonNull(memory, "the request has no connection");
  }

  /** Returns the only slot that the request uses, or {@link #NO_SLOT}. */
  public int getSlot() {
    return scope.getOnlySlot();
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
    Reply error = position.findEarlierRefusal();
    if (error != null) {
      completeWithError(requireNonNullElse(position.findEarlierRedirection(getKeySlot()), error));
    }
    return error != null;
  }

  /**
   * Returns whether the request must not be submitted before {@link
   * ReplyMemory#tryReserveMissingBytes} succeeds.
   */
  public boolean needsReplyMemory() {
    return memory != null && memory.isMissing();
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

  void attach(PipelinePosition pipelinePosition, ReplyMemory replyMemory) {
    checkInvariant(
        memory == null && outcome == null,
        "a request joins one connection, before its execution",
        outcome);
    position = pipelinePosition;
    memory = replyMemory;
  }

  public @Nullable SnapshotPin findPin() {
    return memory == null ? null : memory.getResources().findPin();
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
    return key == null ? null : RowKeys.forRecord(scope.keySlot(), key);
  }

  /** Returns the slots whose records the request may read or change. */
  public BitSet listSlots() {
    return scope.addSlots(body.listWatchedSlots());
  }

  /** Returns those of {@link #listSlots} whose values the request may read or overwrite. */
  public BitSet listValueSlots() {
    return scope.addValueSlots(body.listWatchedSlots());
  }

  /** Adds {@code keyCount} to each reply to {@code DBSIZE} of the last {@link #execute}. */
  public void addToKeyCounts(long keyCount) {
    if (scope.otherSlots() == SlotScope.Access.COUNTS_KEYS && keyCount != 0 && reply != null) {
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
    return scope.keySlot();
  }

  /** Returns the slot of a read, or {@link #NO_SLOT} if it can observe the writes of every slot. */
  public int getReadSlot() {
    return feedRequest == null ? getSlot() : NO_SLOT;
  }

  /** Returns whether the request may be executed in a state with {@code ownership}. */
  public boolean isServedUnder(SlotOwnership ownership) {
    if (position.hasConnection() && ownership.needsConfirmation()) {
      return false;
    }
    return (isLoopTask && getSlot() == NO_SLOT) || scope.isServedUnder(ownership);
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
      if (tryStartExecution()) {
        computeReply(keyspace);
      }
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
    ReplyResources resources = memory == null ? null : memory.getResources();
    reply = position.findEarlierRefusal();
    keyspace.beginRequest(resources);
    keyspace.setSpaceShort(isSpaceShort);
    wasSlotUnavailable = reply == null && !isServedUnder(keyspace.getOwnership());
    if (wasSlotUnavailable) {
      discardReply();
      position.markDeferred();
    } else if (resources == null) {
      reply = body.execute(keyspace);
    } else if (reply != null) {
      resources.release();
    } else if (position.isBehindDeferral() || (!isWrite && abandonedReservation != null)) {
      discardReply();
    } else {
      executeWithinBudget(keyspace, resources);
    }
  }

  private void executeWithinBudget(KeyspaceReader keyspace, ReplyResources replyResources) {
    replyResources.reset();
    try {
      reply = body.execute(keyspace);
      tokenError =
          keyspace instanceof KeyspaceWriter writer && writer.takeTokenError(reply) ? reply : null;
      replyResources.finishReply(reply);
      if (RequestSequence.isNotApplied(reply)) {
        position.markRefused(reply);
      }
    } catch (MemoryShortageException shortage) {
      discardEffects(keyspace);
      defer(shortage);
    }
  }

  public void defer(MemoryShortageException shortage) {
    discardReply();
    getReplyMemory().recordShortage(shortage);
    position.markDeferred();
  }

  /** Takes the place of {@link #execute}, or throws a {@link MemoryShortageException}. */
  public void setComputedReply(Reply computedReply) {
    getReplyMemory().getResources().finishReply(computedReply);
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

  /** Sets whether the group executes only reads and deletions. */
  public void setSpaceShort(boolean isShort) {
    isSpaceShort = isShort;
  }

  /** Returns false after refusing a request whose deadline has passed before its first attempt. */
  public boolean tryStartExecution() {
    hasStarted = hasStarted || !position.isOverdue();
    if (!hasStarted) {
      refuseExecution(OverloadErrors.MISSED_DEADLINE);
    }
    return hasStarted;
  }

  /** Precedes an execution that may take long. Returns false if it has refused the request. */
  public boolean tryStartLongExecution() {
    if (position.isWithdrawn()) {
      refuseExecution(WITHDRAWN_ERROR);
      return false;
    }
    position.markLong();
    return true;
  }

  /** Takes the place of {@link #execute}, with {@code error} as the reply. */
  public void refuseExecution(Reply error) {
    position.markRefused(error);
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

  /** Ends the request's flight. A deferred request turns {@code REPLIED} into {@code DEFERRED}. */
  public void complete(Outcome result) {
    outcome = result == Outcome.REPLIED && isDeferred() ? Outcome.DEFERRED : result;
    isInFlight = false;
    if (result == Outcome.NOT_LEADER) {
      // A later read that is already confirmed would see an earlier state than this request's
      // retry.
      position.markDeferred();
    }
    Reservation reservation = abandonedReservation;
    if (reservation != null) {
      release(reservation);
    } else if (outcome != Outcome.REPLIED) {
      discardReply();
    } else if (memory != null) {
      memory.getResources().endRetry();
    }
  }

  /**
   * Answers with {@code error}, which for a write also stops the later writes of its connection.
   */
  public void completeWithError(Reply error) {
    refuseExecution(error);
    complete(Outcome.REPLIED);
  }

  /** Ends the request's flight with the reply of another process. */
  public void completeWithReply(Reply remoteReply) {
    reply = remoteReply;
    getReplyMemory().countRemoteReply(remoteReply);
    complete(Outcome.REPLIED);
  }

  /** Returns whether {@code finalReply} is an error that the request's token has stored. */
  @SuppressWarnings("ReferenceEquality") // A refusal may have the same text.
  public boolean isTokenError(Reply finalReply) {
    return finalReply == tokenError;
  }

  public void startFlight() {
    checkInvariant(!isInFlight, "a request is in one flight at a time", outcome);
    reply = null;
    outcome = null;
    hasStarted = false;
    isInFlight = true;
  }

  private void discardReply() {
    reply = null;
    if (memory != null) {
      memory.getResources().release();
    }
  }
}
