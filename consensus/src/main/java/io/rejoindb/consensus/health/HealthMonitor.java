package io.rejoindb.consensus.health;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.Latencies;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.state.LeaderContact;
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

  /** Without writes, one sample in this many counts as a quick sync, so that old ones expire. */
  private static final int IDLE_SAMPLES_PER_SYNC = 10;

  private final Peer self;
  private final Timers timers;
  private final LeaderContact leaderContact;
  private final WriteTracker writes;
  private final PeerProber prober;
  private final ProbeSchedule schedule;
  private final MovingMedian sync;
  private final MovingMedian scheduling;
  private final SlowMembers slowMembers;
  private final DiskCongestion congestion;
  private final Set<Peer> degradedPeers = new HashSet<>();

  private Map<Peer, Latencies> latencies = Map.of();
  private long nextLocalSampleTime;
  private long probeCount;
  private long latenessSum;
  private long idleSampleCount;

  public HealthMonitor(
      Peer self,
      Timers timers,
      LeaderContact leaderContact,
      WriteTracker writes,
      PeerProber prober,
      ProbeSchedule schedule) {
    this.self = self;
    this.timers = timers;
    this.leaderContact = leaderContact;
    this.writes = writes;
    this.prober = prober;
    this.schedule = schedule;
    this.slowMembers = new SlowMembers(timers.getTiming());
    this.congestion = new DiskCongestion(timers);
    this.sync = new MovingMedian(schedule);
    this.scheduling = new MovingMedian(schedule);
  }

  /** Returns the highest latency that still counts as similar to {@code baseline}. */
  static long computeThreshold(long baseline, Timing timing) {
    return 2 * baseline + timing.electionTimeout() / MARGIN_DIVISOR;
  }

  public boolean isDegraded(@Nullable Peer peer) {
    return degradedPeers.contains(peer);
  }

  /** Returns whether fewer syncs would speed up all members. A degraded one needs a hedge more. */
  public boolean areDisksCongested() {
    return congestion.isCongested() && degradedPeers.isEmpty();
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

  boolean isSlow(Peer peer) {
    return slowMembers.contains(peer);
  }

  /** Returns false for a peer that is not measured. */
  boolean isHealthy(Peer peer) {
    return latencies.containsKey(peer) && !isDegraded(peer);
  }

  long estimateLeaderLatency(Peer peer) {
    Latencies measured = latencies.get(peer);
    return measured == null ? 0 : measured.estimateLeaderLatency();
  }

  /** A long {@code applyBacklogAge} counts as sync time: a new leader would wait for it. */
  public void tick(long applyBacklogAge) {
    if (!schedule.isProbeDue()) {
      return;
    }
    latenessSum += schedule.beginProbe();
    probeCount++;
    if (timers.isDue(nextLocalSampleTime)) {
      takeLocalSamples();
      slowMembers.retainPeers(latencies.keySet());
      for (Peer peer : latencies.keySet()) {
        slowMembers.addSample(peer, estimateLeaderLatency(peer), computeBaseline(peer));
      }
    }
    boolean hasBacklog = applyBacklogAge >= timers.getTiming().storageTimeout() / 2;
    Latencies own =
        new Latencies(
            Math.max(sync.getMedian(), hasBacklog ? applyBacklogAge : 0),
            prober.getRoundTrip(),
            prober.getRetransmission(),
            scheduling.getMedian(),
            (int) (100 * timers.getContentionFactor()));
    prober.sendPing(own);
    if (leaderContact.isStandby(self)) {
      // The standby replaces a leader whose own measurements show nothing.
      prober.sendExtraPing(leaderContact.findLeader(), schedule.getMinSparseInterval(), own);
    }
    latencies = prober.listPeerLatencies();
    latencies.put(self, own);
    schedule.setOutliersIgnored(isMajoritySaturated());
    degradedPeers.retainAll(latencies.keySet());
    latencies.keySet().forEach(this::classifyMember);
    congestion.update(latencies.values(), writes.getMinLatency());
  }

  private boolean isMajoritySaturated() {
    long[] percents = latencies.values().stream().mapToLong(Latencies::contentionPercent).toArray();
    return MovingMedian.computeLowerMedian(percents) > 100 * Timing.SATURATED_CPU_WAIT_RATIO;
  }

  private void takeLocalSamples() {
    nextLocalSampleTime = timers.now() + schedule.getMinSparseInterval();
    scheduling.addSample(latenessSum / probeCount);
    probeCount = 0;
    latenessSum = 0;
    long syncLatency = writes.takeMeanLatency();
    idleSampleCount = syncLatency == 0 ? idleSampleCount + 1 : 0;
    if (idleSampleCount % IDLE_SAMPLES_PER_SYNC == 0) {
      sync.addSample(syncLatency);
    }
  }

  /** Returns the estimate above which {@code peer} becomes degraded. */
  long computeThresholdFor(Peer peer) {
    return computeThreshold(computeBaseline(peer), timers.getTiming());
  }

  /**
   * Returns the median of what the others would add as the leader. On a saturated machine a
   * follower looks quick only because it needs little CPU time.
   */
  private long computeBaseline(Peer peer) {
    long[] others =
        latencies.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(peer))
            .map(Map.Entry::getValue)
            .mapToLong(other -> other.estimateLeaderLatency() * other.contentionPercent() / 100)
            .toArray();
    return MovingMedian.computeLowerMedian(others);
  }

  private void classifyMember(Peer peer) {
    long threshold = computeThresholdFor(peer);
    // Two members cannot tell which end of their link is slow.
    if (latencies.size() > 2
        && estimateLeaderLatency(peer) > (isDegraded(peer) ? RECOVERY_SHARE : 1) * threshold) {
      degradedPeers.add(peer);
    } else {
      degradedPeers.remove(peer);
    }
  }
}
