package io.rejoindb.gateway.ordering;

import static java.util.Objects.requireNonNull;

import io.netty.util.collection.IntObjectHashMap;
import io.rejoindb.client.ReservingListener;
import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.platform.concurrent.TaskLoop.ScheduledTask;
import io.rejoindb.platform.memory.MemoryAccount;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RequestLimits;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the requests of one client connection, and delivers their replies in order. Confined to one
 * loop.
 *
 * <p><b>Order.</b> Each slot has at most one call in flight, so no retry can overtake anything. The
 * commands that queue behind it form the next call: one batch, with one token and one commit.
 *
 * <p><b>No holes.</b> A batch is applied whole or not at all, up to the prefix that its reply
 * names. Once a write has failed, no later write to its slot is sent.
 *
 * <p><b>Memory.</b> The connections to the replicas are shared, so their replies are read whether
 * or not this client reads its own. Calls therefore stop while too many reply bytes are held. A
 * reply that does not fit is skipped, and requested again once its size is reserved. That is safe,
 * because nothing later was sent to its slot, and a write keeps its token.
 */
public final class Sequencer {
  /** The client's connection. */
  public interface Client {
    /** Returns false while delivered replies wait for the socket. {@link #advance} follows. */
    boolean canAcceptReply();

    /** Returns whether the requests take memory of the pool that all clients share. */
    default boolean holdsPooledMemory() {
      return false;
    }

    /** Returns whether that pool is over half full. */
    default boolean isMemoryScarce() {
      return false;
    }

    /** Is called after replies were delivered. */
    void onProgress();

    /** Must close the connection, whose requests may be in any state. */
    void onFailure(RuntimeException failure);
  }

  /** Takes the reply of a request. */
  public interface ReplyConsumer {
    /**
     * Must release {@code memory} once {@code reply} is encoded or discarded.
     *
     * @param memory the reservation of {@code reply}, or null for a small one
     */
    void acceptReply(Reply reply, @Nullable Reservation memory);
  }

  /**
   * The options of a sequencer.
   *
   * @param maxHeldReplyBytes beyond it, only the oldest request proceeds
   * @param maxReplyBytes beyond it, a reply is replaced by an error
   * @param timeoutNanos after how long the {@link Upstream} fails a call
   */
  public record Options(
      CommandOrder order, long maxHeldReplyBytes, long maxReplyBytes, long timeoutNanos) {}

  /** How long a stop waits for a call beyond its deadline. It covers an election. */
  private static final long FINISH_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int INITIAL_CALL_LIMIT = 128;
  private static final int MAX_CALL_LIMIT = 1_024;

  /** A reply of up to this size is kept whatever the budget. The limits on requests bound these. */
  private static final int SMALL_REPLY_BYTES = 256;

  /** The same for an error. Only a script's own, or one that quotes an argument, is longer. */
  private static final int SMALL_ERROR_BYTES = 1 << 10;

  /** Longer than a stalled client can keep memory that others wait for. */
  private static final long MEMORY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long STALL_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final String STALLED_GROUP_REASON =
      "the group does not answer, and its requests fill the gateway's memory; retry later";
  private static final Reply STOPPED_WRITE =
      Failures.createNotApplied(
          "an earlier write of this connection has failed; send both again on a new connection");
  private static final Reply FAILED_GROUP =
      Failures.createNotApplied("an earlier command for the same group has failed");
  private static final Reply TOO_LARGE =
      Reply.error(
          "ERR the command or transaction, with the words that the gateway adds, exceeds the limit of %d arguments or %d bytes"
              .formatted(
                  RequestLimits.DEFAULT.maxArgumentCount(),
                  RequestLimits.DEFAULT.maxRequestBytes()));
  private static final Reply CANCELED = Failures.createNotApplied("the connection is closing");
  private static final Reply CANCELED_WRITE =
      Failures.createUnknownOutcome("the connection is closing");

  private static final Comparator<SlotQueue> OLDEST_FIRST =
      Comparator.comparingLong(queue -> queue.getFirst().request.sequenceNumber);

