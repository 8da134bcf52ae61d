package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group with the default timeouts, of which a process or a disk stays silent. */
class SilentMemberTest {
  private final Environment environment = Environment.create(0, Trace.Output.NONE);

  @Test
  void groupSurvivesConsecutivePlannedStops() {
    assertThat(writeAfterPlannedStops(SECOND)).isTrue();
  }

  @Test
  void groupSurvivesSimultaneousPlannedStops() {
    assertThat(writeAfterPlannedStops(0)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "The silent member may hold the last copy of a write",
      withExceptions = AssertionError.class)
  void groupRecoversFromAPowerCutWithoutOneMember() {
    Script script = createGroup(5);
    script.cutPower("ABCDEW");
    script.restart("ABCDW");

    assertThat(script.tryWrite()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Members with hung disks keep their votes until the absence timeout",
      withExceptions = AssertionError.class)
  void groupSurvivesACrashSoonAfterTwoDisksHaveHung() {
    Script script = createGroup(5);
    script.setDisksHung("DE", true);
    script.requireWrite();
    environment.loop().runFor(10 * SECOND);
    script.cutPower("B");
    script.restart("B");
    script.submitWrites();
    environment.loop().runFor(60 * SECOND);

    assertThat(script.tryWrite()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A recovery promotes no learner, so it needs the witness",
      withExceptions = AssertionError.class)
  void groupRecoversIfItsWitnessStopsDuringAnAdmission() {
    Script script = createGroup(3);
    script.cutPower("C");
    script.dropMessages((_, _, message) -> {
      if (message instanceof Message.Append append
          && append.entries().stream().anyMatch(MembershipEntry.class::isInstance)) {
        script.listProcesses("W").forEach(ReplicaProcess::pause);
      }
      return false;
    });
    script.restart("C");
    script.require("the witness is paused", script.listProcesses("W").getFirst()::isPaused);
    environment.loop().runFor(60 * SECOND);

    assertThat(script.tryWrite()).isTrue();
  }

  @ParameterizedTest(name = "writes hang too: {0}")
  @ValueSource(booleans = {true, false})
  void leaderWithAHungDiskHandsOverUnderReads(boolean areWritesHung) {
    Script script = createGroup(5);
    script.setDisksHung("A", areWritesHung);
    ReplicaProcess leader = script.listProcesses("A").getFirst();

    leader.getCore().getStorage().blockRead();
    environment.loop().runFor(6 * SECOND);

    assertThat(leader.getCore().getSession()).as("the session of A").isNull();
    script.requireWrite();
  }

  @Test
  void memberReportsADiskThatHangsDuringACopy() {
    Script script = createGroup(5);
    script.requireCompaction();
    script.cutPower("E");
    script.startEmpty("E");
    script.listProcesses("E").getFirst().setImageDelay(60 * SECOND);
    script.requireEvent(ReplicaEvent.Kind.SNAPSHOT_FETCH_STARTED);
    script.settle();

    script.setDisksHung("E", true);

    script.requireEvent(ReplicaEvent.Kind.STORAGE_STALLED);
  }

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(longs = {10, 250})
  void groupRecoversOnSwappedVolumesIfOneMemberWasKilledFirst(long intervalMillis) {
    assertThat(writeAfterSwap(intervalMillis * SECOND / 1000)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A donated volume cannot store the membership that would promote E",
      withExceptions = AssertionError.class)
  void groupRecoversOnSwappedVolumesIfOneMemberWasAbsent() {
    assertThat(writeAfterSwap(2 * SECOND)).isTrue();
  }

  /** Kills E and, after {@code interval}, all others. C and D restart on each other's volumes. */
  private boolean writeAfterSwap(long interval) {
    Script script = createGroup(5);
    environment.loop().runFor(SECOND);
    script.listProcesses("E").getFirst().crash(ExitCause.KILLED);
    environment.loop().runFor(interval);
    script.cutPower("ABCDW");
    script.startSwapped(script.getVolumes("CD"));
    script.restart("ABEW");
    return script.tryWrite();
  }

  /** Stops a follower and, after {@code interval}, the witness, and restarts both. */
  private boolean writeAfterPlannedStops(long interval) {
    Script script = createGroup(5);
    script.partition("E");
    script.listProcesses("B").getFirst().stopAfterBarrier(SECOND / 10);
    environment.loop().runFor(interval);
    script.listProcesses("W").getFirst().stopAfterBarrier(SECOND / 10);
    script.require(
        "B and W exit",
        () -> script.listProcesses("BW").stream().noneMatch(ReplicaProcess::isRunning));
    script.restart("BW");
    return script.tryWrite();
  }

  private Script createGroup(int dataMemberCount) {
    Script script =
        new Script(
            Group.create(
                environment,
                new Group.Shape(dataMemberCount, 1),
                Scenario.createSettings(Timing.DEFAULT),
                Checkers.Scope.ALL));
    script.createGroup("A");
    script.activateLatestFormat();
    return script;
  }
}
