package io.rejoindb.consensus.health;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.Latencies;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.state.WriteTracker;
import io.rejoindb.consensus.status.MemberHealth;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which data members are <em>degraded</em>: as the leader they would be over twice as slow
 * as the median of the others, plus a margin. If all are slow, none is degraded.
 */
public final class HealthMonitor {
  /** The margin is this part of the election timeout: 5 ms by default. */
  private static final int MARGIN_DIVISOR = 60;

  /** A degraded member recovers below this share of the threshold. */
  private static final double RECOVERY_SHARE = 0.7;

  private static final int PROBES_PER_SAMPLE = 4;

  /** Without writes, one sample in this many counts as a quick sync, so that old ones expire. */
  private static final int IDLE_SAMPLES_PER_SYNC = 10;

  private final Peer self;
  private final Timers timers;
  private final WriteTracker writes;
  private final PeerProber prober;
  private final Timer probeTimer;
  private final MovingMedian sync = new MovingMedian();
  private final MovingMedian scheduling = new MovingMedian();
  private final Set<Peer> degradedPeers = new HashSet<>();

  private Map<Peer, Latencies> latencies = Map.of();
  private long probeCount;
  private long latenessSum;
  private long idleSampleCount;

  public HealthMonitor(Peer self, Timers timers, WriteTracker writes, PeerProber prober) {
    this.self = self;
    this.timers = timers;
    this.writes = writes;
    this.prober = prober;
    this.probeTimer = timers.startTimer(0);
  }

  public boolean isDegraded(@Nullable Peer peer) {
    return degradedPeers.contains(peer);
  }

  public List<MemberHealth> describeMembers() {
    return latencies.entrySet().stream()
        .map(entry ->
            new MemberHealth(entry.getKey(), entry.getValue(), findDegradedReason(entry.getKey())))
        .toList();
  }

  @Nullable String findDegradedReason(Peer peer) {
    return isDegraded(peer) ? requireNonNull(latencies.get(peer)).describeLargestPart() : null;
  }

  /** Returns false for a peer that is not measured. */
  boolean isHealthy(Peer peer) {
    return latencies.containsKey(peer) && !isDegraded(peer);
  }

  long estimateLeaderLatency(Peer peer) {
    Latencies measured = latencies.get(peer);
    return measured == null ? 0 : measured.estimateLeaderLatency();
  }

  public void tick() {
    if (probeTimer.isRunning()) {
      return;
    }
    latenessSum += timers.now() - probeTimer.getDeadline();
    // A fixed interval could stay in phase with the period of a CPU quota.
    probeTimer.start(timers.drawBackoff(timers.getTiming().heartbeatInterval()));
    if (++probeCount % PROBES_PER_SAMPLE == 0) {
      takeLocalSamples();
    }
    Latencies own =
        new Latencies(
            sync.getMedian(),
            prober.getRoundTrip(),
            prober.getRetransmission(),
            scheduling.getMedian());
    prober.sendPing(own);
    latencies = prober.listPeerLatencies();
    latencies.put(self, own);
    degradedPeers.retainAll(latencies.keySet());
    latencies.keySet().forEach(this::classifyMember);
  }

  private void takeLocalSamples() {
    scheduling.addSample(latenessSum / PROBES_PER_SAMPLE);
    latenessSum = 0;
    long syncLatency = writes.takeMeanLatency();
    idleSampleCount = syncLatency == 0 ? idleSampleCount + 1 : 0;
    if (idleSampleCount % IDLE_SAMPLES_PER_SYNC == 0) {
      sync.addSample(syncLatency);
    }
  }

  private void classifyMember(Peer peer) {
    long[] others =
        latencies.keySet().stream()
            .filter(other -> !other.equals(peer))
            .mapToLong(this::estimateLeaderLatency)
            .toArray();
    long threshold =
        2 * MovingMedian.computeLowerMedian(others)
            + timers.getTiming().electionTimeout() / MARGIN_DIVISOR;
    // Two members cannot tell which end of their link is slow.
    if (others.length >= 2
        && estimateLeaderLatency(peer) > (isDegraded(peer) ? RECOVERY_SHARE : 1) * threshold) {
      degradedPeers.add(peer);
    } else {
      degradedPeers.remove(peer);
    }
  }
}
