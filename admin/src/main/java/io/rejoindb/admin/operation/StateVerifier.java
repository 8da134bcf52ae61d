package io.rejoindb.admin.operation;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.protocol.DigestReport;
import io.rejoindb.admin.protocol.DigestReport.State;
import io.rejoindb.admin.slots.CoverageCheck;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.config.SlotCoverage;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Seat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code verify}: compares the records of a group's replicas at one log position, online. */
public final class StateVerifier {
  /** The result for one group. */
  public enum Verdict {
    /** Every data member has the same digest, and every member's files are intact. */
    IDENTICAL,
    /** The digests that exist are the same, but some member has none or has unverified files. */
    INCOMPLETE,
    DIFFERENT
  }

  /** One member's answer. */
  public record MemberDigest(MemberName name, DigestReport report) {}

  /** The answers of one group's members for the marker at {@code index}. */
  public record GroupDigests(
      GroupId id,
      Verdict verdict,
      LogIndex index,
      List<MemberDigest> members,
      List<MemberDigest> witnesses) {}

  /**
   * The result for several groups.
   *
   * @param slots null if they are not all groups, or an owner is unknown
   */
  public record Result(List<GroupDigests> groups, @Nullable SlotCoverage slots) {
    public boolean isIdentical() {
      return groups.stream().allMatch(group -> group.verdict() == Verdict.IDENTICAL);
    }

    /** Returns whether the replicas are identical, and each slot is known to have one owner. */
    public boolean isSuccessful() {
      return isIdentical() && slots != null && slots.isExact();
    }
  }

  /** Groups share machines, so only a few read all their data at a time. */
  private static final int GROUP_CONCURRENCY = 8;

  private static final int MAX_STATUS_ATTEMPT_COUNT = 3;

  private final AdminClient client;
  private final Supplier<Poller> pollers;

  /** Creates a verifier that gives each group one of {@code pollers}, and so its own timeout. */
  public StateVerifier(AdminClient client, Supplier<Poller> pollers) {
    this.client = client;
    this.pollers = pollers;
  }

  /** Verifies every group, and then the owners of the slots. */
  public Result verifyCluster() {
    Result digests = verifyGroups(client.getConfig().getLayout().getGroups());
    Optional<SlotCoverage> coverage = CoverageCheck.checkCoverage(client);
    Poller poller = pollers.get();
    try {
      while (coverage.isEmpty() && digests.isIdentical()) {
        poller.waitFor("the leader of each group to report its slots");
        coverage = CoverageCheck.checkCoverage(client);
      }
    } catch (AdminException _) {
      // The poller timed out, so the owners remain unknown.
    }
    return new Result(digests.groups(), coverage.orElse(null));
  }

  public Result verifyGroups(List<GroupId> groups) {
    return new Result(Parallel.map(groups, GROUP_CONCURRENCY, this::verifyGroup), null);
  }

  public GroupDigests verifyGroup(GroupId group) {
    GroupView view = observeUntilAnswered(group);
    DigestReport marker = appendMarker(view);
    Map<MemberName, DigestReport> reports = new TreeMap<>();
    List<MemberDigest> witnesses = new ArrayList<>();
    for (Seat seat : view.getSeats()) {
      if (seat.kind() == MemberKind.DATA) {
        reports.put(seat.name(), marker);
      } else {
        witnesses.add(
            new MemberDigest(
                seat.name(), requestDigest(view.getObservation(seat.name()), marker.index())));
      }
    }
    Poller poller = pollers.get();
    try {
      while (pollPendingMembers(view, reports)) {
        poller.waitFor("the digests of group " + group);
      }
    } catch (AdminException _) {
      // The poller timed out. The members that are still pending make the result incomplete.
    }
    discardReportsOfNewGenerations(view, reports);
    List<MemberDigest> members = new ArrayList<>();
    reports.forEach((name, report) -> members.add(new MemberDigest(name, report)));
    return new GroupDigests(
        group, compareReports(reports.values(), witnesses), marker.index(), members, witnesses);
  }

  /** One late status, as on a busy machine, must not void a member's whole verification. */
  private GroupView observeUntilAnswered(GroupId group) {
    for (int attempt = 1; ; attempt++) {
      GroupView view = client.observeGroup(group);
      if (attempt == MAX_STATUS_ATTEMPT_COUNT
          || view.getSeats().stream()
              .noneMatch(seat -> view.getObservation(seat.name()).isStateUnknown())) {
        return view;
      }
    }
  }

  /** A member can find damage, be rebuilt and apply the marker again between two polls. */
  private void discardReportsOfNewGenerations(
      GroupView initialView, Map<MemberName, DigestReport> reports) {
    GroupView finalView = observeUntilAnswered(initialView.group());
    reports.replaceAll((name, report) ->
        report.state() == State.COMPUTED
                && !findGeneration(initialView, name).equals(findGeneration(finalView, name))
            ? DigestReport.ofUnavailable(
                report.index(), "it stopped, restarted or was rebuilt during the verification")
            : report);
  }

  /** Returns only the last one, since a member prunes the others just after its admission. */
  private static Optional<GenerationId> findGeneration(GroupView view, MemberName name) {
    return view.getObservation(name).findCore(view.group()).map(core -> core.report().generation());
  }

  private DigestReport appendMarker(GroupView view) {
    return view.findLeader()
        .map(leader -> requestDigest(leader.observation(), null))
        .orElse(DigestReport.ofUnavailable(LogIndex.ZERO, "the group has no leader"));
  }

  /** Updates the pending reports, and returns whether any is still pending. */
  private boolean pollPendingMembers(GroupView view, Map<MemberName, DigestReport> reports) {
    reports.replaceAll((name, report) ->
        report.state() == State.PENDING
            ? requestDigest(view.getObservation(name), report.index())
            : report);
    return reports.values().stream().anyMatch(report -> report.state() == State.PENDING);
  }

  private DigestReport requestDigest(Observation target, @Nullable LogIndex index) {
    if (target.address() == null || target.failure() != null) {
      return DigestReport.ofUnavailable(
          Objects.requireNonNullElse(index, LogIndex.ZERO), "unreachable: " + target.failure());
    }
    return client.getGateway().requestDigest(target.name(), target.address(), index);
  }

  private static Verdict compareReports(
      Collection<DigestReport> reports, List<MemberDigest> witnesses) {
    List<String> digests =
        reports.stream()
            .filter(report -> report.state() == State.COMPUTED)
            .map(DigestReport::detail)
            .toList();
    if (digests.stream().distinct().count() > 1) {
      return Verdict.DIFFERENT;
    }
    return Stream.concat(reports.stream(), witnesses.stream().map(MemberDigest::report))
            .allMatch(DigestReport::filesVerified)
        ? Verdict.IDENTICAL
        : Verdict.INCOMPLETE;
  }
}
