package io.rejoindb.testbed.report;

import io.rejoindb.testbed.history.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the measurements of a run from any number of threads, each of which records into its own
 * histograms. All times are non-negative nanoseconds on one clock.
 *
 * <p>A run is a sequence of phases. Latency belongs to the phase in which the request was sent;
 * throughput belongs to the phase in which it was answered, so a backlog cannot inflate it.
 */
public final class LoadRecorder {
  private final long intervalNanos;
  private final List<StallTracker> stallTrackers;
  private final List<Timeline> timelines;
  private final boolean keepsTimelines;
  private final List<Phase> phases = new CopyOnWriteArrayList<>();
  private final Queue<Statistics.Event> events = new ConcurrentLinkedQueue<>();
  private final LongAdder answeredWriteCount = new LongAdder();
  private final LongAdder answeredReadCount = new LongAdder();
  private final LongAdder failedCount = new LongAdder();
  private final LongAccumulator recentMaxWriteNanos = new LongAccumulator(Math::max, 0);
  private volatile @Nullable Phase currentPhase;

  /** Creates a recorder that measures nothing until the first phase starts. */
  public LoadRecorder(int groupCount, Duration seriesInterval, boolean keepsTimelines) {
    this.keepsTimelines = keepsTimelines;
    timelines = createTimelines(groupCount);
    intervalNanos = seriesInterval.toNanos();
    stallTrackers = Stream.generate(StallTracker::new).limit(groupCount).toList();
  }

  /**
   * Starts a phase that is measured but not reported, so that the first reported requests do not
   * wait for the JVM to load and recompile the measuring code.
   */
  public synchronized void startWarmUp(long nowNanos) {
    currentPhase = new Phase("warm-up", nowNanos, nowNanos, createTimelines(timelines.size()));
  }

  /** Ends the current phase, if any, and starts another. */
  public synchronized void startPhase(String name, long nowNanos) {
    endPhase(nowNanos);
    var phase =
        new Phase(name, nowNanos, phases.isEmpty() ? nowNanos : getOriginNanos(), timelines);
    phases.add(phase);
    currentPhase = phase;
  }

  /** Ends the current phase. Requests that are sent afterwards are not measured. */
  public synchronized void endPhase(long nowNanos) {
    Phase phase = currentPhase;
    if (phase != null) {
      currentPhase = null;
      phase.end(nowNanos);
    }
  }

  /** Adds a marker to the time series, unless no phase has started. */
  public void markEvent(String label, long nowNanos) {
    if (!phases.isEmpty()) {
      events.add(new Statistics.Event((nowNanos - getOriginNanos()) / 1e9, label));
    }
  }

  /** Records that a request is being sent, and returns the handle for its result. */
  public PendingRequest recordSend(int group, boolean isWrite, long intendedNanos, long nowNanos) {
    Phase phase = currentPhase;
    if (phase != null && nowNanos != intendedNanos) {
      phase.getThreadSamples().schedulingLag.recordLatency(nowNanos - intendedNanos);
    }
    if (isWrite) {
      stallTrackers.get(group).recordSend(intendedNanos);
    }
    return new PendingRequest(phase, group, isWrite, intendedNanos);
  }

  /** Returns the totals so far, and the slowest write since the previous call. */
  public Progress getProgress() {
    return new Progress(
        answeredWriteCount.sum(),
        answeredReadCount.sum(),
        failedCount.sum(),
        recentMaxWriteNanos.getThenReset() / 1e6);
  }

  /**
   * Computes the statistics. The last phase must have ended, and every result must have been
   * recorded before this call.
   *
   * @param nowNanos the end of any stall that no acknowledgement has ended
   */
  public synchronized Statistics computeStatistics(long nowNanos) {
    if (!phases.isEmpty()) {
      Samples samples = phases.getLast().getThreadSamples();
      for (int group = 0; group < stallTrackers.size(); group++) {
        long stallNanos = stallTrackers.get(group).getCurrentStallNanos(nowNanos);
        samples.groups.get(group).recordStall(stallNanos, nowNanos);
        if (stallNanos > 0) {
          timelines.get(group).recordStall(stallNanos, nowNanos);
        }
      }
    }
    List<PhaseSummary> summaries =
        phases.stream()
            .map(phase -> PhaseSummary.create(phase.name, mergePhases(List.of(phase))))
            .toList();
    return mergePhases(phases).computeStatistics(summaries, List.copyOf(events));
  }

  static List<Timeline> createTimelines(int groupCount) {
    return Stream.generate(Timeline::new).limit(groupCount).toList();
  }