  private final TaskLoop loop;
  private final Client client;
  private final ReplyBudget budget;
  private final Options options;
  private final Runnable advanceTask = this::runScheduledAdvance;

  /** The requests whose replies are not delivered, oldest first. */
  private final ArrayDeque<ClientRequest> undelivered = new ArrayDeque<>(2);

  /** The end of {@link #undelivered}: those that have not started. */
  private final ArrayDeque<ClientRequest> unstarted = new ArrayDeque<>(2);

  /** Holds no empty queue. */
  private final IntObjectHashMap<SlotQueue> queuesBySlot = new IntObjectHashMap<>(2);

  /** The queues without a call in flight. */
  private final PriorityQueue<SlotQueue> readyQueues = new PriorityQueue<>(1, OLDEST_FIRST);

  private final BitSet stoppedSlots = new BitSet(0);

  /** No write of a request with this or a higher sequence number is sent. */
  private long firstStoppedNumber = Long.MAX_VALUE;

  private long nextSequenceNumber;
  private int runningCount;

  /** The scope of the request that has started last. */
  private int runningScope;

  // These describe the requests that have started since none was running.
  private boolean hasStartedBarrier;
  private boolean hasStartedSeveralScopes;

  private int callCount;
  private int callLimit = INITIAL_CALL_LIMIT;

  /** Runs while a dropped read waits for memory. */
  private @Nullable ScheduledTask memoryTimer;

  /** Since when the client has been waiting without getting a reply, if {@link #isStalled}. */
  private long stallStartNanos;

  private boolean isStalled;
  private boolean isStallCheckScheduled;
  private boolean hasInputEnded;
  private boolean isAdvancing;
  private boolean isAdvanceScheduled;
  private boolean hasIndependentWrites;
  private boolean isCanceled;
  private boolean isFinishing;

  public Sequencer(TaskLoop loop, Client client, MemoryAccount replyAccount, Options options) {
    this.loop = loop;
    this.client = client;
    budget = new ReplyBudget(replyAccount, options);
    this.options = options;
  }

  /** Queues {@code request} until {@link #advance}, so that a pipeline forms batches. */
  public void addRequest(ClientRequest request, Upstream upstream, ReplyConsumer replyConsumer) {
    request.sequencer = this;
    request.upstream = upstream;
    request.replyConsumer = replyConsumer;
    request.sequenceNumber = nextSequenceNumber++;
    undelivered.add(request);
    unstarted.add(request);
  }

  /** Refuses the writes of all later requests, because a write before them was not decoded. */
  public void stopLaterWrites() {
    firstStoppedNumber = Math.min(firstStoppedNumber, nextSequenceNumber);
  }

  /** Ends the refusal of writes, as a new connection would. It must be {@link #isIdle}. */
  public void resumeWrites() {
    stoppedSlots.clear();
    firstStoppedNumber = Long.MAX_VALUE;
  }

  /** Lets writes follow a failed one, for a client whose writes do not depend on each other. */
  public void setIndependentWrites(boolean areIndependent) {
    hasIndependentWrites = areIndependent;
  }

  /** Returns whether some writes are refused for the rest of the connection's life. */
  public boolean hasStoppedWrites() {
    return !hasIndependentWrites
        && (firstStoppedNumber != Long.MAX_VALUE || !stoppedSlots.isEmpty());
  }

  public boolean isIdle() {
    return undelivered.isEmpty();
  }

  /** Delivers replies, and sends what the order and the limits allow. */
  public void advance() {
    if (isAdvancing) {
      return; // A write to the socket has failed, and has canceled the requests.
    }
    boolean hasDelivered = false;
    isAdvancing = true;
    try {
      do {
        hasDelivered |= deliverReplies();
        startRequests();
      } while (sendCalls() || canDeliverReply());
    } finally {
      isAdvancing = false;
    }
    budget.updateReservation();
    scheduleStallCheck();
    if (hasDelivered) {
      isStalled = false;
      if (hasInputEnded) {
        recordStall();
      }
      client.onProgress();
    }
  }

