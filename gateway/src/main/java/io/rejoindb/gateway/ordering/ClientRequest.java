package io.rejoindb.gateway.ordering;

import static java.util.Objects.requireNonNull;

import io.rejoindb.client.ReservingListener;
import io.rejoindb.resp.Reply;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One command or transaction of a client. It sends any number of {@link SlotCommand}s, and makes
 * one reply of theirs.
 */
public abstract class ClientRequest {
  /** The scope of a request that sends all its commands in {@link #start}, to several slots. */
  public static final int SEVERAL_SLOTS = -1;

  /**
   * The scope of a request that runs alone: after all earlier ones of its connection, and before
   * all later ones. Only such a request may send further commands when a reply arrives.
   */
  public static final int EXCLUSIVE = -2;

  /** A slot, {@link #SEVERAL_SLOTS} or {@link #EXCLUSIVE}. */
  final int scope;

  /** See {@link #markBarrier}. */
  boolean isBarrier;

  // Written by the Sequencer.
  @Nullable Sequencer sequencer;
  @Nullable Upstream upstream;
  Sequencer.@Nullable ReplyConsumer replyConsumer;
  @Nullable Reply reply;
  long sequenceNumber;
  // Written by the ReplyBudget.
  long heldReplyBytes;
  long expectedReplyBytes;

  protected ClientRequest(int scope) {
    this.scope = scope;
    isBarrier = scope == EXCLUSIVE;
  }

  /**
   * Orders this request with all others of its connection, and returns it. Only requests on its own
   * slot run beside it, because their queue keeps that order.
   */
  public final ClientRequest markBarrier() {
    isBarrier = true;
    return this;
  }

  /** Returns whether the request may change records. */
  public abstract boolean isWrite();

  /** Sends the first commands, or completes the request. */
  protected abstract void start();

  /**
   * Returns whether the request must not start yet, because it needs the reply to an earlier one.
   * Later requests wait with it.
   */
  protected boolean isAwaitingEarlierReply() {
    return false;
  }

  /** Returns false if the request keeps objects for the elements of a reply. */
  protected boolean acceptsPackedReplies() {
    return true;
  }

  /** Queues a command. {@code replyConsumer} runs once, and never within this call. */
  protected final void sendCommand(
      int slot, SlotCommand.Kind kind, byte[][] words, Consumer<Reply> replyConsumer) {
    getSequencer().addCommand(new SlotCommand(this, slot, kind, words, replyConsumer));
  }

  /**
   * Sends a read with a bounded reply outside the connection's order, so that neither the end of
   * this request nor a later one waits for it.
   */
  protected final void sendDetachedRead(int slot, byte[][] words, Consumer<Reply> replyConsumer) {
    var _ =
        requireNonNull(upstream)
            .submitCall(
                words,
                slot,
                SlotCommand.Kind.QUICK_READ,
                new ReservingListener() {
                  @Override
                  public void accept(Reply result) {
                    scheduleTask(0, () -> replyConsumer.accept(result));
                  }

                  @Override
                  public boolean tryReserveReply(long heapBytes) {
                    return true;
                  }

                  @Override
                  public void onReplySkipped(long heapBytes) {
                    throw new IllegalStateException("a detached read skips no reply");
                  }

                  @Override
                  public boolean acceptsPackedReply() {
                    return false;
                  }
                });
  }

  /** Like {@link #sendCommand}, for a write that fails with {@code error} when its turn comes. */
  protected final void refuseWrite(int slot, Reply error, Consumer<Reply> replyConsumer) {
    SlotCommand command =
        new SlotCommand(this, slot, SlotCommand.Kind.UNBATCHED_WRITE, new byte[0][], replyConsumer);
    command.refusal = error;
    getSequencer().addCommand(command);
  }

  /** Ends the request, whose commands must all have their replies. */
  protected final void complete(Reply result) {
    getSequencer().completeRequest(this, result);
  }

  /** Declares that the request refers to none of the replies that it has received so far. */
  protected final void releaseReplies() {
    holdOnly(0);
  }

  /** Declares that of the replies so far, the request refers to {@code byteCount} bytes. */
  protected final void holdOnly(long byteCount) {
    getSequencer().setHeldBytes(this, byteCount);
  }

  /** Runs {@code task}, which may send commands, for an {@link #EXCLUSIVE} request. */
  protected final void scheduleTask(long delayNanos, Runnable task) {
    getSequencer().scheduleTask(delayNanos, task);
  }

  /** See {@link Upstream#findGroupHint}. */
  protected final int findGroupHint(int slot) {
    return requireNonNull(upstream).findGroupHint(slot);
  }

  private Sequencer getSequencer() {
    return requireNonNull(sequencer);
  }
}
