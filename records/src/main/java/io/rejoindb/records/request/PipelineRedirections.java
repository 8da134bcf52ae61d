package io.rejoindb.records.request;

import static java.util.Objects.requireNonNull;

import io.rejoindb.resp.Reply;
import java.util.BitSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The slots whose writes one pipeline must not execute. Confined to the connection's thread. */
final class PipelineRedirections {
  private final BitSet slots = new BitSet(0);
  private boolean coversAllSlots;

  /** The reply, by slot, of the latest redirection; one to a leader of this group comes first. */
  private @Nullable IntFunction<Reply> replyForSlot;

  private @Nullable PipelineRedirections next;

  boolean isEmpty() {
    return replyForSlot == null;
  }

  boolean coversAllSlots() {
    return coversAllSlots;
  }

  boolean coversSlot(int slot) {
    return coversAllSlots || (slot != Request.NO_SLOT && slots.get(slot));
  }

  @Nullable Reply findReply(int slot) {
    return replyForSlot == null ? null : replyForSlot.apply(slot);
  }

  IntFunction<Reply> getReplyForSlot() {
    return requireNonNull(replyForSlot, "no write was redirected");
  }

  /** Returns a copy that is linked to no later pipeline. */
  PipelineRedirections createCopy() {
    PipelineRedirections copy = new PipelineRedirections();
    copy.slots.or(slots);
    copy.coversAllSlots = coversAllSlots;
    copy.replyForSlot = replyForSlot;
    return copy;
  }

  /** Adds {@code slot}, or with {@link Request#NO_SLOT} all slots, also to the later pipelines. */
  void addSlot(int slot, IntFunction<Reply> reply) {
    for (PipelineRedirections each = this; each != null; each = each.next) {
      if (slot == Request.NO_SLOT) {
        each.replyForSlot = reply;
        each.coversAllSlots = true;
      } else if (!each.coversAllSlots) {
        each.replyForSlot = reply;
        each.slots.set(slot);
      }
    }
  }

  PipelineRedirections startNextPipeline() {
    next = new PipelineRedirections();
    return next;
  }
}
