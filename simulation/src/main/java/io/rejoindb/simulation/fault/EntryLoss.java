package io.rejoindb.simulation.fault;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.kernel.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces all volumes of a group by an earlier copy of one, and forces a recovery from that copy.
 */
public final class EntryLoss {
  private static final long FORCE_INTERVAL = 500 * MILLISECOND;

  private final Group group;
  private final EventLoop loop;
  private int remainingCount = 2;
  private @Nullable Runnable pendingLoss;
  private boolean isUnderWay;
  private boolean isStopped;

  public EntryLoss(Group group) {

    this.group = group;
    loop = group.environment().loop();
  }

  /** Loses what the group commits during {@code duration} from now. */
  public void loseEntries(long duration) {
    prepareLoss(loss -> loop.schedule(duration, loss));
  }

  /** Loses what the group commits from now until {@link #triggerLoss}. */
  public void loseEntriesUntilTrigger() {
    prepareLoss(loss -> pendingLoss = loss);
  }

  public void triggerLoss() {
    if (pendingLoss != null) {
      loop.schedule(0, pendingLoss);
      pendingLoss = null;
    }
  }

  private void prepareLoss(Consumer<Runnable> onPrepared) {
    List<CoreHost> leaders = group.cluster().listServingCores();
    if (isUnderWay
        || leaders.size() != 1
        || !leaders.getFirst().getStorage().getRows().getFormat().equals(GroupFormat.LATEST)
        || remainingCount-- <= 0) {
      return;
    }
    isUnderWay = true;
    ReplicaProcess leader = leaders.getFirst().getProcess();
    SimulatedVolume copy = group.cluster().copyVolume(leader.getVolume());
    onPrepared.accept(() -> replaceVolumes(leader.getMember(), copy));
  }

  public void stop() {
    isStopped = true;
  }

  private void replaceVolumes(Member survivor, SimulatedVolume copy) {
    if (isStopped) {
      return;
    }
    group
        .environment()
        .trace()
        .recordDecision("fault", () -> "all volumes are lost, except " + copy);
    group.environment().counters().increment(FaultKind.FORCE_RECOVER);
    group.cluster().listProcesses().forEach(process -> process.crash(ExitCause.KILLED));
    for (Member member : group.scheduler().listMembers()) {
      group
          .scheduler()
          .start(member, member.equals(survivor) ? copy : group.cluster().createVolume());
      group.scheduler().publishAddress(member);
    }

    loop.schedule(FORCE_INTERVAL / 2, () -> forceRecovery(survivor));
  }

  /** Another member may have a log from before format 4, which force-recover refuses. */
  private void forceRecovery(Member survivor) {
    isUnderWay = !isStopped && group.cluster().listServingCores().isEmpty();
    if (isUnderWay) {
      if (group.scheduler().findResponsiveCore(survivor) != null) {
        group.operator().forceRecover();
      }
      loop.schedule(FORCE_INTERVAL, () -> forceRecovery(survivor));
    }
  }
}
