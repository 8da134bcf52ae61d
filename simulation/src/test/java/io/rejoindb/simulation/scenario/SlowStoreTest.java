package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One member's store and log progress at different speeds. */
class SlowStoreTest {
  private final Environment environment = Environment.create(0, Trace.Output.NONE);
  private final EventLoop loop = environment.loop();
  private final Group group =
      Group.create(environment, new Group.Shape(5, 1), Scenario.SETTINGS, Checkers.Scope.ALL);
  private final Script script = new Script(group);
  private CoreHost leader;

  @BeforeEach
  void createGroup() {
    script.createGroup("A");
    script.requireCompaction();
    leader = group.cluster().listServingCores().getFirst();
  }

  @Test
  void handoverSkipsAStandbyWithAnApplyBacklog() {
    createBacklogAtStandby();

    leader.getProcess().stop(SECOND);

    assertThat(loop.runUntil(this::canSuccessorAnswer, SECOND)).isTrue();
  }

  @Test
  void standbyThatIsElectedWithAnApplyBacklogHandsOver() {
    createBacklogAtStandby();

    leader.getProcess().crash(ExitCause.KILLED);

    assertThat(loop.runUntil(this::canSuccessorAnswer, 4 * SECOND)).isTrue();
  }

  @Test
  void aMemberWithAnApplyBacklogIsNoSnapshotSource() {
    script.withholdSnapshotsFrom("E");
    String firstSource = withholdNextOffer();

    script.listProcesses(firstSource).getFirst().setApplyDelay(9 * SECOND);
    script.requireWrite();
    loop.runFor(3 * SECOND);

    assertThat(withholdNextOffer()).isNotEqualTo(firstSource);
  }

  @Test
  void aReceiverThatInstallsNoSnapshotIsOfferedEverySource() {
    script.withholdSnapshotsFrom("E");
    loop.runFor(10 * SECOND);

    assertThat(withholdOffers(9)).containsOnly("B", "C", "D");
  }

  @Test
  void aRestartedReceiverIsOfferedItsFirstSource() {
    script.withholdSnapshotsFrom("E");
    String firstSource = withholdNextOffer();
    loop.runFor(10 * SECOND);
    script.cutPower("E");
    loop.runFor(SECOND);
    script.restart("E");

    assertThat(withholdOffers(9)).containsOnly(firstSource);
  }

  @Test
  void leaderWhoseStoreWaitsForSpaceHandsOverAfterTheStorageTimeout() {
    script.requireWrite();
    script.settle();
    leader.getProcess().getVolume().getDevice().setFull(true);
    leader.getStorage().flushStore();
    script.requireWrite();
    script.settle();
    script.check(
        "only the store of A waits",
        leader.getStorage().getDurableIndex().isAfter(leader.getStatus().appliedIndex()));

    assertThat(loop.runUntil(this::canSuccessorAnswer, 3 * SECOND)).isTrue();
  }

  private List<String> withholdOffers(int offerCount) {
    return Stream.generate(this::withholdNextOffer).limit(offerCount).toList();
  }

  /** Drops all snapshot offers from now on, and returns the source that the next one names. */
  private String withholdNextOffer() {
    List<String> sourceNames = new ArrayList<>();
    script.dropMessages((_, _, message) ->
        message instanceof Message.SnapshotOffer offer
            && sourceNames.add(offer.source().name().value()));
    script.require("a snapshot offer", () -> !sourceNames.isEmpty());
    return sourceNames.getFirst();
  }

  private void createBacklogAtStandby() {
    String standbyName = requireNonNull(leader.getStandby()).name().value();
    script.listProcesses(standbyName).getFirst().setApplyDelay(9 * SECOND);
    script.requireWrite();
    loop.runFor(3 * SECOND / 2);
  }

  private boolean canSuccessorAnswer() {
    return group.cluster().listServingCores().stream()
        .anyMatch(core -> {
          ServingSession session = requireNonNull(core.getSession());
          return !core.equals(leader)
              && core.getStatus().appliedIndex().isAtLeast(session.startIndex());
        });
  }
}
