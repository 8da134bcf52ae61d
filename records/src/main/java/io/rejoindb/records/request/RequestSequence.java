package io.rejoindb.records.request;

import io.rejoindb.platform.memory.MemoryAccount;
import io.rejoindb.records.keyspace.ReplyResources;
import io.rejoindb.resp.Reply;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the requests of one connection, so that none takes effect ahead of an earlier one that
 * was refused or deferred. Any thread may mark a request; the rest is for the connection's thread.
 */
public final class RequestSequence {
  private static final long NONE = Long.MAX_VALUE;
  private static final Reply EARLIER_WRITE_ERROR =
      Reply.error("NOTAPPLIED an earlier write of this pipeline was not confirmed");

  private final MemoryAccount replyAccount;
  private final long maxReplyBytes;
  private long lastNumber;
  private boolean isMultiplexed;
  private volatile boolean isShared;
  private volatile boolean hasIndependentWrites;
  private volatile Reply laterWriteError = EARLIER_WRITE_ERROR;
  private volatile long firstRefusedNumber = NONE;
  private volatile long firstDeferredNumber = NONE;

  /** The last request that an ended refusal covers. Those before that refusal are all done. */
  private volatile long lastCoveredNumber;

  /** Those of the pipeline that is arriving. Each request keeps those of its own. */
  private PipelineRedirections redirections = new PipelineRedirections();

  /** Those of all pipelines so far. The client may not have read any of them. */
  private PipelineRedirections allRedirections = new PipelineRedirections();

  private volatile LongConsumer longRequestListener = _ -> {};

  // The numbers of the withdrawn requests are above the first, and at most the second.
  private long slowNumber;
  private long lastWithdrawnNumber;

  private @Nullable BooleanSupplier deadlineCheck;
  private boolean hasEndedRefusal;
  private long slotRedirectionCount;
  private volatile boolean isRefusalARedirection;

  /** The replies of the requests are reserved from {@code replyAccount}. */
  public RequestSequence(MemoryAccount replyAccount) {
    this(replyAccount, ReplyResources.NO_LIMIT);
  }

  /** Defers a request whose reply exceeds {@code maxReplyBytes}. */
  public RequestSequence(MemoryAccount replyAccount, long maxReplyBytes) {
    this.replyAccount = replyAccount;
    this.maxReplyBytes = maxReplyBytes;
  }

  /** Returns whether unrelated clients share the connection, so that none may wait for a slot. */
  public boolean isMultiplexed() {
    return isMultiplexed;
  }

  public void setMultiplexed() {
    isMultiplexed = true;
    hasIndependentWrites = true;
    isShared = true;
  }

  /** Returns whether the calls of a gateway or Java client, which retries them, share it. */
  public boolean isShared() {
    return isShared;
  }

  public void setShared() {
    isShared = true;
  }

  public boolean hasIndependentWrites() {
    return hasIndependentWrites;
  }

  /** Sets whether the client has declared that a refused write need not stop the later ones. */
  public void setIndependentWrites(boolean areIndependent) {
    hasIndependentWrites = areIndependent;
  }

  /** Requests that are added from now on do not start once {@code isOverdue}, on any thread. */
  public void setDeadlineCheck(@Nullable BooleanSupplier isOverdue) {
    deadlineCheck = isOverdue;
  }

  /** {@code listener} gets, on any thread, the number of each request that may take long. */
  public void setLongRequestListener(LongConsumer listener) {
    longRequestListener = listener;
  }

  /**
   * Declares that the client sends the requests behind {@code number} again on another connection.
   * Those that may take long are refused here; the others cost little, and writes have tokens.
   */
  public synchronized void withdrawLaterRequests(long number) {
    slowNumber = number;
    lastWithdrawnNumber = lastNumber;
  }

  synchronized boolean isWithdrawn(long number) {
    return number > slowNumber && number <= lastWithdrawnNumber;
  }

  void reportLongRequest(long number) {
    longRequestListener.accept(number);
  }

  /** Appends {@code request}, which has never been submitted, and returns its new number. */
  public long addRequest(Request request) {
    request.attach(
        new PipelinePosition(this, redirections, ++lastNumber, request.isWrite(), deadlineCheck),
        new ReplyMemory(new ReplyResources(replyAccount.createReservation(), maxReplyBytes)));
    return lastNumber;
  }

  /** Appends a command that got {@code error} before it became a request. Returns its number. */
  public long addRefusal(Reply error) {
    markRefused(++lastNumber, error);
    return lastNumber;
  }

  /** Records a write that was redirected to another group before it became a request. */
  public void addSlotRedirection(int slot, IntFunction<Reply> replyForSlot) {
    markRedirected(redirections, slot, replyForSlot);
  }

  public boolean hasOpenRefusal() {
    return firstRefusedNumber != NONE;
  }

  /** Returns whether {@code number} is at or behind a refusal that has not ended. */
  public boolean isInOpenRefusal(long number) {
    return number >= firstRefusedNumber;
  }

