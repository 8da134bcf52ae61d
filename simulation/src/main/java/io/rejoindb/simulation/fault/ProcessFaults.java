package io.rejoindb.simulation.fault;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.simulation.control.Scheduler;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.SeededRandom;

/** Crashes, pauses and moves. None of them is damage, so none has a bound. */
final class ProcessFaults {
  private static final int MAX_OPERATIONS_BEFORE_CRASH = 40;

  private final FaultContext context;
  private final Supervisor supervisor;
  private final Scheduler scheduler;
  private final SeededRandom random;

  ProcessFaults(FaultContext context, Supervisor supervisor) {
    this.context = context;
    this.supervisor = supervisor;
    this.scheduler = context.getGroup().scheduler();
    this.random = context.getRandom();
  }

  ExitCause drawCrashCause() {
    return random.nextBoolean() ? ExitCause.KILLED : ExitCause.POWER_LOSS;
  }

  void stopGracefully(ReplicaProcess process) {
    long gracePeriod = random.drawLogUniform(MILLISECOND, 200 * MILLISECOND);
    // Half of the stops skip the barrier, like those of an earlier release, and can cost the
    // quorum.
    if (gracePeriod % 2 == 0) {
      process.stopAfterBarrier(gracePeriod);
    } else {
      process.stop(gracePeriod);
    }
  }

  void cutPower() {
    double share = random.drawChance(0.6) ? 1 : 0.7;
    long spread = random.nextBoolean() ? 1 : context.drawDuration();
    boolean graceful = random.drawChance(0.15);
    ExitCause cause = drawCrashCause();
    for (ReplicaProcess process : context.getGroup().cluster().listProcesses()) {
      if (random.drawChance(share)) {
        Runnable end = graceful ? () -> stopGracefully(process) : () -> process.crash(cause);
        context.scheduleFault(random.nextLong(spread), end);
      }
    }
  }

  void crashAtDiskOperation(ReplicaProcess process) {
    process.crashAfter(random.nextInt(MAX_OPERATIONS_BEFORE_CRASH), drawCrashCause());
    context.scheduleUndo(context.drawLongDuration(), process.getDisk()::cancelFaults);
  }

  void restartAtOnce(Member member) {
    scheduler.getProcess(member).crash(drawCrashCause());
    supervisor.ensureRunning(member);
  }

  void crashAtStart(Member member) {
    restartAtOnce(member);
    crashAtDiskOperation(scheduler.getProcess(member));
  }

  void keepDown(Member member) {
    supervisor.suspendRestarts(member, context.drawLongDuration());
    scheduler.getProcess(member).crash(drawCrashCause());
  }

  void pause(ReplicaProcess process, long duration, boolean stopsClock) {
    if (process.isPaused()) {
      return;
    }
    long start = getTime();
    process.pause();
    context.scheduleUndo(
        duration,
        () -> {
          process.hidePause(stopsClock ? getTime() - start : 0);
          process.resume();
        });
  }

  void changeAddress(Member member) {
    scheduler.getProcess(member).crash(drawCrashCause());
    scheduler.start(member, supervisor.chooseVolume(member), scheduler.drawFreeAddress());
    supervisor.publishAddress(member);
  }

  void startOnLockedVolume(Member member) {
    ReplicaProcess predecessor = scheduler.getProcess(member);
    supervisor.start(member, supervisor.chooseVolume(member));
    context.scheduleFault(context.drawDuration(), () -> predecessor.crash(ExitCause.KILLED));
  }

  private long getTime() {
    return context.getGroup().environment().loop().getTime();
  }
}