  /**
   * Refuses the commands that are not sent. Returns whether {@link #cancelRequests} would lose the
   * reply to a write that a group has given, or may be about to give.
   */
  public boolean finishSentWrites() {
    isFinishing = true;
    for (SlotQueue queue : queuesBySlot.values()) {
      boolean isRecent = queue.call != null && loop.getNanos() - queue.sentNanos < FINISH_NANOS;
      if (queue.hasSentWrite && (isRecent || queue.droppedCall != null)) {
        return true;
      }
    }
    return false;
  }

  /** Answers all requests at once: with an error, unless their replies have arrived. */
  public void cancelRequests() {
    isCanceled = true;
    endMemoryWait();
    for (SlotQueue queue : List.copyOf(queuesBySlot.values())) {
      Upstream.Call call = queue.call;
      if (call != null) {
        endCall(queue);
        finishCall(queue, call.cancel() && queue.hasSentWrite ? CANCELED_WRITE : CANCELED);
      }
    }
    advance();
  }

  /** Records that the client waits for the reply to a request that may not have been added yet. */
  public void recordStall() {
    if (!isStalled) {
      isStalled = true;
      stallStartNanos = loop.getNanos();
    }
  }

  /** Records that the client awaits no reply. */
  public void endStall() {
    isStalled = hasInputEnded;
  }

  /**
   * Is called at the end of the input. Cancels all requests, also later ones, once a call or the
   * client has waited for {@code timeoutNanos}. A client that has closed its socket after a timeout
   * of its own repeats the command elsewhere, so this one must not be applied much later. One that
   * has only finished sending still gets its replies.
   */
  public void cancelRequestsIfSlow(long timeoutNanos) {
    hasInputEnded = true;
    recordStall();
    if (!client.canAcceptReply()) {
      // The replies wait for the client, which may resume reading until the next check.
      stallStartNanos = loop.getNanos() + timeoutNanos;
    }
    long waitNanos = Math.max(0, loop.getNanos() - stallStartNanos);
    for (SlotQueue queue : queuesBySlot.values()) {
      waitNanos = Math.max(waitNanos, queue.call == null ? 0 : loop.getNanos() - queue.sentNanos);
    }
    if (waitNanos >= timeoutNanos) {
      cancelRequests();
    } else if (!isCanceled) {
      loop.scheduleTask(timeoutNanos - waitNanos, () -> cancelRequestsIfSlow(timeoutNanos));
    }
  }

  void addCommand(SlotCommand command) {
    SlotQueue queue = queuesBySlot.get(command.slot);
    if (queue == null) {
      queue = new SlotQueue(command.slot);
      queue.add(command);
      queuesBySlot.put(command.slot, queue);
      readyQueues.add(queue);
    } else {
      queue.add(command);
    }
  }

  void completeRequest(ClientRequest request, Reply reply) {
    if (request.reply != null) {
      throw new IllegalStateException("request " + request.sequenceNumber + " completed twice");
    }
    request.reply = reply;
    runningCount--;
    boolean stopsAllSlots = request.isBarrier || options.order == CommandOrder.CONNECTION;
    if (stopsAllSlots && Failures.isFailure(reply) && request.isWrite()) {
      firstStoppedNumber = Math.min(firstStoppedNumber, request.sequenceNumber + 1);
    }
  }

  void setHeldBytes(ClientRequest request, long byteCount) {
    budget.setHeldBytes(request, byteCount);
  }

  void scheduleTask(long delayNanos, Runnable task) {
    loop.scheduleTask(
        delayNanos,
        () -> {
          task.run();
          runScheduledAdvance();
        });
  }

  private boolean canDeliverReply() {
    ClientRequest oldest = undelivered.peek();
    return oldest != null && oldest.reply != null && (isCanceled || client.canAcceptReply());
  }

  private boolean deliverReplies() {
    boolean hasDelivered = false;
    while (canDeliverReply()) {
      ClientRequest request = undelivered.remove();
      requireNonNull(request.replyConsumer)
          .acceptReply(requireNonNull(request.reply), budget.takeReservation(request));
      hasDelivered = true;
    }
    return hasDelivered;
  }

