package io.rejoindb.admin.status;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.status.FollowerStatus;
import io.rejoindb.consensus.status.ReplicaStatus;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides the state of each member of one group, and explains it. */
final class MemberAnalysis {
  private static final String WORKING_LEADER = "Proven; serves clients.";
  private static final String WORKING_FOLLOWER = "Proven.";

  private record Verdict(MemberState state, String reason) {}

  private final GroupView view;
  private final GroupView.@Nullable Responder leader;

  MemberAnalysis(GroupView view) {
    this.view = view;
    this.leader = view.findLeader().orElse(null);
  }

  MemberStatus analyze(Seat seat) {
    Observation observation = view.getObservation(seat.name());
    ReplicaStatus core = observation.findCore(view.group()).orElse(null);
    boolean hasLog =
        !seat.isWitness() && core != null && core.report().volumeUse() == VolumeUse.OWN;
    Long lag = core == null || !hasLog ? null : computeLag(core);
    Verdict verdict = decideState(seat, observation, core, lag);
    return new MemberStatus(
        seat.name(),
        observation.address(),
        findAdmittedAddress(seat),
        verdict.state(),
        seat.generation() == null ? null : seat.generation().number(),
        observation.isDiskFull()
            ? explainProcessState(requireNonNull(observation.status()))
            : verdict.reason(),
        seat.isWitness(),
        core == null && verdict.state() == MemberState.UNPROVEN,
        lag,
        ClockSkew.findMillis(core),
        observation.failure() == null ? null : observation.failure().kind(),
        observation.findSupportedFormat().orElse(null),
        // Without a quorum, a member's round trip is its wait for the silent ones.
        core == null || leader == null
            ? null
            : MemberSpeed.findSpeed(view.getResponders(), seat.name()),
        observation.status() == null ? null : observation.status().usage());
  }

  /** Returns whether the reason of {@code member} is other than that of a working voter. */
  static boolean needsAttention(MemberStatus member) {
    return !member.reason().equals(WORKING_LEADER) && !member.reason().equals(WORKING_FOLLOWER);
  }

  private @Nullable Address findAdmittedAddress(Seat seat) {
    // Without a leader to ask, a process that gave no answer may be the one that leads.
    boolean mayRunAtSeat =
        leader == null
            ? !seat.isAbsent() && !seat.vacant()
            : findFollower(seat).filter(FollowerStatus::responsive).isPresent();
    return view.findProcess(seat)
        .map(process -> process.observation().address())
        .orElse(mayRunAtSeat ? seat.address() : null);
  }

  private Verdict decideState(
      Seat seat, Observation observation, @Nullable ReplicaStatus core, @Nullable Long lag) {
    ProcessStatus process = observation.status();
    if (process == null) {
      return new Verdict(
          MemberState.UNREACHABLE, explainUnreachable(seat, requireNonNull(observation.failure())));
    }
    if (process.state() == ProcessStatus.State.REFUSED) {
      return new Verdict(
          MemberState.REFUSED,
          "Its volume is refused, and its data is kept: "
              + process.detail()
              + (view.findConfirmedCommitIndex().isPresent()
                  ? ". Restart it on its own volume or on an empty one, and keep the refused volume."
                  : ". Restart it on its own volume, not on an empty one, which a recovery counts as lost."));
    }
    if (core == null) {
      return new Verdict(MemberState.UNPROVEN, explainMissingCore(seat, process));
    }
    Report report = core.report();
    if (process.snapshotCopy() != null && !report.has(Report.Flag.PROVEN)) {
      return new Verdict(
          seat.isHeldBy(report.generation()) ? MemberState.LEARNER : MemberState.UNPROVEN,
          report.has(Report.Flag.STALLED)
              ? "It is copying a snapshot, but a write to its volume does not complete. Check its disk and free space."
              : explainCopy(process.snapshotCopy()));
    }
    if (!seat.isHeldBy(report.generation())) {
      return new Verdict(MemberState.UNPROVEN, explainUnadmitted(seat, observation, report));
    }
    if (!seat.isVoter()) {
      return new Verdict(MemberState.LEARNER, explainLearner(seat, lag));
    }
    if (!report.has(Report.Flag.PROVEN)) {
      return new Verdict(
          MemberState.UNPROVEN,
          "It is named as a voter, but has not yet stored and confirmed that membership.");
    }
    boolean leads = leader != null && leader.name().equals(seat.name());
    return new Verdict(
        leads ? MemberState.LEADER : MemberState.FOLLOWER,
        leads ? WORKING_LEADER : explainFollower(seat, report));
  }

