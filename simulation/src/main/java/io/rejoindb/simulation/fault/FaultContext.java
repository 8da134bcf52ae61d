package io.rejoindb.simulation.fault;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.fault.FaultMix.DamagePolicy;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.kernel.SeededRandom;
import java.util.ArrayList;
import java.util.List;

/** What all faults of a run share: the group, the mix, and the means to end each fault. */
final class FaultContext {
  private record Undo(long number, Runnable action) {}

  private final Group group;
  private final FaultMix mix;
  private final SeededRandom random;
  private final List<Undo> pendingUndos = new ArrayList<>();
  private long undoCount;
  private boolean active = true;

  FaultContext(Group group, FaultMix mix) {
    this.group = group;
    this.mix = mix;
    this.random = group.environment().random().fork();
  }

  Group getGroup() {
    return group;
  }

  FaultMix getMix() {
    return mix;
  }

  SeededRandom getRandom() {
    return random;
  }

  boolean isActive() {
    return active;
  }

  Member drawMember() {
    return random.drawElement(group.scheduler().listMembers());
  }

  /** Draws a subset of the members, of any size. */
  List<Member> drawMembers() {
    double share = random.nextDouble(0.2, 1);
    return group.scheduler().listMembers().stream().filter(_ -> random.drawChance(share)).toList();
  }

  /** Draws how long a fault lasts. Half are short, so that they end within a protocol step. */
  long drawDuration() {
    return random.nextBoolean()
        ? random.drawLogUniform(MILLISECOND, mix.maxDuration())
        : random.nextLong(mix.maxDuration());
  }

  /** Draws a duration after which a silent member has usually become {@code ABSENT}. */
  long drawLongDuration() {
    long absenceTimeout = group.cluster().getSettings().timing().absenceTimeout();
    return random.nextLong(absenceTimeout, 4 * absenceTimeout);
  }

  boolean permitsDamage(Member... members) {
    return mix.damagePolicy() == DamagePolicy.UNBOUNDED
        || group
            .checkers()
            .faultBound()
            .permitsDamage(List.of(members), mix.damagePolicy() == DamagePolicy.WITHIN_BOUND);
  }

  /** Runs {@code action} after {@code delay}, unless the faults have stopped by then. */
  void scheduleFault(long delay, Runnable action) {
    group
        .environment()
        .loop()
        .schedule(
            delay,
            () -> {
              if (active) {
                action.run();
              }
            });
  }

  /** Runs {@code undo} after {@code delay}, or when the faults stop if that is earlier. */
  void scheduleUndo(long delay, Runnable undo) {
    Undo registered = new Undo(++undoCount, undo);
    pendingUndos.add(registered);
    group
        .environment()
        .loop()
        .schedule(
            active ? delay : 0,
            () -> {
              if (pendingUndos.remove(registered)) {
                undo.run();
              }
            });
  }

  /** Stops the faults, and undoes those that are still in effect. */
  void deactivate() {
    active = false;
    while (!pendingUndos.isEmpty()) {
      pendingUndos.removeFirst().action().run();
    }
  }
}