  /** Accepts writes that are added from now on. All requests before the refusal must be done. */
  public synchronized void endRefusal() {
    hasEndedRefusal |= hasOpenRefusal();
    lastCoveredNumber = lastNumber;
    firstRefusedNumber = NONE;
    endRedirection();
  }

  /** Returns whether the pipeline of a redirected write may still be arriving. */
  public boolean isRedirectionOpen() {
    return !redirections.isEmpty();
  }

  /** Returns whether that pipeline was redirected to another leader of this group. */
  public boolean areAllSlotsRedirected() {
    return redirections.coversAllSlots();
  }

  /** Returns how many writes were redirected to other groups. */
  public long getSlotRedirectionCount() {
    return slotRedirectionCount;
  }

  /** Declares that writes added from now on are in no pipeline with a redirected one. */
  public void endRedirection() {
    redirections = redirections.startNextPipeline();
  }

  /** See {@link PipelineRedirections#addSlot}. */
  void markRedirected(PipelineRedirections pipeline, int slot, IntFunction<Reply> replyForSlot) {
    if (!hasIndependentWrites) {
      pipeline.addSlot(slot, replyForSlot);
      allRedirections.addSlot(slot, replyForSlot);
      slotRedirectionCount += slot == Request.NO_SLOT ? 0 : 1;
    }
  }

  /** Returns the reply for the write with {@code number}, or null if it follows no redirection. */
  @Nullable Reply findRedirection(PipelineRedirections pipeline, long number, int slot) {
    // A client repeats a redirected write by itself, which must not pass another kind of refusal.
    return !pipeline.isEmpty()
            && (findRefusal(number) != null ? isRefusalARedirection : pipeline.coversSlot(slot))
        ? pipeline.findReply(slot)
        : null;
  }

  /**
   * Returns the error for a write to {@code slot} that would pass a refusal or redirection of an
   * earlier pipeline, or null. Only a pause has ended that pipeline, which proves nothing.
   */
  public @Nullable Reply findUnreadRefusal(int slot) {
    if (hasIndependentWrites) {
      return null;
    }
    if (hasEndedRefusal ? allRedirections.coversAllSlots() : allRedirections.coversSlot(slot)) {
      return allRedirections.findReply(slot);
    }
    return hasEndedRefusal ? EARLIER_WRITE_ERROR : null;
  }

  /**
   * Returns the redirection for a read of {@code slot} that would pass a redirected write, or null.
   * Libraries resend that write and report its result, so the read must be resent behind it. They
   * report every other refusal, after which a read has no write to wait for.
   */
  public @Nullable Reply findUnreadRedirection(int slot) {
    return !hasIndependentWrites && allRedirections.coversSlot(slot)
        ? allRedirections.findReply(slot)
        : null;
  }

  /** Declares that the client has read the errors of all pipelines that have ended. */
  public void clearEndedRefusals() {
    hasEndedRefusal = false;
    if (!allRedirections.isEmpty()) {
      allRedirections = redirections.createCopy();
    }
  }

  /** Returns whether {@link #findUnreadRefusal} has an error for every slot. */
  public boolean refusesAllWrites() {
    return findUnreadRefusal(Request.NO_SLOT) != null;
  }

  /** Returns whether {@link #findUnreadRedirection} has an error for every slot. */
  public boolean redirectsAllReads() {
    return !hasIndependentWrites && allRedirections.coversAllSlots();
  }

  public IntFunction<Reply> getLastRedirection() {
    return allRedirections.getReplyForSlot();
  }

  /** Lets the deferred requests be executed. No request may be in flight. */
  public void endDeferral() {
    firstDeferredNumber = NONE;
  }

  synchronized void markRefused(long number, Reply error) {
    if (!hasIndependentWrites && number > lastCoveredNumber && number < firstRefusedNumber) {
      laterWriteError = isNotApplied(error) ? error : EARLIER_WRITE_ERROR;
      isRefusalARedirection = isRedirection(error);
      firstRefusedNumber = number;
    }
  }

  synchronized void markDeferred(long number) {
    firstDeferredNumber = Math.min(firstDeferredNumber, number);
  }

  /** Returns the error for the write with {@code number}, or null if it is behind no refusal. */
  public @Nullable Reply findRefusal(long number) {
    // Read in the reverse order of the writes in endRefusal.
    return number > firstRefusedNumber || number <= lastCoveredNumber ? laterWriteError : null;
  }

  boolean isBehindDeferral(long number) {
    return number > firstDeferredNumber;
  }

  public static boolean isRedirection(Reply reply) {
    return reply instanceof Reply.SimpleError error
        && (error.code().equals("MOVED") || error.code().equals("OTHERGROUP"));
  }

  public static boolean isNotApplied(Reply reply) {
    return reply instanceof Reply.SimpleError error && error.code().equals("NOTAPPLIED");
  }
}
