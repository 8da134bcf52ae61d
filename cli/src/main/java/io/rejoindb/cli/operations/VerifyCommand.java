package io.rejoindb.cli.operations;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.operation.StateVerifier;
import io.rejoindb.admin.operation.StateVerifier.GroupDigests;
import io.rejoindb.admin.operation.StateVerifier.MemberDigest;
import io.rejoindb.admin.operation.StateVerifier.Verdict;
import io.rejoindb.admin.slots.CoverageCheck;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.SlotCoverage;
import io.rejoindb.consensus.model.GroupId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb verify}. */
@Command(
    name = "verify",
    description = {
      "Compare the replicas' records at one log position, while they serve.",
      "Each replica reads all its data, and so checks every checksum. Exits with 1 unless all data members of every group have the same digest, every member's files are intact, every index matches the records, and every slot has one owner."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class VerifyCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;

  @Option(names = "--group", paramLabel = "ID", description = "Verify only this group. Repeatable.")
  List<GroupId> groups = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the digests of one group (default: 10m).")
  Duration timeout = Duration.ofMinutes(10);

  private record Report(
      boolean identical, List<GroupDigests> groups, @Nullable SlotCoverage slots) {}

  @Override
  public Integer call() {
    AdminClient client = cluster.openClient();
    StateVerifier verifier = new StateVerifier(client, () -> report.createPoller(timeout));
    StateVerifier.Result result =
        groups.isEmpty()
            ? verifier.verifyCluster()
            : verifier.verifyGroups(ClusterOptions.checkGroups(client, groups));
    report.printReport(
        new Report(result.isIdentical(), result.groups(), result.slots()),
        formatText(result.groups()) + (groups.isEmpty() ? formatSlots(result.slots()) : ""));
    return (groups.isEmpty() ? result.isSuccessful() : result.isIdentical()) ? 0 : 1;
  }

  private static String formatSlots(@Nullable SlotCoverage coverage) {
    return coverage == null
        ? "%nThe owners of the slots are UNKNOWN, because a group has no confirmed leader. Run status."
            .formatted()
        : CoverageCheck.describeProblems(coverage);
  }

  private static String formatText(List<GroupDigests> results) {
    StringBuilder text = new StringBuilder();
    List<GroupDigests> problems =
        results.stream().filter(group -> group.verdict() != Verdict.IDENTICAL).toList();
    for (GroupDigests group : problems) {
      text.append(
          group.verdict() == Verdict.DIFFERENT
              ? "Group %s: the replicas DIFFER at index %s. Keep a copy of the odd member's volume, and restart it on an empty one.%n"
                  .formatted(group.id(), group.index())
              : "Group %s: not every member has a digest, and intact files and indexes.%n"
                  .formatted(group.id()));
      for (MemberDigest member : group.members()) {
        text.append(formatMember(member));
      }
      group.witnesses().forEach(witness -> text.append(formatMember(witness)));
    }
    return text.append(
            "%d of %d groups have identical replicas."
                .formatted(results.size() - problems.size(), results.size()))
        .toString();
  }

  private static String formatMember(MemberDigest member) {
    return "  %s  %s%n".formatted(member.name(), member.report().detail());
  }
}
