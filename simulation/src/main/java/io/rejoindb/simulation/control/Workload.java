package io.rejoindb.simulation.control;

import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.kernel.SeededRandom;

/**
 * Clients that send writes and reads to every session from its start to just after its end, so
 * deposed leaders and zombies get as many requests as the true leader.
 */
public final class Workload implements Observer {
  private static final int MAX_BURST_SIZE = 4;

  private final Cluster cluster;
  private final SeededRandom random;
  private final long meanInterval;
  private final int maxPaddingByteCount;

  public Workload(Cluster cluster, long meanInterval, int maxPaddingByteCount) {
    this.cluster = cluster;
    this.random = cluster.getEnvironment().random().fork();
    this.meanInterval = meanInterval;
    this.maxPaddingByteCount = maxPaddingByteCount;
  }

  @Override
  public void onServingStarted(CoreHost core, ServingSession session) {
    scheduleBurst(core, session, random.drawExponential(meanInterval / 16));
  }

  /** Some acknowledged positions reach the other groups, as by gossip. */
  @Override
  public void onWriteAcknowledged(CoreHost core, ClientRequest write, LogPosition position) {
    if (random.drawChance(0.2)) {
      cluster.getWatermarks().recordPosition(write.getSession().history(), position);
    }
  }

  private void scheduleBurst(CoreHost core, ServingSession session, long delay) {
    cluster.getEnvironment().loop().schedule(delay, () -> sendBurst(core, session));
  }

  private void sendBurst(CoreHost core, ServingSession session) {
    int requestCount = random.drawChance(0.7) ? 1 : random.nextInt(2, MAX_BURST_SIZE + 1);
    for (int i = 0; i < requestCount; i++) {
      if (random.drawChance(0.6)) {
        cluster.submitWrite(core, session, random.nextInt(maxPaddingByteCount + 1));
      } else {
        cluster.submitRead(core, session);
      }
    }
    if (session.equals(core.getSession())) {
      scheduleBurst(core, session, random.drawExponential(meanInterval));
    }
  }
}
