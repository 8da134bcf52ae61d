package io.rejoindb.consensus.member;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.log.WitnessLog;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.port.LeaderHint;
import io.rejoindb.consensus.recovery.LossDeclarations;
import io.rejoindb.consensus.recovery.Participant;
import io.rejoindb.consensus.rejoin.AdmissionState;
import io.rejoindb.consensus.rejoin.Announcer;
import io.rejoindb.consensus.rejoin.CheckIn;
import io.rejoindb.consensus.rejoin.Fencing;
import io.rejoindb.consensus.state.ReplicaContext;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The parts that every kind of core has, and the order in which a pass runs them. */
public final class Member {
  /** Bounds the reviews in one pass. Whatever is left is due in the next one. */
  private static final int MAX_REVIEW_COUNT = 4;

  public final LogView log;
  public final Announcer announcer;
  public final LossDeclarations declarations;

  /** Null for a witness, and for a process that may not use its volume. */
  public final @Nullable DataMember data;

  final AdmissionState admissionState;
  final MemberBehavior behavior;
  final Participant participant;
  final Fencing fencing;
  final CheckIn checkIn;

  private final ReplicaContext context;
  private final HostNotifier notifier;

  public Member(ReplicaContext context, LogSummary summary) {
    this.context = context;
    log =
        context.identity.kind() == MemberKind.WITNESS
            ? new WitnessLog(context.state)
            : new ReplicatedLog(context, summary);
    admissionState = new AdmissionState(context, log);
    announcer = new Announcer(context, log, admissionState, this::addFlags);
    data =
        context.ownsVolume() && log instanceof ReplicatedLog entries
            ? new DataMember(context, entries, admissionState, announcer)
            : null;
    if (data != null) {
      behavior = data;
    } else {
      behavior =
          context.ownsVolume() && log instanceof WitnessLog position
              ? new WitnessMember(context, position)
              : new MemberBehavior() {};
    }
    participant = new Participant(context, log, announcer::createReport);
    declarations = new LossDeclarations(context, log);
    fencing = new Fencing(context, log, admissionState);
    checkIn = new CheckIn(context, log, announcer);
    notifier = new HostNotifier(context, log, data == null ? null : data.leadership);
  }

  public boolean isServing() {
    return data != null && data.leadership.isServing();
  }

  public @Nullable LeaderHint getLeaderHint() {
    return notifier.getLeaderHint();
  }

  public void beginPass(long hostTime) {
    if (data != null) {
      data.clock.advanceTo(hostTime);
    }
    if (context.timers.advanceTo(hostTime) && !context.isStopped()) {
      checkIn.begin();
    }
  }

  public void finishPass() {
    int reviewCount = 0;
    do {
      boolean reviewDue = context.timers.isReviewDue();
      if (reviewDue) {
        context.timers.beginReview();
        checkIn.review();
      }
      if (checkIn.isActive() || context.isStopped()) {
        return;
      }
      behavior.advanceCommitIndex();
      if (reviewDue) {
        review();
      }
      if (context.isStopped()) {
        return;
      }
      behavior.flush();
    } while (context.timers.isReviewDue() && ++reviewCount < MAX_REVIEW_COUNT);
  }

  private void review() {
    context.setStorageStalled(
        context.timers.isDue(context.writes.getOldestSubmitTime() + context.timing.storageTimeout())
            || (data != null && data.isApplyStalled()));
    admissionState.review();
    if (!context.isStopped()) {
      declarations.review();
      behavior.review();
      fencing.review();
      announcer.review();
      notifier.review();
    }
  }

  private void addFlags(Set<Report.Flag> flags) {
    behavior.addFlags(flags);
    if (participant.isPreparing()) {
      flags.add(Report.Flag.PREPARING);
    }
  }
}
