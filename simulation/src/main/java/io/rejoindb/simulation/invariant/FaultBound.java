package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LossDeclaration;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.kernel.Trace;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The accounting of the protocol's fault bound.
 *
 * <p>P1 counts intact disks, so a member is damaged from the moment something else stands for its
 * disk: a process under its name opens an empty volume, a copy or a corrupt one, or it is declared
 * lost. A volume on the wrong member, of any group, stays intact, and damages neither its owner nor
 * the member that refuses it. A copy on the wrong member stands for the owner's disk while the
 * owner refuses a volume too, also if the owner's earlier process runs on with the original.
 *
 * <p>A member is repaired when no process of it runs that was never admitted, or that a recovery
 * replaced without preparing it, and an entry proposed after that has committed with the member as
 * a voter. From then on the voter's volume is the intact one.
 *
 * <p>Only recovery depends on the bound. So damage of any extent leaves every invariant on, until a
 * recovery appends its membership while a majority is damaged. That recovery must see through a
 * volume that does not match, so such a member counts only if it is declared lost, and trusted
 * witnesses count in its place.
 */
public final class FaultBound implements Observer, CommittedLog.Listener {
  private final Map<MemberName, Member> declaredMembers = new HashMap<>();
  private final HeldDeclarations heldDeclarations;
  private final RecoveryPromises promises;
  private final Trace trace;
  private final Generations generations;
  private final CommittedLog committedLog;
  private final int dataSeatCount;
  private final List<SeatDamage> seats;

  /** The data seats, and the witnesses' only if they are trusted to stand in for a member. */
  private final int trustedSeatCount;

  private final Map<HistoryId, LogPosition> lastProposed = new HashMap<>();

  /**
   * The seats that were damaged, or damaged again, since a forced history wrote its first
   * membership.
   */
  private final Set<Integer> seatsDamagedSinceForce = new HashSet<>();

  /** The first term of each forced history. Its entries of earlier terms predate the force. */
  private final Map<HistoryId, Term> forcedHistories = new HashMap<>();

  private boolean excessTolerated;

  FaultBound(
      Trace trace,
      Generations generations,
      CommittedLog committedLog,
      HeldDeclarations heldDeclarations,
      RecoveryPromises promises,
      int dataSeatCount,
      int witnessCount,
      boolean trustsWitness) {
    this.trace = trace;
    this.generations = generations;
    this.committedLog = committedLog;
    this.heldDeclarations = heldDeclarations;
    this.promises = promises;
    this.dataSeatCount = dataSeatCount;
    this.trustedSeatCount = dataSeatCount + (trustsWitness ? witnessCount : 0);
    this.seats = Stream.generate(SeatDamage::new).limit(dataSeatCount + witnessCount).toList();
  }

  public boolean isDamaged(Member member) {
    return getSeat(member).isDamaged();
  }

  /** Returns whether a majority of the data members is damaged. */
  public boolean isExceeded() {
    return countDamaged(dataSeatCount) > dataSeatCount / 2;
  }

  /** Returns the volume that {@code member} can restart on without damage, if there is one. */
  public @Nullable SimulatedVolume findIntactVolume(Member member) {
    return getSeat(member).findIntactVolume();
  }

  /**
   * Returns whether the bound would hold with {@code members} damaged too. A member whose volume
   * has been corrupted counts already, because its next start damages it.
   */
  public boolean permitsDamage(List<Member> members, boolean countWitnesses) {
    int exposedCount = 0;
    for (int i = 0; i < (countWitnesses ? trustedSeatCount : dataSeatCount); i++) {
      int seatIndex = i;
      SeatDamage seat = seats.get(i);
      if (seat.isDamaged()
          || seat.findIntactVolume() == null
          || seat.hasDonatedCopy()
          || members.stream().anyMatch(member -> member.seatIndex() == seatIndex)) {
        exposedCount++;
      }
    }
    return exposedCount <= dataSeatCount / 2;
  }

  /**
   * Keeps the run going after a recovery beyond the bound, to test the defences that apply there.
   */
  public void tolerateExcess() {
    excessTolerated = true;
  }

  boolean isExcessTolerated() {
    return excessTolerated;
  }

  public void recordDeclaration(Member member, LossDeclaration declaration) {
    heldDeclarations.recordDeclaration(declaration);
    declaredMembers.put(member.name(), member);
    markNewDamage(member);
  }

  @Override
  public void onProcessStarted(ReplicaProcess process) {
    Member owner = process.getVolume().getOwner();
    if (owner != null && process.hasForeignVolume()) {
      if (!owner.isOfOtherGroup()) {
        getSeat(owner).addDonor(process);
      }
      if (!process.getMember().isOfOtherGroup()) {
        getSeat(process.getMember()).addRefusing(process);
      }
    } else {
      getSeat(process.getMember()).addUnaccounted(process);
      onVolumeLocked(process);
    }
  }

  @Override
  public void onVolumeLocked(ReplicaProcess process) {
    if (process.hasForeignVolume()) {
      return;
    }
    SeatDamage seat = getSeat(process.getMember());
    if (!seat.recordOpening(process.getVolume())) {
      return;
    }
    if (seat.isLastOpened(process.getVolume())) {
      markDamaged(process.getMember());
    } else {
      markNewDamage(process.getMember());
    }
  }

  /** A process that starts a second core has set its data aside or refused its volume. */
  @Override
  public void onCoreStarted(CoreHost core) {
    ReplicaProcess process = core.getProcess();
    if (process.hasForeignVolume()) {
      markDonatedCopies();
      return;
    }
    if (core.getIdentity().volumeUse() == VolumeUse.REFUSED) {
      markNewDamage(process.getMember());
    }
    getSeat(process.getMember()).recordCoreStart(core);
    getSeat(process.getMember()).addUnaccounted(process);
  }