  private String explainUnreachable(Seat seat, StatusFailure failure) {
    if (findFollower(seat).filter(FollowerStatus::responsive).isPresent()) {
      return "No status (%s), but the leader hears from it. Check the address file, DNS, its HTTP port, the password and TLS."
          .formatted(failure);
    }
    return "No status (%s). ".formatted(failure)
        + switch (failure.kind()) {
          case NOT_LISTENING ->
              "Unless it has moved, it is not running: start it, on its own volume if that still exists.";
          case NO_ANSWER ->
              "Its state is unknown: it may be paused, cut off, on a machine that is down, or expect TLS. Find out which before you replace it.";
          case UNRESOLVED ->
              "Its state is unknown. Check DNS on this machine; a scheduler may also remove the name of a stopped process.";
          case OTHER_LAYOUT ->
              "Give every process and command the original values under [cluster].";
          case REJECTED ->
              "A process runs at its address, in an unknown state. Check the password, the [tls] settings and the certificates' dates.";
        };
  }

  /** Another process of this name may be the one that the group relies on, even its leader. */
  private String explainMissingCore(Seat seat, ProcessStatus process) {
    return view.findProcess(seat)
        .map(responder ->
            "A second process has this name, and counts for nothing (%s). Stop it, and leave the admitted process at %s running."
                .formatted(process.detail(), responder.observation().address()))
        .orElseGet(() -> explainProcessState(process));
  }

  private static String explainProcessState(ProcessStatus process) {
    return switch (process.state()) {
      case WAITING_FOR_LOCK -> "It waits for a volume's lock: " + process.detail() + ".";
      case WAITING_FOR_PORT ->
          "It waits for a port: "
              + process.detail()
              + ". Find out which process uses it: end an earlier process of this member, and otherwise give this one another port.";
      case DISK_FULL ->
          "Its disk is full: " + process.detail() + ". Free some space; it then continues.";
      case STOPPING -> "It is shutting down.";
      case STARTING, RUNNING, REFUSED ->
          "It is opening its volume"
              + (process.detail().isEmpty() ? "" : ": " + process.detail())
              + ".";
    };
  }

  private String explainUnadmitted(Seat seat, Observation observation, Report report) {
    if (report.admission() != null && !seat.isListedIn(report.admission().openedGenerations())) {
      return "The group has since admitted another process of this name. This one counts for"
          + " nothing and exits when it learns that; check that the address file is up to date.";
    }
    String volume;
    if (report.history() == null) {
      volume =
          observation.hasCorruptLog()
              ? "a volume whose corrupt data is now in set-aside-N"
              : "an empty volume";
    } else if (seat.isMatchedBy(report.generations())) {
      volume = "a matching volume";
    } else {
      volume = "a stale volume, which lacks the generation that the group knows";
    }
    return leader == null
        ? "It started on " + volume + ", and is admitted once the group has a leader."
        : "It started on "
            + volume
            + ", and waits for the leader to admit it. If this lasts, check its link to the"
            + " leader, and whether another process runs under its name.";
  }

  private static String explainCopy(ProcessStatus.SnapshotCopy copy) {
    return "It is copying a snapshot from %s (%d of %d MiB), and then becomes a voter. No action is needed."
        .formatted(copy.source(), copy.copiedBytes() >> 20, copy.sizeBytes() >> 20);
  }

  private String explainLearner(Seat seat, @Nullable Long lag) {
    if (leader == null) {
      return "Admitted as a learner; it is promoted once the group has a leader.";
    }
    if (findFollower(seat).filter(FollowerStatus::needsSnapshot).isPresent()) {
      return "It needs a snapshot, and then becomes a voter. If this lasts, check its log for the cause.";
    }
    return "It is catching up%s, and then becomes a voter. No action is needed."
        .formatted(lag == null ? "" : " (" + lag + " entries behind)");
  }

  private String explainFollower(Seat seat, Report report) {
    if (report.has(Report.Flag.STALLED)) {
      return "Proven, but a read from or a write to its volume does not complete. Check its disk and free space.";
    }
    if (report.has(Report.Flag.LEAVING)) {
      return "Proven, and shutting down.";
    }
    if (leader != null && findFollower(seat).filter(FollowerStatus::responsive).isEmpty()) {
      return "Proven, but the leader does not hear from it. Check the link between them.";
    }
    return WORKING_FOLLOWER;
  }

  private Optional<FollowerStatus> findFollower(Seat seat) {
    if (leader == null) {
      return Optional.empty();
    }
    return leader.core().followers().stream()
        .filter(follower -> follower.peer().name().equals(seat.name()))
        .filter(follower -> follower.role() != Role.ABSENT)
        .findFirst();
  }

  private @Nullable Long computeLag(ReplicaStatus core) {
    if (leader == null) {
      return null;
    }
    long commitIndex = leader.core().commitPosition().index().value();
    return Math.max(0, commitIndex - core.report().lastPosition().index().value());
  }
}