  private void startRequests() {
    while (!unstarted.isEmpty() && canStart(unstarted.element())) {
      ClientRequest request = unstarted.remove();
      hasStartedBarrier = request.isBarrier || (runningCount > 0 && hasStartedBarrier);
      hasStartedSeveralScopes =
          runningCount > 0 && (hasStartedSeveralScopes || request.scope != runningScope);
      runningCount++;
      runningScope = request.scope;
      if (request.isBarrier && request.isWrite() && followsStoppedWrite(request)) {
        completeRequest(request, STOPPED_WRITE);
      } else {
        request.start();
      }
    }
  }

  private boolean followsStoppedWrite(ClientRequest request) {
    return !hasIndependentWrites
        && (request.sequenceNumber >= firstStoppedNumber || !stoppedSlots.isEmpty());
  }

  private boolean canStart(ClientRequest request) {
    if (runningCount == 0) {
      return true;
    }
    if (request.scope == ClientRequest.EXCLUSIVE
        || runningScope == ClientRequest.EXCLUSIVE
        || request.isAwaitingEarlierReply()) {
      return false;
    }
    return (options.order == CommandOrder.SLOT && !request.isBarrier && !hasStartedBarrier)
        || (request.scope == runningScope
            && request.scope != ClientRequest.SEVERAL_SLOTS
            && !hasStartedSeveralScopes);
  }

  /** Returns whether it has refused a command, which may have completed a request. */
  private boolean sendCalls() {
    boolean hasRefused = false;
    while (!readyQueues.isEmpty() && (isCanceled || canSend(readyQueues.element()))) {
      SlotQueue queue = readyQueues.remove();
      if (queue.droppedCall != null && isCanceled) {
        queue.droppedCall = null;
        finishCall(queue, queue.hasSentWrite ? CANCELED_WRITE : CANCELED);
        hasRefused = true;
      } else if (queue.droppedCall == null && tryRefuseFirstCommand(queue)) {
        hasRefused = true;
      } else {
        sendCall(queue);
      }
    }
    return hasRefused;
  }

  private boolean tryRefuseFirstCommand(SlotQueue queue) {
    SlotCommand command = queue.getFirst();
    if (isCanceled || isFinishing) {
      answerFirstCommand(queue, CANCELED);
    } else if (isStoppedWrite(command)) {
      answerFirstCommand(queue, STOPPED_WRITE);
    } else if (mustYieldMemory(queue)) {
      answerFirstCommand(queue, OverloadErrors.createError(STALLED_GROUP_REASON));
    } else if (command.refusal != null) {
      answerFirstCommand(queue, command.refusal);
    } else if (ReplicaCommands.isTooLarge(command.words)) {
      if (command.kind.isWrite) {
        stopWritesBehind(command);
      }
      answerFirstCommand(queue, TOO_LARGE);
    } else {
      return false;
    }
    requeue(queue);
    return true;
  }

  /** The requests for a group that is down must leave memory to those for the others. */
  private boolean mustYieldMemory(SlotQueue queue) {
    return queue.getUpstream().isGroupStalled(queue.slot)
        && client.holdsPooledMemory()
        && client.isMemoryScarce();
  }

  private void scheduleStallCheck() {
    if (callCount > 0 && !isStallCheckScheduled && client.holdsPooledMemory()) {
      isStallCheckScheduled = true;
      scheduleTask(STALL_CHECK_INTERVAL_NANOS, this::cancelStalledCalls);
    }
  }

  private void cancelStalledCalls() {
    isStallCheckScheduled = false;
    for (SlotQueue queue : List.copyOf(queuesBySlot.values())) {
      Upstream.Call call = queue.call;
      if (call != null && mustYieldMemory(queue)) {
        endCall(queue);
        finishCall(
            queue,
            call.cancel() && queue.hasSentWrite
                ? Failures.createUnknownOutcome(STALLED_GROUP_REASON)
                : OverloadErrors.createError(STALLED_GROUP_REASON));
      }
    }
  }

  private void stopWritesBehind(SlotCommand failed) {
    stoppedSlots.set(failed.slot);
    if (options.order == CommandOrder.CONNECTION) {
      firstStoppedNumber = Math.min(firstStoppedNumber, failed.request.sequenceNumber + 1);
    }
  }

