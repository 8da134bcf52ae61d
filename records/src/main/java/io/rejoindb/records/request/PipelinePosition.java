package io.rejoindb.records.request;

import static io.rejoindb.commands.spec.CommandSpec.NO_SLOT;

import io.rejoindb.resp.Reply;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A request's index in the {@link RequestSequence} of its connection. Through it the request learns
 * that it may not pass an earlier one, and stops the later ones.
 */
public final class PipelinePosition {
  /** That of a request without a connection, which no other request stops or follows. */
  static final PipelinePosition NONE =
      new PipelinePosition(null, new PipelineRedirections(), 0, false, null);

  private final @Nullable RequestSequence sequence;
  private final PipelineRedirections redirections;
  private final long number;
  private final boolean isWrite;
  private final @Nullable BooleanSupplier deadlineCheck;
  private boolean isLong;

  PipelinePosition(
      @Nullable RequestSequence sequence,
      PipelineRedirections redirections,
      long number,
      boolean isWrite,
      @Nullable BooleanSupplier deadlineCheck) {
    this.deadlineCheck = deadlineCheck;
    this.sequence = sequence;
    this.redirections = redirections;
    this.number = number;
    this.isWrite = isWrite;
  }

  boolean hasConnection() {
    return sequence != null;
  }

  /** See {@link RequestSequence#isShared}. */
  public boolean isShared() {
    return sequence != null && sequence.isShared();
  }

  /** Returns the error for a write that is behind a refusal, or null. */
  public @Nullable Reply findEarlierRefusal() {
    return isWrite && sequence != null ? sequence.findRefusal(number) : null;
  }

  /** Returns the reply for a write that may be in one pipeline with a redirected one, or null. */
  public @Nullable Reply findEarlierRedirection(int slot) {
    return isWrite && sequence != null
        ? sequence.findRedirection(redirections, number, slot)
        : null;
  }

  /** Stops the later writes of the connection. The thread that refuses a write calls it at once. */
  public void markRefused(Reply error) {
    if (isWrite && sequence != null) {
      sequence.markRefused(number, error);
    }
  }

  /** Keeps this process from executing the later writes of a redirected write's pipeline. */
  public void markRedirected(IntFunction<Reply> replyForSlot) {
    markSlotRedirected(NO_SLOT, replyForSlot);
  }

  /** Like {@link #markRedirected}, for the writes to {@code slot} alone. */
  public void markSlotRedirected(int slot, IntFunction<Reply> replyForSlot) {
    if (isWrite && sequence != null) {
      sequence.markRedirected(redirections, slot, replyForSlot);
    }
  }

  /** Opens a refusal at this read of {@code slot}, so that the later writes are redirected too. */
  public void markReadRedirected(int slot, IntFunction<Reply> replyForSlot) {
    if (sequence != null) {
      sequence.markRedirected(redirections, NO_SLOT, replyForSlot);
      sequence.markRefused(number, replyForSlot.apply(slot));
    }
  }

  /** Declares that the request may take long, or waits for one that does. */
  public void markLong() {
    if (sequence != null && !isLong) {
      isLong = true;
      sequence.reportLongRequest(number);
    }
  }

  boolean isOverdue() {
    return deadlineCheck != null && deadlineCheck.getAsBoolean();
  }

  /** See {@link RequestSequence#withdrawLaterRequests}. */
  boolean isWithdrawn() {
    return sequence != null && sequence.isWithdrawn(number);
  }

  /** Keeps the later requests from being executed before this one is submitted again. */
  void markDeferred() {
    if (sequence != null) {
      sequence.markDeferred(number);
    }
  }

  boolean isBehindDeferral() {
    return sequence != null && sequence.isBehindDeferral(number);
  }
}
