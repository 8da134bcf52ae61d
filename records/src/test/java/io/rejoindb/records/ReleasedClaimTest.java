package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.ServingOptions;
import io.rejoindb.records.moves.MoveRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A group claims the slots of a lost group, and then moves them. */
class ReleasedClaimTest {
  private static final SlotSet SLOTS = SteppedCluster.getSlotOfTag("t");
  private static final String DISPUTE_ERROR = "NOTAPPLIED another group also owns";

  private final SteppedCluster cluster =
      new SteppedCluster(4, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group lost = cluster.groups.get(0);
  private final Group claimant = cluster.groups.get(1);
  private final Group target = cluster.groups.get(2);
  private final Group secondTarget = cluster.groups.get(3);

  ReleasedClaimTest() {
    lost.call("SET {t} old");
    cluster.isolateGroups(lost);
    assertThat(claimant.claimSlots(SLOTS, lost.id).accepted()).isTrue();
    claimant.call("SET {t} new");
  }

  @Test
  void returnedGroupRefusesTheSlotsBeforeTheirTargetPublishesThem() {
    claimant.moveSlots(SLOTS, target);
    publishHints(claimant);

    assertThat(lost.call("GET {t}")).contains(DISPUTE_ERROR);
    lost.replica.restartSession();
    assertThat(lost.call("GET {t}")).contains(DISPUTE_ERROR);
    assertThat(lost.call("SET {t} later")).contains(DISPUTE_ERROR);
  }

  @Test
  void targetRefusesAnImportOfSlotsThatTheClaimantHasReleased() {
    claimant.moveSlots(SLOTS, target);
    cluster.isolateGroups();
    lost.receivesReleaseHints = false;
    publishHints(claimant);

    RequestResult result = lost.startMove(SLOTS, secondTarget);

    assertThat(result.accepted()).as(result.detail()).isFalse();
    assertThat(result.detail()).contains("group 1 owns slots " + SLOTS + " too");
    assertThat(secondTarget.getOwnership().moves()).isEmpty();
  }

  @Test
  void resolutionExceedsTheReleaseOfALostSource() {
    claimant.moveSlots(SLOTS, target);
    publishHints(claimant);
    cluster.isolateGroups(claimant, target);

    resolveDisputes(claimant.id, target.id);

    assertThat(lost.call("GET {t}")).isEqualTo("old");
  }

  @Test
  void resolutionContinuesAfterTheVersionsOfAnImportThatWasLost() {
    int entryCount = target.replica.log.size();
    claimant.moveSlots(SLOTS, target);
    target.call("SET {t} moved");
    long lostVersion = Long.parseLong(target.call("RJ.VERSION {t}"));
    publishHints(claimant);
    cluster.isolateGroups();
    target.forceRecover(entryCount);
    target.call("DBSIZE");

    resolveDisputes();

    assertThat(lost.call("SET {t} later")).isEqualTo("OK");
    assertThat(Long.parseLong(lost.call("RJ.VERSION {t}"))).isGreaterThan(lostVersion);
  }

  @Test
  void laterOwnersServeTheSlotsWithoutASurvey() {
    Group source = claimant;
    for (Group owner : List.of(target, secondTarget, claimant)) {
      cluster.isolateGroups(lost);
      source.moveSlots(SLOTS, owner);
      cluster.isHeld = message -> message.request() instanceof MoveRequest.Survey;
      cluster.messages.clear();
      publishHints(source);
      owner.replica.restartSession();
      cluster.runFor(Duration.ofSeconds(2));

      assertThat(cluster.messages).isEmpty();
      assertThat(owner.call("GET {t}")).isEqualTo("new");
      source = owner;
    }
  }

  private void publishHints(Group group) {
    group.publishHints();
    cluster.runFor(Duration.ofMillis(10));
  }

  private void resolveDisputes(GroupId... lostGroups) {
    RequestResult result =
        cluster.awaitResult(callback -> lost.mover.resolveDisputes(List.of(lostGroups), callback));
    assertThat(result.accepted()).as(result.detail()).isTrue();
  }
}