  private boolean canSend(SlotQueue queue) {
    if (queue.droppedCall != null) {
      boolean isDue = isOldest(queue) && client.canAcceptReply();
      if (isCanceled || !isDue) {
        endMemoryWait();
        return isCanceled;
      }
      return callCount < callLimit && reserveDroppedReply(queue);
    }
    return callCount < callLimit
        && (budget.hasCapacity() || (isOldest(queue) && client.canAcceptReply()));
  }

  /** The reply to a write may be all that is left of a value, so its wait has no timeout. */
  private boolean reserveDroppedReply(SlotQueue queue) {
    if (budget.reserveOrWait(queue, () -> loop.execute(advanceTask))) {
      endMemoryWait();
      return true;
    }
    if (memoryTimer == null && !queue.hasSentWrite) {
      memoryTimer = loop.scheduleTask(MEMORY_TIMEOUT_NANOS, this::failDroppedReads);
    }
    return false;
  }

  private void endMemoryWait() {
    budget.cancelWait();
    if (memoryTimer != null) {
      memoryTimer.cancel();
      memoryTimer = null;
    }
  }

  private void failDroppedReads() {
    endMemoryWait();
    for (SlotQueue queue : List.copyOf(readyQueues)) {
      if (queue.droppedCall != null && !queue.hasSentWrite && isOldest(queue)) {
        readyQueues.remove(queue);
        queue.droppedCall = null;
        finishCall(queue, OverloadErrors.NO_REPLY_MEMORY);
      }
    }
    runScheduledAdvance();
  }

  private boolean isOldest(SlotQueue queue) {
    return queue.getFirst().request.sequenceNumber == undelivered.element().sequenceNumber;
  }

  private boolean isStoppedWrite(SlotCommand command) {
    return command.kind.isWrite
        && !hasIndependentWrites
        && (stoppedSlots.get(command.slot) || command.request.sequenceNumber >= firstStoppedNumber);
  }

  private void sendCall(SlotQueue queue) {
    Upstream.Call droppedCall = queue.droppedCall;
    ReservingListener callback = new CallListener(queue);
    queue.exceedsReplyLimit = false;
    queue.droppedCall = null;
    queue.sentNanos = loop.getNanos();
    callCount++;
    if (droppedCall != null) {
      queue.call = droppedCall.repeat(callback);
    } else {
      byte[][] words = queue.prepareCall(this::isStoppedWrite);
      queue.call =
          queue.getUpstream().submitCall(words, queue.slot, queue.getFirst().kind, callback);
    }
  }

  /** {@code reply} is null if it was skipped. */
  private void onCallEnded(SlotQueue queue, @Nullable Reply reply, long replyBytes) {
    try {
      processReply(queue, reply, replyBytes);
    } catch (RuntimeException failure) {
      client.onFailure(failure);
    }
    // The other replies of this read from the socket join the same write to the client.
    if (!isAdvanceScheduled) {
      isAdvanceScheduled = true;
      loop.execute(advanceTask);
    }
  }

  private void processReply(SlotQueue queue, @Nullable Reply reply, long replyBytes) {
    Upstream.Call call = queue.call;
    boolean isReserved =
        reply != null
            && (replyBytes
                    <= (reply instanceof Reply.SimpleError ? SMALL_ERROR_BYTES : SMALL_REPLY_BYTES)
                || budget.tryReserve(queue, replyBytes, isOldest(queue)));
    endCall(queue);
    callLimit =
        Math.clamp(
            options.maxHeldReplyBytes / replyBytes, 1, Math.min(callLimit + 1, MAX_CALL_LIMIT));
    if (reply != null && isReserved) {
      acceptReply(queue, reply);
    } else if (queue.exceedsReplyLimit) {
      String reason =
          "the reply exceeds the gateway's limit of " + options.maxReplyBytes + " bytes";
      finishCall(
          queue,
          queue.hasSentWrite
              ? Failures.createUnknownOutcome(reason)
              : Reply.error("ERR " + reason));
    } else {
      queue.droppedCall = call;
      queue.droppedReplyBytes = replyBytes;
      requeue(queue);
    }
  }

