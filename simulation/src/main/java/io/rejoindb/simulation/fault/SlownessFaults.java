package io.rejoindb.simulation.fault;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.network.Links;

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

  void slowLinks(ReplicaProcess process) {
    Links links = context.getGroup().cluster().getNetwork().getLinks();
    Address address = process.getAddress();
    links.setSendDelay(address, random.drawLogUniform(5 * MILLISECOND, 150 * MILLISECOND));
    links.setLossRate(address, random.nextDouble(0.2));
    context.scheduleUndo(
        2 * context.drawLongDuration(),
        () -> {
          links.setSendDelay(address, 0);
          links.setLossRate(address, 0);
        });
  }

  void throttleCpu(ReplicaProcess process) {
    EventLoop loop = context.getGroup().environment().loop();
    long duration = 2 * context.drawLongDuration();
    long endTime = loop.getTime() + duration;
    double cpuShare = random.nextDouble(0.05, 0.6);
    process.setCpuWaitRatio(1 / cpuShare - 1);
    context.scheduleUndo(duration, () -> process.setCpuWaitRatio(0));
    process.throttle(
        cpuShare, random.nextBoolean(), () -> context.isActive() && loop.getTime() < endTime);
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
