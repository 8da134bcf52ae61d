package io.rejoindb.admin.status;

import io.rejoindb.admin.protocol.ResourceUsage;
import io.rejoindb.admin.status.ProblemCollector.ProblemKey;
import io.rejoindb.consensus.model.Address;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Lists problems by cause, so that a witness or a machine appears once for all its groups. */
final class ProblemAnalysis {
  private static final double MIN_FREE_DISK_SHARE = 0.1;
  private static final double MAX_TOKEN_SHARE = 0.8;
  private static final Duration MIN_CERTIFICATE_VALIDITY = Duration.ofDays(7);

  private final ProblemCollector problems = new ProblemCollector();

  private ProblemAnalysis() {}

  /** Orders the problems by kind, and then by the number of their groups. */
  static List<Problem> listProblems(List<GroupStatus> groups) {
    ProblemAnalysis analysis = new ProblemAnalysis();
    for (GroupStatus group : groups) {
      analysis.checkGroup(group);
      group.members().forEach(member -> analysis.checkMember(group, member));
    }
    return analysis.problems.listProblems();
  }

  private void checkGroup(GroupStatus group) {
    if (group.unknown()) {
      problems.addGroupSymptom(
          new ProblemKey(Problem.Kind.UNKNOWN, null, ""), group.id(), group.reason());
    } else if (!group.available()) {
      addGroupSymptom(Problem.Kind.UNAVAILABLE, group, group.reason());
    } else if (!group.healthy() && group.spareVoterCount() == 0) {
      addGroupSymptom(Problem.Kind.NO_SPARE_VOTER, group, group.reason());
    }
    if (group.available() && group.traffic() != null && group.traffic().errorsPerSecond() > 0) {
      addGroupSymptom(
          Problem.Kind.FAILING_REQUESTS,
          group,
          "Requests of the last 15 s got NOTAPPLIED or UNKNOWNOUTCOME, as under overload or without a leader.");
    }
  }

  private void checkMember(GroupStatus group, MemberStatus member) {
    Map<Problem.Kind, String> reasons = new LinkedHashMap<>();
    // Without a leader, being unproven on an open volume is an effect and not a cause.
    if (MemberAnalysis.needsAttention(member)
        && (group.hasLeader() || member.starting() || member.state() != MemberState.UNPROVEN)) {
      reasons.put(convertState(member.state()), member.reason());
    }
    member
        .findSlowReason()
        .ifPresent(reason -> reasons.put(Problem.Kind.SLOW, "It is slow: " + reason + "."));
    ClockSkew.describeWrongClocks(List.of(member))
        .forEach(reason -> reasons.put(Problem.Kind.WRONG_CLOCK, reason));
    if (member.usage() != null) {
      checkUsage(member.usage(), reasons);
    }
    reasons.forEach((kind, reason) ->
        problems.addMemberSymptom(
            createKey(kind, group, member), group.id(), member.name(), reason));
  }

  private static void checkUsage(ResourceUsage usage, Map<Problem.Kind, String> reasons) {
    ResourceUsage.Disk disk = usage.disk();
    if (disk != null && disk.freeBytes() < MIN_FREE_DISK_SHARE * disk.totalBytes()) {
      reasons.put(
          Problem.Kind.LOW_DISK_SPACE,
          "Its file system has %d of %d MiB free."
              .formatted(disk.freeBytes() >> 20, disk.totalBytes() >> 20));
    }
    ResourceUsage.Keyspace keyspace = usage.keyspace();
    if (keyspace != null && keyspace.tokenBytes() > MAX_TOKEN_SHARE * keyspace.maxTokenBytes()) {
      reasons.put(
          Problem.Kind.TOKEN_LIMIT,
          "Its tokens take %d MiB, and new ones are refused from %d MiB. Store smaller replies, or shorten a records.token_window above 10m."
              .formatted(keyspace.tokenBytes() >> 20, keyspace.maxTokenBytes() >> 20));
    }
    Instant expiryTime = usage.certificateExpiryTime();
    if (expiryTime != null && expiryTime.isBefore(Instant.now().plus(MIN_CERTIFICATE_VALIDITY))) {
      reasons.put(
          Problem.Kind.EXPIRING_CERTIFICATE,
          "Its TLS certificate is valid until " + expiryTime + ". Replace the TLS files.");
    }
  }

  private static Problem.Kind convertState(MemberState state) {
    return switch (state) {
      case LEADER, FOLLOWER -> Problem.Kind.IMPAIRED;
      case LEARNER -> Problem.Kind.LEARNER;
      case UNPROVEN -> Problem.Kind.UNPROVEN;
      case REFUSED -> Problem.Kind.REFUSED;
      case UNREACHABLE -> Problem.Kind.UNREACHABLE;
    };
  }

  private static ProblemKey createKey(Problem.Kind kind, GroupStatus group, MemberStatus member) {
    String host = Optional.ofNullable(member.address()).map(Address::host).orElse(null);
    return switch (kind) {
      // The advice for a stopped process must not extend to a paused one. DNS fails for many hosts
      // at once.
      case UNREACHABLE ->
          new ProblemKey(
              kind,
              member.failure() == StatusFailure.Kind.UNRESOLVED ? null : host,
              member.reason());
      case SLOW, WRONG_CLOCK, LOW_DISK_SPACE -> new ProblemKey(kind, host, "");
      case TOKEN_LIMIT -> new ProblemKey(kind, null, group.id().toString());
      case EXPIRING_CERTIFICATE -> new ProblemKey(kind, null, "");
      default -> new ProblemKey(kind, null, member.name().value());
    };
  }

  private void addGroupSymptom(Problem.Kind kind, GroupStatus group, String reason) {
    problems.addGroupSymptom(new ProblemKey(kind, null, reason), group.id(), reason);
  }
}
