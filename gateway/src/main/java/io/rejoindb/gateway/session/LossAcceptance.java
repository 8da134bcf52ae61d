package io.rejoindb.gateway.session;

import io.rejoindb.client.RoutingEngine;
import io.rejoindb.gateway.ordering.ReplicaCommands;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** {@code RJ.ACCEPTLOSS}: clears this gateway's watermarks, and the proofs that groups store. */
final class LossAcceptance {
  private static final byte[][] REQUEST = {ReplicaCommands.encodeWord("RJ.ACCEPTLOSS")};

  private final RoutingEngine engine;
  private final Set<Integer> askedGroups = new HashSet<>();
  private final CompletableFuture<Reply> result = new CompletableFuture<>();
  private Reply reply = Reply.OK;
  private int pendingCount;

  LossAcceptance(RoutingEngine engine) {
    this.engine = engine;
  }

  /** Returns {@code OK}, or the error of a group that did not answer. */
  CompletableFuture<Reply> start() {
    engine.clearWatermarks();
    engine.requestTopology();
    askFurtherGroups();
    return result;
  }

  /** The first round may only load the slot map. */
  private void askFurtherGroups() {
    for (int slot = 0; slot < HashSlots.SLOT_COUNT; slot++) {
      if (askedGroups.add(engine.findGroupHint(slot))) {
        pendingCount++;
        var _ = engine.submit(REQUEST, slot, /* isWrite= */ false, this::onReply);
      }
    }
    if (pendingCount == 0) {
      // This renews the sessions whose checks have failed.
      engine.clearWatermarks();
      result.complete(reply);
    }
  }

  private void onReply(Reply groupReply) {
    // A replica of an earlier release stores no proof, and replies ERR to the unknown command.
    if (groupReply instanceof Reply.SimpleError error && !error.code().equals("ERR")) {
      reply = error;
    }
    if (--pendingCount == 0) {
      askFurtherGroups();
    }
  }
}
