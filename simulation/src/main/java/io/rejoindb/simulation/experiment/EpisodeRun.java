package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.consensus.model.Timing;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.kernel.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Plays an {@link Episode} on the real core, and measures for how long no write is acknowledged. Of
 * a long phase only the start is simulated; a group that is down at its end stays down throughout.
 */
final class EpisodeRun {
  /**
   * Seconds without service.
   *
   * @param raftSeconds what plain Raft would lose: the same stalls where this group goes on, and a
   *     whole phase where fewer than three data members run
   */
  record Loss(double seconds, double raftSeconds) {}

  /** Stands for the five minutes of production. All other timeouts are the real ones. */
  private static final long ABSENCE_TIMEOUT = 12 * SECOND;

  private static final long SHORT_WINDOW = 5 * SECOND;
  private static final long PROBE_INTERVAL = 10 * MILLISECOND;

  /** After this much unbroken service, the rest of a window runs without writes. */
  private static final long STABLE_TIME = 700 * MILLISECOND;

  private final HealthyGroup healthy;
  private final EventLoop loop;

  private EpisodeRun(long seed, int witnessCount, boolean trustsWitness) {
    healthy =
        HealthyGroup.create(
            seed,
            witnessCount,
            Timing.DEFAULT.withAbsenceTimeout(ABSENCE_TIMEOUT).withWitnessTrust(trustsWitness),
            2 * MILLISECOND);
    loop = healthy.group().environment().loop();
  }

  static Loss measureLoss(Episode episode, long seed, int witnessCount, boolean trustsWitness) {
    EpisodeRun run = new EpisodeRun(seed, witnessCount, trustsWitness);
    double seconds = 0;
    double raftSeconds = 0;
    for (Episode.Phase phase : episode.phases()) {
      Loss loss = run.measurePhase(phase);
      seconds += loss.seconds;
      raftSeconds += loss.raftSeconds;
    }
    run.healthy.script().requireConvergence();
    return new Loss(seconds, raftSeconds);
  }

  private Loss measurePhase(Episode.Phase phase) {
    long window =
        Math.min(
            (long) (phase.seconds() * SECOND),
            phase.endsBeforeAbsence() ? SHORT_WINDOW : ABSENCE_TIMEOUT + SECOND);
    long endTime = loop.getTime() + window;
    phase.action().accept(healthy.script());
    List<ClientRequest> writes = new ArrayList<>();
    long stallTime = 0;
    long servedTime = 0;
    while (loop.getTime() < endTime && servedTime < STABLE_TIME) {
      writes.addAll(healthy.script().submitWrites());
      loop.runFor(PROBE_INTERVAL);
      boolean served =
          writes.removeIf(write -> write.getOutcome() == ClientRequest.Outcome.WRITE_ACKNOWLEDGED);
      servedTime = served ? servedTime + PROBE_INTERVAL : 0;
      stallTime += served ? 0 : PROBE_INTERVAL;
    }
    loop.runFor(Math.max(0, endTime - loop.getTime()));
    double stallSeconds = (double) stallTime / SECOND;
    boolean raftHasQuorum = phase.downCount() <= HealthyGroup.DATA_MEMBER_COUNT / 2;
    boolean down = servedTime == 0;
    return new Loss(
        down ? phase.seconds() : stallSeconds,
        raftHasQuorum ? (down ? 0 : stallSeconds) : phase.seconds());
  }
}