  @Override
  public void onProcessExited(ReplicaProcess process, ExitCause cause) {
    seats.forEach(seat -> seat.removeProcess(process, lastProposed));
  }

  @Override
  public void onEntriesAppended(CoreHost core, HistoryId history, List<LogEntry> entries) {
    LogPosition position = entries.getLast().position();
    if (position.isAfter(lastProposed.getOrDefault(history, LogPosition.ZERO))) {
      lastProposed.put(history, position);
    }
  }

  @Override
  public void onReplicaEvent(CoreHost core, ReplicaEvent event) {
    switch (event.kind()) {
      case ADMITTED ->
          getSeat(core.getProcess().getMember()).removeUnaccounted(core.getProcess(), lastProposed);
      case RECOVERY_USED_DECLARATION -> {
        // A declaration that this process is not entitled to hold is no excuse.
        Member declared = declaredMembers.get(event.member());
        if (declared != null && heldDeclarations.isHeld(core, event.member())) {
          markNewDamage(declared);
        }
      }
      case RECOVERY_PREPARE_STARTED -> markDonatedCopies();
      case RECOVERY_MEMBERSHIP_APPENDED -> checkRecovery(core, dataSeatCount);
      case RECOVERY_USED_WITNESS -> checkRecovery(core, trustedSeatCount);
      default -> {}
    }
  }

  private void checkRecovery(CoreHost coordinator, int countedSeatCount) {
    History history = coordinator.getStorage().getHistory();
    boolean forced =
        history != null && history.epoch() > 0 && !committedLog.hasCommitted(history.id());
    if (history != null && forced && !forcedHistories.containsKey(history.id())) {
      forcedHistories.put(history.id(), coordinator.getStatus().report().term());
      seatsDamagedSinceForce.clear();
    }
    // The operator accepted the damage before the force, but not what followed it.
    int damagedCount =
        forced
            ? (int) seatsDamagedSinceForce.stream().filter(seat -> seat < countedSeatCount).count()
            : countDamagedInRecovery(coordinator, countedSeatCount);
    if (!excessTolerated && damagedCount > dataSeatCount / 2) {
      throw new BeyondFaultBound(coordinator + " recovers with " + damagedCount + " damaged");
    }
  }

  @Override
  public void onMembershipCommitted(CommittedLog.Change change) {
    Membership previous = change.previous();
    if (previous == null || change.origin() == CommittedLog.Origin.LEADER) {
      return;
    }
    for (int i = 0; i < seats.size(); i++) {
      CoreHost holder = generations.findHolder(previous.seats().get(i));
      if (holder != null
          && !holder.isClosed()
          && holder != generations.findHolder(change.entry().membership().seats().get(i))
          && !promises.hasPromised(holder, change.entry())) {
        seats.get(i).addUnaccounted(holder.getProcess());
      }
    }
  }

  @Override
  public void onEntryCommitted(HistoryId history, LogPosition position, Membership membership) {
    if (position.term().compareTo(forcedHistories.getOrDefault(history, position.term())) < 0) {
      return;
    }
    for (int i = 0; i < seats.size(); i++) {
      Seat seat = membership.seats().get(i);
      if (seats.get(i).isDamaged() && seat.isVoter()) {
        CoreHost holder = generations.findHolder(seat);
        if (holder != null && seats.get(i).repairAt(history, position, holder)) {
          trace.recordDecision("bound", () -> seat.name() + " is repaired at " + position);
        }
      }
    }
  }

  private void markDonatedCopies() {
    for (SeatDamage seat : seats) {
      if (seat.hasDonatedCopy()) {
        seat.findRefusingMember().ifPresent(this::markNewDamage);
      }
    }
  }

  private void markNewDamage(Member member) {
    markDamaged(member);
    seatsDamagedSinceForce.add(member.seatIndex());
  }

  private void markDamaged(Member member) {
    if (!isDamaged(member)) {
      trace.recordDecision("bound", () -> member + " is damaged");
    }
    getSeat(member).markDamaged(lastProposed);
  }

  private int countDamagedInRecovery(CoreHost coordinator, int countedSeatCount) {
    List<Seat> previousSeats =
        Objects.requireNonNull(coordinator.getStatus().membership()).membership().seats();
    int excusedCount =
        (int)
            IntStream.range(0, dataSeatCount)
                .filter(index ->
                    seats.get(index).isDamaged()
                        && hasOnlyOtherVolumes(coordinator, previousSeats.get(index)))
                .count();
    return Math.min(countDamaged(countedSeatCount), countDamaged(trustedSeatCount) - excusedCount);
  }

  /** Returns whether the recovery saw no matching volume for {@code seat}, and needed one. */
  private boolean hasOnlyOtherVolumes(CoreHost coordinator, Seat seat) {
    List<Report> reports =
        promises
            .getReports(coordinator.getIdentity().self(), coordinator.getStatus().report().term())
            .entrySet()
            .stream()
            .filter(entry -> entry.getKey().name().equals(seat.name()))
            .map(Map.Entry::getValue)
            .toList();
    return !seat.isAbsent()
        && !heldDeclarations.isHeld(coordinator, seat.name())
        && !reports.isEmpty()
        && reports.stream()
            .noneMatch(report ->
                seat.isMatchedBy(report.generations()) || seat.isDestroyedOn(report.generations()));
  }

  private int countDamaged(int seatCount) {
    return (int) seats.stream().limit(seatCount).filter(SeatDamage::isDamaged).count();
  }

  private SeatDamage getSeat(Member member) {
    return seats.get(member.seatIndex());
  }
}
