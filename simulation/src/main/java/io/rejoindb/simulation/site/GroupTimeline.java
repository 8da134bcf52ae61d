package io.rejoindb.simulation.site;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.simulation.experiment.HealthyGroup;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.scenario.Script;
import java.util.ArrayList;
import java.util.List;

/** Takes the real cores of one group through every {@link Phase}, and records what gossip sees. */
final class GroupTimeline implements Observer {
  enum Kind {
    STARTED,
    STOPPED,
    LOST_POWER,
    STARTED_SERVING
  }

  /**
   * An event of a data member.
   *
   * @param time since the start of the first phase
   * @param term the leader's for {@code STARTED_SERVING}, else zero
   */
  record Event(long time, Kind kind, GroupId group, int seatIndex, Term term) {}

  private static final int ZONE_COUNT = 3;
  private static final long START_SPREAD = 10 * SECOND;
  private static final long RESTART_INTERVAL = 12 * SECOND;
  private static final long GRACE_PERIOD = 500 * MILLISECOND;
  private static final long DOWNTIME = SECOND;

  private final GroupId group;
  private final Script script;
  private final EventLoop loop;
  private final SeededRandom random;
  private final long startTime;
  private final List<Event> events = new ArrayList<>();

  private GroupTimeline(GroupId group, HealthyGroup healthy) {
    this.group = group;
    this.script = healthy.script();
    this.loop = healthy.group().environment().loop();
    this.random = healthy.group().environment().random();
    this.startTime = loop.getTime();
  }

  static List<Event> recordEvents(GroupId group) {
    HealthyGroup healthy = HealthyGroup.create(group.value(), 1, Timing.DEFAULT, 2 * MILLISECOND);
    healthy.script().cutPower(HealthyGroup.listNames(1));
    GroupTimeline timeline = new GroupTimeline(group, healthy);
    healthy.group().cluster().addObserver(timeline);
    for (Phase phase : Phase.values()) {
      timeline.runPhase(phase);
    }
    return timeline.events;
  }

  @Override
  public void onProcessStarted(ReplicaProcess process) {
    addEvent(Kind.STARTED, process, Term.ZERO);
  }

  @Override
  public void onProcessExited(ReplicaProcess process, ExitCause cause) {
    addEvent(cause == ExitCause.POWER_LOSS ? Kind.LOST_POWER : Kind.STOPPED, process, Term.ZERO);
  }

  @Override
  public void onServingStarted(CoreHost core, ServingSession session) {
    addEvent(Kind.STARTED_SERVING, core.getProcess(), session.term());
  }

  private void runPhase(Phase phase) {
    List<String> names = HealthyGroup.splitNames(HealthyGroup.listNames(1));
    for (int seatIndex = 0; seatIndex < names.size(); seatIndex++) {
      String name = names.get(seatIndex);
      boolean isDataMember = seatIndex < HealthyGroup.DATA_MEMBER_COUNT;
      if (phase == Phase.COLD_RESTART) {
        loop.schedule(random.nextLong(START_SPREAD), () -> script.restart(name));
      } else if (phase == Phase.ROLLING_RESTART && isDataMember) {
        long delay = seatIndex * RESTART_INTERVAL + random.nextLong(START_SPREAD);
        loop.schedule(delay, () -> script.listProcesses(name).getFirst().stop(GRACE_PERIOD));
        loop.schedule(delay + GRACE_PERIOD + DOWNTIME, () -> script.restart(name));
      } else if (phase == Phase.ZONE_FAILURE && (group.value() + seatIndex) % ZONE_COUNT == 0) {
        loop.schedule(MILLISECOND, () -> script.cutPower(name));
      }
    }
    loop.runFor(phase.duration);
  }

  private void addEvent(Kind kind, ReplicaProcess process, Term term) {
    if (!process.getMember().isWitness()) {
      events.add(
          new Event(
              loop.getTime() - startTime, kind, group, process.getMember().seatIndex(), term));
    }
  }
}
