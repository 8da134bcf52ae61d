package io.rejoindb.simulation.control;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LossDeclaration;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.invariant.CommittedLog;
import io.rejoindb.simulation.invariant.FaultBound;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The administrative commands, sent to the cores as the command line sends them. */
public final class Operator {
  private static final Comparator<Report> LOG_ORDER =
      Comparator.<Report>comparingInt(
              report -> report.history() == null ? -1 : report.history().epoch())
          .thenComparing(Report::lastPosition);

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final FaultBound faultBound;
  private final CommittedLog committedLog;

  /** Whether the last {@code force-recover} was refused because an earlier history has more. */
  private boolean isAskedToChooseHistory;

  public Operator(
      Cluster cluster, Scheduler scheduler, FaultBound faultBound, CommittedLog committedLog) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.faultBound = faultBound;
    this.committedLog = committedLog;
  }

  /**
   * Sends a declaration to the responsive members that satisfy {@code reaches}, and to the process
   * of an abandoned replacement, which the log may still name.
   */
  public void declareLost(Member lost, Predicate<Member> reaches) {
    Seat seat =
        findMostUpToDateCore()
            .map(CoreHost::getStatus)
            .map(ReplicaStatus::membership)
            .map(entry -> entry.membership().findSeat(lost.name()))
            .orElse(null);
    if (seat == null || seat.generation() == null) {
      return;
    }
    LossDeclaration declaration = new LossDeclaration(lost.name(), seat.generation());
    faultBound.recordDeclaration(lost, declaration);
    Set<Member> recipients = new LinkedHashSet<>(scheduler.listMembers());
    listDataCores().stream()
        .filter(core -> hasSeatInLog(core, findMostUpToDateCore().orElseThrow()))
        .map(core -> core.getProcess().getMember())
        .filter(member -> !member.isOfOtherGroup())
        .forEach(recipients::add);
    for (Member member : recipients) {
      CoreHost core = scheduler.findResponsiveCore(member);
      if (core != null && reaches.test(member)) {
        sendDeclaration(core, declaration);
      }
    }
  }

  public static void sendDeclaration(CoreHost core, LossDeclaration declaration) {
    sendRequest(
        core, "declare-lost " + declaration.name(), replica -> replica.declareLost(declaration));
  }

  /**
   * Declares each volume lost for which a recovery must wait, and returns whether there was any. A
   * needless wait gets no declaration, and so fails the run.
   */
  public boolean declareAwaitedVolumesLost() {
    List<MemberName> names =
        listDataCores().stream()
            .map(CoreHost::getStatus)
            .filter(this::mustWaitForVolumes)
            .flatMap(status -> requireNonNull(status.obstacle()).members().stream())
            .toList();
    if (names.isEmpty()) {
      return false;
    }
    // A declaration reaches only the process at a member's address, and every reporter must hold
    // it.
    cluster.listProcesses().stream()
        .filter(process ->
            scheduler.isMember(process.getMember())
                && process != scheduler.getProcess(process.getMember()))
        .toList()
        .forEach(duplicate -> duplicate.crash(ExitCause.KILLED));
    scheduler.listMembers().stream()
        .filter(member -> names.contains(member.name()))
        .forEach(member -> declareLost(member, _ -> true));
    return true;
  }

  /**
   * Returns whether the awaited members are damaged, and with the silent ones outnumber the intact
   * and trusted witness voters.
   */
  private boolean mustWaitForVolumes(ReplicaStatus status) {
    RecoveryObstacle obstacle = status.obstacle();
    if (obstacle == null || obstacle.kind() != RecoveryObstacle.Kind.WAITING_FOR_VOLUMES) {
      return false;
    }
    Membership membership = requireNonNull(status.membership()).membership();
    List<Member> members = scheduler.listMembers();
    long silentCount =
        membership.seats().stream()
            .filter(seat -> !seat.isWitness() && !seat.isAbsent())
            .filter(seat ->
                members.stream()
                    .noneMatch(member ->
                        member.name().equals(seat.name())
                            && scheduler.findResponsiveCore(member) != null))
            .count();
    return members.stream()
            .filter(member -> obstacle.members().contains(member.name()))
            .allMatch(faultBound::isDamaged)
        && obstacle.members().size() + silentCount
            > members.stream().filter(member -> isTrustedWitnessVoter(member, membership)).count();
  }

  private boolean isTrustedWitnessVoter(Member member, Membership membership) {
    Seat seat = membership.findSeat(member.name());
    CoreHost core = scheduler.findResponsiveCore(member);
    return member.isWitness()
        && seat != null
        && seat.isVoter()
        && core != null
        && core.getStatus().report().trustsWitness()
        && core.getStatus().report().history() != null
        && seat.isMatchedBy(core.getStatus().report().generations());
  }

  /**
   * Sends {@code force-recover} to the data member with the most up-to-date log, and returns false
   * if no member has a log. A member without a store rejects it, and gets an empty volume.
   */
  public boolean forceRecover() {
    Optional<CoreHost> best = findMostUpToDateCore().or(this::findRecipientOfOnlyLog);
    best.ifPresent(core -> {
      sendForceRecover(core);
      if (!core.getStorage().hasStore()) {
        restartOnEmptyVolume(core.getProcess());
      }
    });
    return best.isPresent();
  }

  /** Repeats the request once if it has started the verification of the volume. */
  private void sendForceRecover(CoreHost core) {
    sendRequest(
        core,
        "force-recover",
        replica -> {
          RequestResult result = replica.forceRecover();
          isAskedToChooseHistory = result.detail().endsWith("whose history is not to be kept");
          if (core.getStorage().isVerifying()) {
            repeatAfterVerification(core);
          }
          return result;
        });
  }

  private void repeatAfterVerification(CoreHost core) {
    if (!core.getStorage().isVerifying()) {
      sendRequest(core, "force-recover", Replica::forceRecover);
    } else if (!core.isClosed()) {
      cluster.getEnvironment().loop().schedule(MILLISECOND, () -> repeatAfterVerification(core));
    }
  }

  /**
   * Gives an empty volume to each member that holds a history unrelated to the best one, or one
   * that stops a recovery and has not served last. Forced recoveries that did not see each other,
   * or were abandoned, leave such histories, and no replica chooses among them. Returns whether
   * there was any.
   */
  public boolean detachOtherHistories() {
    History best = findBestHistory();
    if (best == null) {
      return false;
    }
    List<ReplicaProcess> detached =
        cluster.listProcesses().stream()
            .filter(process -> holdsObsoleteHistory(process, best))
            .toList();
    detached.forEach(this::restartOnEmptyVolume);
    isAskedToChooseHistory = false;
    return !detached.isEmpty();
  }

  private boolean holdsObsoleteHistory(ReplicaProcess process, History best) {
    History history = findHistory(process);
    if (history == null || history.isUnrelatedTo(best)) {
      return history != null;
    }
    History successor = history.isSuccessorOf(best) ? history : best;
    if (!isAdvisedToChooseHistory()) {
      return false;
    }
    // Without a leader, no member knows whether a ballot has confirmed the successor.
    if (successor.equals(best) && isHeldByMajority(best) && committedLog.hasServed(best.id())) {
      return !history.equals(best);
    }
    return committedLog.hasServed(successor.id())
        ? (faultBound.isExceeded() || lacksMajority(successor)) && !history.equals(best)
        : history.equals(successor) && hasAncestorLog(successor);
  }

  /** Returns whether {@code status} gives that advice. A refused command alone is not enough. */
  private boolean isAdvisedToChooseHistory() {
    return reportsObstacle(RecoveryObstacle.Kind.OTHER_HISTORY)
        || (isAskedToChooseHistory && reportsObstacle(RecoveryObstacle.Kind.DIVERGED));
  }

  private boolean isHeldByMajority(History history) {
    List<Member> members = scheduler.listDataMembers();
    return members.stream()
            .filter(member -> history.equals(findHistory(scheduler.getProcess(member))))
            .count()
        > members.size() / 2;
  }

  private boolean hasAncestorLog(History successor) {
    return cluster.listProcesses().stream()
        .filter(process -> !process.getMember().isWitness())
        .map(Operator::findHistory)
        .anyMatch(history -> history != null && successor.isSuccessorOf(history));
  }

  private static @Nullable History findHistory(ReplicaProcess process) {
    CoreHost core = process.getCore();
    return core == null ? null : core.getStorage().getHistory();
  }

  /**
   * Returns whether a recovery refuses because of a watermark of a higher epoch than any running
   * member has, or because the observers know only other histories than its forced one, which has
   * committed no client's write. An interrupted forced recovery leaves those states.
   */
  public boolean isBehindAbandonedEpoch() {
    List<Watermark> watermarks = cluster.getWatermarks().listWatermarks();
    History best = findBestHistory();
    if (best == null) {
      return false;
    }
    if (watermarks.stream().anyMatch(watermark -> watermark.epoch() > best.epoch())) {
      return reportsObstacle(RecoveryObstacle.Kind.BEHIND_WATERMARK)
          || reportsObstacle(RecoveryObstacle.Kind.DIVERGED);
    }
    return best.epoch() > 0
        && !committedLog.hasClientWrite(best.id())
        && !watermarks.isEmpty()
        && watermarks.stream().noneMatch(watermark -> watermark.historyId().equals(best.id()))
        && streamObstacles(RecoveryObstacle.Kind.BEHIND_WATERMARK)
            .anyMatch(obstacle -> obstacle.members().isEmpty());
  }

  /**
   * Returns whether a forced history has served, and refuses to recover because each member of a
   * majority is damaged or has never joined it. The fault bound counts the latter as intact.
   */
  public boolean hasForcedHistoryLostMajority() {
    History best = findBestHistory();
    if (best == null
        || !committedLog.hasServed(best.id())
        || !reportsObstacle(RecoveryObstacle.Kind.TOO_FEW_MATCHING_VOLUMES)) {
      return false;
    }
    return lacksMajority(best);
  }

  private boolean lacksMajority(History forced) {
    List<Member> members = scheduler.listDataMembers();
    return members.stream()
            .filter(member ->
                faultBound.isDamaged(member)
                    || (holdsAncestor(member, forced)
                        && !committedLog.hasCommitted(forced.id(), member)))
            .count()
        > members.size() / 2;
  }

  private boolean holdsAncestor(Member member, History successor) {
    History history = findHistory(scheduler.getProcess(member));
    return history != null && successor.isSuccessorOf(history);
  }

  private boolean reportsObstacle(RecoveryObstacle.Kind kind) {
    return streamObstacles(kind).findAny().isPresent();
  }

  private Stream<RecoveryObstacle> streamObstacles(RecoveryObstacle.Kind kind) {
    return cluster.listProcesses().stream()
        .map(ReplicaProcess::getCore)
        .flatMap(core -> Stream.ofNullable(core == null ? null : core.getStatus().obstacle()))
        .filter(obstacle -> obstacle.kind() == kind);
  }

  /** Asks every serving core to hand over to {@code target}, or to a voter of its choice. */
  public void transferLeadership(@Nullable Member target) {
    for (CoreHost core : cluster.listServingCores()) {
      sendRequest(
          core,
          "transfer-leadership " + target,
          replica -> replica.transferLeadership(target == null ? null : target.name()));
    }
  }

  public void replaceMember(Member oldMember, Member newMember) {
    for (CoreHost core : cluster.listServingCores()) {
      sendRequest(
          core,
          "replace-member " + oldMember + " " + newMember,
          replica -> replica.replaceMember(oldMember.name(), newMember.name()));
    }
  }

  private void restartOnEmptyVolume(ReplicaProcess process) {
    process.crash(ExitCause.KILLED);
    scheduler.start(process.getMember(), cluster.createVolume());
    scheduler.publishAddress(process.getMember());
  }

  private @Nullable History findBestHistory() {
    return findMostUpToDateCore().map(core -> core.getStorage().getHistory()).orElse(null);
  }

  private Optional<CoreHost> findMostUpToDateCore() {
    return listDataCores().stream()
        .filter(core -> hasSeatInLog(core, core))
        .max(Comparator.comparing(core -> core.getStatus().report(), LOG_ORDER));
  }

  /** Returns a member without a log that has a seat in the log of another process. */
  private Optional<CoreHost> findRecipientOfOnlyLog() {
    List<CoreHost> cores = listDataCores();
    return cores.stream()
        .filter(core ->
            core.getStatus().membership() == null && core.getStatus().report().representsMember())
        .filter(core -> cores.stream().anyMatch(holder -> hasSeatInLog(core, holder)))
        .findFirst();
  }

  private List<CoreHost> listDataCores() {
    return cluster.listProcesses().stream()
        .filter(process -> !process.isPaused() && !process.getMember().isWitness())
        .map(ReplicaProcess::getCore)
        .filter(Objects::nonNull)
        .toList();
  }

  private static boolean hasSeatInLog(CoreHost core, CoreHost holder) {
    MembershipEntry entry = holder.getStatus().membership();
    return entry != null && entry.membership().findSeat(core.getIdentity().self().name()) != null;
  }

  static void sendRequest(CoreHost core, String command, Function<Replica, RequestResult> request) {
    core.deliver(replica -> {
      RequestResult result = request.apply(replica);
      core.recordDecision(() -> command + ": " + result);
    });
  }
}
