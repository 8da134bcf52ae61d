package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotSet;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.moves.MoveReply;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.ChangeBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A group releases its last slot and acquires another in one log entry. */
class FeedExchangeTest {
  private static final SlotSet RELEASED_SLOTS = SteppedCluster.getSlotOfTag("a");
  private static final SlotSet ACQUIRED_SLOTS = SteppedCluster.getSlotOfTag("b");

  private final SteppedCluster cluster =
      new SteppedCluster(2, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group peer = cluster.groups.get(0);
  private final Group group = cluster.groups.get(1);

  @Test
  void oldStreamEndsWithTheReleaseAndTheNewOneHasTheAcquisition() {
    peer.moveSlots(RELEASED_SLOTS, group);
    String peerCursor = cluster.readBatch(peer, "NOW").cursor();
    ChangeBatch start = cluster.readBatch(group, "NOW");
    exchangeSlots();
    group.call("SET {b} value");

    ChangeBatch end = cluster.readBatch(group, start.cursor());

    assertThat(listChanges(end)).singleElement().isInstanceOf(Change.Release.class);
    assertThat(end.state()).isEqualTo(ChangeBatch.State.ENDED);
    Change.Release handoff =
        (Change.Release) listChanges(cluster.readBatch(peer, peerCursor)).getFirst();
    ChangeBatch next =
        cluster.readBatch(group, cluster.readBatch(group, handoff.targetCursor()).cursor());
    assertThat(next.stream()).isNotEqualTo(start.stream());
    assertThat(listChanges(next))
        .hasExactlyElementsOfTypes(Change.Acquire.class, Change.StringWrite.class);
  }

  /** Delays the release until the request to acquire can join it in one entry. */
  private void exchangeSlots() {
    cluster.startMoveAndHold(ACQUIRED_SLOTS, MoveRequest.Acquire.class::isInstance);
    SteppedCluster.Message acquire =
        cluster.messages.stream().filter(cluster.isHeld).findFirst().orElseThrow();
    assertThat(group.startMove(RELEASED_SLOTS, peer).accepted()).isTrue();
    cluster.isHeld = message -> message.request() instanceof MoveRequest.Acquire || isFrozen(group);
    cluster.runUntil(() -> isFrozen(group));
    while (!group.getOwnership().getOwnedSlots().equals(ACQUIRED_SLOTS)) {
      group.replica.runUntilIdle();
      peer.replica.runUntilIdle();
      SteppedCluster.Message copy =
          cluster.messages.stream()
              .filter(message -> message.target().equals(peer.id))
              .findFirst()
              .orElseThrow();
      cluster.messages.remove(copy);
      peer.mover.handleRequest(
          copy.request(),
          reply -> {
            copy.callback().accept(reply);
            if (reply instanceof MoveReply.Importing state && state.readyFreezeNumber() > 0) {
              group.mover.handleRequest(acquire.request(), _ -> {});
            }
          });
      peer.replica.runUntilIdle();
      group.replica.runUntilIdle();
    }
    cluster.isHeld = _ -> false;
    cluster.finishMoves();
  }

  private static boolean isFrozen(Group source) {
    return source.getOwnership().moves().stream()
        .anyMatch(move -> move.step() == SlotMove.Step.FROZEN);
  }

  private static List<Change> listChanges(ChangeBatch batch) {
    return batch.transactions().stream().flatMap(each -> each.changes().stream()).toList();
  }
}
