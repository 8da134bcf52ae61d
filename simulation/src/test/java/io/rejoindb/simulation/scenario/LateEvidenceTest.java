package io.rejoindb.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Every data volume is rolled back, and the proof arrives after the group has recovered. */
class LateEvidenceTest {
  /** What the original volumes commit after they were copied, besides writes. */
  enum LostEvent {
    NONE,
    /** Its term is that of the recovery from the copies. */
    ELECTION,
    /** It has the position of the recovery from the copies. */
    RECOVERY,
    /** Their terms and indexes lie beyond the log of the copies. */
    LATE_RECOVERIES
  }

  private final Group group =
      Group.create(
          Environment.create(0, Trace.Output.NONE),
          new Group.Shape(5, 1),
          Scenario.SETTINGS,
          Checkers.Scope.NONE);
  private final Script script = new Script(group);
  private Map<Member, SimulatedVolume> originals;

  @BeforeEach
  void createGroup() {
    script.createGroup("A");
    script.activateLatestFormat();
    group.checkers().faultBound().tolerateExcess();
  }

  @ParameterizedTest
  @MethodSource("listLostEventsAndWriteCounts")
  void aLateWitnessStopsTheGroup(LostEvent event, int laterWriteCount) {
    serveFromCopies(event, laterWriteCount, () -> {});

    script.restart("W");

    if (event == LostEvent.LATE_RECOVERIES && laterWriteCount == 1) {
      // The members cannot tell the witness's later membership from one that supersedes them.
      script.require(
          "ABCDE exit",
          () -> script.listProcesses("ABCDE").stream().noneMatch(ReplicaProcess::isRunning));
      script.restart("ABCDE");
      script.requireObstacleOnAnyMember(RecoveryObstacle.Kind.BEHIND_WATERMARK);
    } else {
      requireStop();
    }
    script.settle();
    script.cutPower("ABCDEW");
    script.restart("ABCDE");
    script.requireRefusal();
  }

  @ParameterizedTest
  @MethodSource("listLostEventsAndWriteCounts")
  void aLateObserverStopsTheGroup(LostEvent event, int laterWriteCount) {
    List<Watermark> lateWatermarks = new ArrayList<>();
    serveFromCopies(
        event,
        laterWriteCount,
        () ->
            lateWatermarks.add(
                group.cluster().listServingCores().getFirst().getStatus().findWatermark()));

    // The members report their own positions first, which must not replace the evidence.
    lateWatermarks.forEach(group.cluster().getWatermarks()::recordWatermark);
    script.recordWatermark();

    requireStop();
  }

  @ParameterizedTest
  @MethodSource("listLostEventsAndWriteCounts")
  void anOriginalVolumeStopsTheGroup(LostEvent event, int laterWriteCount) {
    serveFromCopies(event, laterWriteCount, () -> {});
    Member last = script.listProcesses("E").getFirst().getMember();

    script.cutPower("E");
    script.startOn(Map.of(last, originals.get(last)));

    requireStop();
  }

  @Test
  void theStopSurvivesARestartOfEveryMemberWithoutTheWitness() {
    stopWithLateWitness();

    script.cutPower("ABCDEW");
    script.restart("ABCDE");

    requireStop();
  }

  @Test
  void aForcedRecoveryKeepsTheLogThatServedLast() {
    stopWithLateWitness();

    group.operator().forceRecover();

    requireLastingConvergence();
  }

  @Test
  void theOriginalVolumesServeOnceTheyAreAttached() {
    stopWithLateWitness();
    script.cutPower("ABCDE");

    script.startOn(originals);

    requireLastingConvergence();
  }

  @Test
  void aWitnessThatMissedARecoveryRejoins() {
    script.requireWrite();
    script.cutPower("ABCDEW");
    script.restart("ABCDE");
    script.requireCompaction();

    requireLastingConvergence();

    assertThat(script.countEvents(ReplicaEvent.Kind.DIVERGED)).isZero();
  }

  static Stream<Arguments> listLostEventsAndWriteCounts() {
    return Stream.of(LostEvent.values())
        .flatMap(event -> Stream.of(Arguments.of(event, 1), Arguments.of(event, 300)));
  }

  private void stopWithLateWitness() {
    serveFromCopies(LostEvent.NONE, 1, () -> {});
    script.restart("W");
    requireStop();
  }

  private void serveFromCopies(LostEvent event, int laterWriteCount, Runnable beforePowerCut) {
    var copies = script.copyVolumes("ABCDE");
    switch (event) {
      case NONE -> {}
      case ELECTION -> script.transferLeadership("B");
      case RECOVERY -> script.restartAndRecover("ABCDEW");
      case LATE_RECOVERIES -> {
        script.requireCompaction();
        script.restartAndRecover("ABCDEW");
        script.restartAndRecover("ABCDEW");
      }
    }
    script.requireCompaction();
    beforePowerCut.run();
    script.cutPower("ABCDEW");
    originals = script.getVolumes("ABCDE");
    script.startOn(copies);
    for (int i = 0; i < laterWriteCount; i++) {
      script.requireWrite();
    }
  }

  private void requireStop() {
    script.requireObstacle("ABCDE", RecoveryObstacle.Kind.DIVERGED);
    script.requireRefusal();
  }

  private void requireLastingConvergence() {
    script.requireConvergence();
    script.recordWatermark();
    script.restartAndRecover("ABCDEW");
  }
}
