package io.rejoindb.simulation.fault;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;

/** Makes each of a run's first leaders hand over to its standby, beside the other faults. */
public final class RepeatedHandovers implements Observer {
  /** The seeds that are multiples of this number have such handovers. */
  public static final int SEED_INTERVAL = 8;

  private final SeededRandom random;
  private int remainingCount = 8;

  public RepeatedHandovers(Environment environment) {
    random = environment.random().fork();
  }

  @Override
  public void onServingStarted(CoreHost core, ServingSession session) {
    if (remainingCount-- > 0) {
      core.getProcess()
          .schedule(
              random.nextLong(500 * MILLISECOND),
              () -> core.deliver(replica -> replica.transferLeadership(null)));
    }
  }
}
