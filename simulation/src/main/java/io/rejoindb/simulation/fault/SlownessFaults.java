package io.rejoindb.simulation.fault;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.SeededRandom;

/** Members that work, but slowly. */
final class SlownessFaults {
  private final FaultContext context;
  private final ProcessFaults processFaults;
  private final SeededRandom random;

  SlownessFaults(FaultContext context, ProcessFaults processFaults) {
    this.context = context;
    this.processFaults = processFaults;
    this.random = context.getRandom();
  }

  void slowDisk(ReplicaProcess process) {
    long duration = context.drawLongDuration();
    process.setSyncDelay(random.drawLogUniform(50 * MILLISECOND, SECOND));
    context.scheduleUndo(duration, () -> process.setSyncDelay(0));
    context.scheduleFault(
        random.drawLogUniform(100 * MILLISECOND, duration), () -> flushStore(process));
  }

  private void flushStore(ReplicaProcess process) {
    CoreHost core = process.getCore();
    if (core != null) {
      core.getStorage().flushStore();
      if (random.nextBoolean()) {
        context.scheduleFault(
            random.nextLong(30 * MILLISECOND), () -> process.crash(processFaults.drawCrashCause()));
      }
    }
  }
}