  private long getOriginNanos() {
    return phases.getFirst().startNanos;
  }

  private Measurements mergePhases(List<Phase> phases) {
    var merged = new Samples();
    phases.forEach(phase -> phase.allThreadSamples.forEach(samples -> merged.add(samples, 0)));
    return new Measurements(
        stallTrackers.size(),
        intervalNanos,
        phases.isEmpty() ? 0 : phases.getFirst().startNanos,
        phases.stream().mapToLong(phase -> phase.durationNanos).sum(),
        phases.stream().mapToLong(phase -> phase.writeCount).sum(),
        phases.stream().mapToLong(phase -> phase.readCount).sum(),
        merged,
        timelines);
  }

  /** A request that awaits its result. */
  public final class PendingRequest {
    private final @Nullable Phase phase;
    private final int group;
    private final boolean isWrite;
    private final long intendedNanos;

    private PendingRequest(@Nullable Phase phase, int group, boolean isWrite, long intendedNanos) {
      this.phase = phase;
      this.group = group;
      this.isWrite = isWrite;
      this.intendedNanos = intendedNanos;
    }

    /** Records a final answer, whose {@code outcome} is not a failure. */
    public void recordAnswer(Outcome outcome, long nowNanos) {
      long latencyNanos = nowNanos - intendedNanos;
      long stallNanos = 0;
      if (isWrite) {
        stallNanos = stallTrackers.get(group).recordAcknowledgement(nowNanos);
        recentMaxWriteNanos.accumulate(latencyNanos);
      }
      (isWrite ? answeredWriteCount : answeredReadCount).increment();
      if (phase != null) {
        Samples samples = phase.getThreadSamples();
        samples.groups.get(group).getHistogram(isWrite).recordLatency(latencyNanos);
        samples.groups.get(group).recordStall(stallNanos, nowNanos);
        getIntervalHistogram(phase, samples).recordLatency(latencyNanos);
        samples.conditionFailedCount += outcome == Outcome.CONDITION_FAILED ? 1 : 0;
        if (keepsTimelines && isWrite) {
          phase.timelines.get(group).recordStall(stallNanos, nowNanos);
        }
        recordSpan(phase, nowNanos, false);
      }
    }

    public void recordFailure(String reason, long nowNanos) {
      if (isWrite) {
        stallTrackers.get(group).recordFailure();
      }
      failedCount.increment();
      if (phase != null) {
        Samples samples = phase.getThreadSamples();
        samples.groups.get(group).getHistogram(isWrite).recordFailure();
        getIntervalHistogram(phase, samples).recordFailure();
        samples.addFailures(reason, 1);
        recordSpan(phase, nowNanos, true);
      }
    }

    private void recordSpan(Phase phase, long nowNanos, boolean isFailed) {
      if (keepsTimelines) {
        var span = new Timeline.Span(intendedNanos, nowNanos, isFailed);
        phase.timelines.get(group).recordRequest(isWrite, span);
      }
    }

    private LatencyHistogram getIntervalHistogram(Phase phase, Samples samples) {
      long index = Math.max(intendedNanos - phase.originNanos, 0) / intervalNanos;
      return samples.intervals.get(Math.toIntExact(index)).getHistogram(isWrite);
    }
  }

  private final class Phase {
    final String name;
    final long startNanos;
    final long originNanos;
    final List<Timeline> timelines;
    final Queue<Samples> allThreadSamples = new ConcurrentLinkedQueue<>();

    @SuppressWarnings("ThreadLocalUsage") // The samples belong to this phase.
    private final ThreadLocal<Samples> threadSamples = ThreadLocal.withInitial(this::addSamples);

    private final long initialWriteCount = answeredWriteCount.sum();
    private final long initialReadCount = answeredReadCount.sum();
    long durationNanos;
    long writeCount;
    long readCount;

    Phase(String name, long startNanos, long originNanos, List<Timeline> timelines) {
      this.timelines = timelines;
      this.name = name;
      this.startNanos = startNanos;
      this.originNanos = originNanos;
    }

    Samples getThreadSamples() {
      return threadSamples.get();
    }

    void end(long nowNanos) {
      durationNanos = nowNanos - startNanos;
      writeCount = answeredWriteCount.sum() - initialWriteCount;
      readCount = answeredReadCount.sum() - initialReadCount;
    }

    private Samples addSamples() {
      var samples = new Samples();
      allThreadSamples.add(samples);
      return samples;
    }
  }
}