  private void runScheduledAdvance() {
    isAdvanceScheduled = false;
    try {
      advance();
    } catch (RuntimeException failure) {
      client.onFailure(failure);
    }
  }

  private void acceptReply(SlotQueue queue, Reply reply) {
    Upstream upstream = queue.getUpstream();
    finishCall(queue, reply);
    if (Failures.isFailure(reply) && loop.getNanos() - queue.sentNanos >= options.timeoutNanos) {
      failUnsentCommands(upstream, queue.slot);
    }
  }

  /** Answers the commands that {@code reply} covers. The others go into the next call. */
  private void finishCall(SlotQueue queue, Reply reply) {
    if (queue.sentCount == 1) {
      answerFirstCommand(queue, reply);
    } else if (reply instanceof Reply.Array(List<Reply> replies)
        && !replies.isEmpty()
        && replies.size() <= queue.sentCount) {
      replies.forEach(each -> answerFirstCommand(queue, each));
    } else if (reply instanceof Reply.SimpleError && !Failures.isFailure(reply)) {
      // Nothing was applied, and the error may be that of the first command alone.
      queue.isBatchingSuspended = true;
    } else {
      failBatch(queue, reply);
    }
    requeue(queue);
  }

  private void failBatch(SlotQueue queue, Reply reply) {
    Reply error =
        reply instanceof Reply.SimpleError
            ? reply
            : Failures.createUnknownOutcome("the reply to a batch is malformed");
    if (queue.hasSentWrite) {
      stoppedSlots.set(queue.slot);
    }
    for (int index = 0; index < queue.sentCount; index++) {
      boolean isRead = !queue.getFirst().kind.isWrite;
      answerFirstCommand(queue, isRead && Failures.isUnknownOutcome(error) ? FAILED_GROUP : error);
    }
  }

  /** Otherwise each batch for a group without a leader would wait for a timeout of its own. */
  private void failUnsentCommands(Upstream upstream, int failedSlot) {
    int failedGroup = upstream.findGroupHint(failedSlot);
    List<SlotQueue> failedQueues =
        readyQueues.stream()
            .filter(queue ->
                queue.droppedCall == null && upstream.findGroupHint(queue.slot) == failedGroup)
            .toList();
    for (SlotQueue queue : failedQueues) {
      readyQueues.remove(queue);
      while (!queue.isEmpty()) {
        answerFirstCommand(queue, FAILED_GROUP);
      }
      requeue(queue);
    }
  }

  private void answerFirstCommand(SlotQueue queue, Reply reply) {
    SlotCommand command = queue.removeFirst();
    if (command.kind.isWrite && Failures.isFailure(reply)) {
      stoppedSlots.set(queue.slot);
    }
    setHeldBytes(
        command.request, command.request.heldReplyBytes + ReplySizes.estimateHeapBytes(reply));
    command.replyConsumer.accept(reply);
  }

  private void endCall(SlotQueue queue) {
    queue.call = null;
    budget.setExpectedBytes(queue, 0);
    callCount--;
  }

  private void requeue(SlotQueue queue) {
    if (queue.isEmpty()) {
      queuesBySlot.remove(queue.slot);
    } else {
      readyQueues.add(queue);
    }
  }

  private final class CallListener implements ReservingListener {
    private final SlotQueue queue;

    CallListener(SlotQueue queue) {
      this.queue = queue;
    }

    @Override
    public void accept(Reply reply) {
      onCallEnded(queue, reply, ReplySizes.estimateHeapBytes(reply));
    }

    @Override
    public void onReplySkipped(long heapBytes) {
      onCallEnded(queue, null, heapBytes);
    }

    @Override
    public boolean tryReserveReply(long heapBytes) {
      return budget.tryReserve(queue, heapBytes, isOldest(queue));
    }

    @Override
    public boolean hasKeptReply() {
      return queue.droppedCall == null;
    }

    @Override
    public boolean acceptsPackedReply() {
      return queue.getFirst().request.acceptsPackedReplies();
    }
  }
}
