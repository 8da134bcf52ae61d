package io.rejoindb.simulation.fault;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.invariant.CommittedLog;
import java.util.ArrayList;
import java.util.List;

/** An operator's commands, given with good or bad cause. */
final class OperatorFaults implements CommittedLog.Listener {
  private static final long REQUEST_INTERVAL = 150 * MILLISECOND;
  private static final long STATUS_INTERVAL = 1_500 * MILLISECOND;
  private static final int MAX_REQUEST_COUNT = 20;

  private final FaultContext context;
  private final Supervisor supervisor;
  private final ProcessFaults processFaults;
  private final Group group;

  /** Both members of every replacement that was attempted. */
  private final List<Member> candidates = new ArrayList<>();

  OperatorFaults(FaultContext context, Supervisor supervisor, ProcessFaults processFaults) {
    this.context = context;
    this.supervisor = supervisor;
    this.processFaults = processFaults;
    this.group = context.getGroup();
  }

  /** Usually the member is down and a power cut follows, but it may be alive and well. */
  boolean declareLost(Member member) {
    if (member.isWitness() || !context.permitsDamage(member)) {
      return false;
    }
    if (context.getRandom().drawChance(0.7)) {
      processFaults.keepDown(member);
      processFaults.cutPower();
    }
    double reach = context.getRandom().nextBoolean() ? 1 : 0.6;
    context.scheduleFault(
        context.getRandom().nextLong(2 * context.getMix().maxDuration()),
        () -> {
          if (context.permitsDamage(member)) {
            group.operator().declareLost(member, _ -> context.getRandom().drawChance(reach));
          }
        });
    return true;
  }

  boolean replaceMember(Member member) {
    if (member.isWitness() || !context.permitsDamage(member)) {
      return false;
    }
    String name = member.name().value().substring(0, 1) + (candidates.size() / 2 + 2);
    Member replacement = new Member(new MemberName(name), member.kind(), member.seatIndex());
    candidates.addAll(List.of(member, replacement));
    if (context.getRandom().drawChance(0.8)) {
      processFaults.keepDown(member);
    }
    group
        .scheduler()
        .start(replacement, group.cluster().createVolume(), group.scheduler().drawFreeAddress());
    supervisor.publishAddress(replacement);
    requestReplacement(member, replacement, MAX_REQUEST_COUNT);
    return true;
  }

  private void requestReplacement(Member member, Member replacement, int remainingCount) {
    if (remainingCount > 0 && group.scheduler().isMember(member)) {
      group.operator().replaceMember(member, replacement);
      context.scheduleFault(
          REQUEST_INTERVAL, () -> requestReplacement(member, replacement, remainingCount - 1));
    } else if (!group.scheduler().isMember(replacement)) {
      group.scheduler().getProcess(replacement).crash(ExitCause.KILLED);
    }
  }

  /**
   * From now on, starts a member that a replica names for long, if only in an uncommitted entry.
   */
  void startAwaitedMembers() {
    if (!candidates.isEmpty()) {
      group
          .environment()
          .loop()
          .schedule(
              STATUS_INTERVAL,
              () -> {
                candidates.stream()
                    .filter(this::isNamedByReplica)
                    .forEach(supervisor::ensureRunning);
                startAwaitedMembers();
              });
    }
  }

  private boolean isNamedByReplica(Member member) {
    return group.cluster().listServingCores().isEmpty()
        && group.scheduler().listDataMembers().stream()
            .map(group.scheduler()::findResponsiveCore)
            .map(core -> core == null ? null : core.getStatus().membership())
            .anyMatch(entry -> entry != null && entry.membership().findSeat(member.name()) != null);
  }

  /** The scheduler runs the members that the committed membership names. */
  @Override
  public void onMembershipCommitted(CommittedLog.Change change) {
    for (Member candidate : candidates) {
      Seat seat = change.entry().membership().findSeat(candidate.name());
      if (seat != null && !group.scheduler().isMember(candidate)) {
        group.scheduler().assignSeat(candidate);
        context.scheduleUndo(context.drawDuration(), () -> supervisor.ensureRunning(candidate));
      }
    }
  }
}
