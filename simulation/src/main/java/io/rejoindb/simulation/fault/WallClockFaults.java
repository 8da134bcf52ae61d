package io.rejoindb.simulation.fault;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import java.util.HashSet;
import java.util.Set;

/**
 * Gives the processes of the witnesses, and of up to a minority of the data seats, wall clocks that
 * are wrong and keep jumping. This lasts the whole run: the group must converge regardless.
 */
public final class WallClockFaults implements Observer {
  private static final long MAX_SKEW = 365 * 86_400 * SECOND;

  private final EventLoop loop;
  private final SeededRandom random;
  private final long meanJumpInterval;
  private final Set<Integer> seatIndexes = new HashSet<>();

  public WallClockFaults(Environment environment, int dataMemberCount) {
    loop = environment.loop();
    random = environment.random().fork();
    meanJumpInterval = random.drawLogUniform(100 * MILLISECOND, 100 * SECOND);
    for (int count = random.nextInt(dataMemberCount / 2 + 1); count > 0; count--) {
      seatIndexes.add(random.nextInt(dataMemberCount));
    }
  }

  @Override
  public void onProcessStarted(ReplicaProcess process) {
    if (process.getMember().isWitness() || seatIndexes.contains(process.getMember().seatIndex())) {
      stepClock(process);
    }
  }

  private void stepClock(ReplicaProcess process) {
    if (process.isRunning()) {
      long skew = random.drawLogUniform(MILLISECOND, MAX_SKEW);
      process.getClocks().setWallSkew(random.nextBoolean() ? skew : -skew);
      loop.schedule(random.drawExponential(meanJumpInterval), () -> stepClock(process));
    }
  }
}
