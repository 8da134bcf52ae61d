package io.rejoindb.admin.status;

import io.rejoindb.config.Quantities;
import io.rejoindb.config.SlotMove;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Formats a status for a terminal: what is wrong, worst first, in a bounded number of lines. */
public final class StatusText {
  private static final int MAX_DETAILED_GROUPS = 8;
  private static final int MAX_LISTED_PROBLEMS = 10;
  private static final int MAX_LISTED_NAMES = 12;

  private StatusText() {}

  /**
   * Formats {@code status}.
   *
   * @param configArgument the value of {@code --config} in the suggested commands
   * @param showAll whether to show every group, and not only the worst few
   */
  public static String formatCluster(ClusterStatus status, String configArgument, boolean showAll) {
    List<GroupStatus> problems =
        status.groups().stream()
            .filter(group -> !group.healthy() || hasSlowMember(group))
            .sorted(
                Comparator.comparing(GroupStatus::available)
                    .thenComparingInt(GroupStatus::spareVoterCount))
            .toList();
    boolean showsEveryGroup =
        showAll || (status.isHealthy() && status.groupCount() <= MAX_DETAILED_GROUPS / 2);
    List<GroupStatus> detailed =
        showsEveryGroup ? status.groups() : selectDetailedGroups(status, problems);

    StringBuilder text =
        new StringBuilder(formatSummary(status)).append(formatProblems(status.problems(), showAll));
    detailed.forEach(group -> text.append('\n').append(formatGroup(group)));
    if (!showsEveryGroup && problems.size() > detailed.size()) {
      text.append('\n').append(formatOverview(problems, detailed.size()));
    }
    text.append(TrafficText.formatRankings(status.groups(), showAll));
    text.append(formatWaitingAdvice(problems)).append(formatUpgradeAdvice(status));
    return text.toString().replace("--config CONFIG", "--config " + configArgument);
  }

  /** Describes a group on one line. */
  public static String formatProblem(GroupStatus group) {
    return "Group %s: %s%s"
        .formatted(
            group.id(),
            group.reason(),
            group.members().stream()
                .filter(member -> !member.state().isProvenVoter())
                .map(member -> " " + member.name() + " is " + member.state() + ".")
                .collect(Collectors.joining()));
  }

  /** Joins {@code names}, and abbreviates a long list. */
  public static String formatNames(Collection<?> names) {
    String listed =
        names.stream()
            .limit(MAX_LISTED_NAMES)
            .map(String::valueOf)
            .collect(Collectors.joining(", "));
    int omittedCount = names.size() - MAX_LISTED_NAMES;
    return omittedCount > 0 ? listed + " and " + omittedCount + " more" : listed;
  }

  public static String formatCount(long count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }

  private static String formatSummary(ClusterStatus status) {
    long unknownCount = status.groups().stream().filter(GroupStatus::unknown).count();
    long slowCount = status.groups().stream().filter(StatusText::hasSlowMember).count();
    long failingCount =
        status.problems().stream().filter(problem -> problem.kind().failsCheck()).count();
    return "Cluster %s: %d of %s available, %d fully healthy%s.%s%s\n"
        .formatted(
            status.cluster(),
            status.availableGroupCount(),
            formatCount(status.groupCount(), "group"),
            status.healthyGroupCount(),
            unknownCount == 0 ? "" : ", " + unknownCount + " in an unknown state",
            slowCount == 0 ? "" : " Slow members in " + formatCount(slowCount, "group") + ".",
            failingCount == 0
                ? ""
                : " Attention is needed for " + formatCount(failingCount, "problem") + ".");
  }

  /** Of many {@code candidates}, one represents each problem. */
  private static List<GroupStatus> selectDetailedGroups(
      ClusterStatus status, List<GroupStatus> candidates) {
    if (candidates.size() <= MAX_DETAILED_GROUPS) {
      return candidates;
    }
    return status.problems().stream()
        .map(problem -> problem.groups().getFirst())
        .distinct()
        .flatMap(id -> candidates.stream().filter(group -> group.id().equals(id)))
        .limit(MAX_DETAILED_GROUPS / 2)
        .toList();
  }

  private static String formatProblems(List<Problem> problems, boolean showAll) {
    if (problems.isEmpty()) {
      return "";
    }
    int shownCount = showAll ? problems.size() : MAX_LISTED_PROBLEMS;
    return problems.stream()
        .limit(shownCount)
        .map(problem ->
            "  %s: %s. %s\n"
                .formatted(problem.kind().getLabel(), problem.subject(), problem.reason()))
        .collect(
            Collectors.joining(
                "",
                "\nProblems:\n",
                problems.size() > shownCount
                    ? "  and " + (problems.size() - shownCount) + " more; use --all\n"
                    : ""));
  }

  private static boolean hasSlowMember(GroupStatus group) {
    return group.members().stream().anyMatch(member -> member.findSlowReason().isPresent());
  }

  private static String getStateLabel(GroupStatus group) {
    if (group.healthy()) {
      return hasSlowMember(group) ? "slow" : "healthy";
    }
    return group.available() ? "degraded" : group.unknown() ? "unknown" : "unavailable";
  }

  private static String formatGroup(GroupStatus group) {
    String label = getStateLabel(group);
    StringBuilder text =
        new StringBuilder(
            "Group %s (slots %s, term %s, format %s): %s. %s\n"
                .formatted(
                    group.id(),
                    group.slots(),
                    group.term(),
                    Objects.toString(group.format(), "-"),
                    label.equals("healthy") ? label : label.toUpperCase(Locale.ROOT),
                    group.reason()));
    for (SlotMove move : group.moves()) {
      text.append(
          "  Move of slots %s with group %s: %s\n"
              .formatted(
                  formatNames(move.slots().ranges()),
                  move.peer(),
                  move.step().name().toLowerCase(Locale.ROOT)));
    }
    if (!group.advice().isEmpty()) {
      text.append("  To do: ").append(group.advice()).append('\n');
    }
    for (MemberStatus member : group.members()) {
      text.append(
          "  %-20s %-11s %-21s gen %-3s max format %s  %s\n"
              .formatted(
                  member.name(),
                  member.state(),
                  Objects.toString(member.address(), "-"),
                  Objects.toString(member.generation(), "-"),
                  Objects.toString(member.supportedFormat(), "-"),
                  member.reason()
                      + (member.name().equals(group.standby()) ? " It is the standby." : "")
                      + member
                          .findSlowReason()
                          .map(reason -> " It is slow: " + reason + ".")
                          .orElse("")));
    }
    return text.toString();
  }

  private static String formatOverview(List<GroupStatus> problems, int shownCount) {
    StringBuilder text =
        new StringBuilder(
            formatCount(problems.size() - shownCount, "more group")
                + " with problems; use --group ID or --all for details. In total:\n");
    Map<String, Set<Object>> namesByLabel = new LinkedHashMap<>();
    for (GroupStatus group : problems) {
      String label =
          group.available() && group.spareVoterCount() == 0
              ? "groups with no spare voter"
              : getStateLabel(group) + " groups";
      namesByLabel.computeIfAbsent(label, _ -> new LinkedHashSet<>()).add(group.id());
    }
    problems.stream()
        .flatMap(group -> group.members().stream())
        .filter(member -> !member.state().isProvenVoter())
        .forEach(member ->
            namesByLabel
                .computeIfAbsent(member.state() + " members", _ -> new LinkedHashSet<>())
                .add(member.name()));
    namesByLabel.forEach((label, names) ->
        text.append("  %s (%d): %s\n".formatted(label, names.size(), formatNames(names))));
    return text.toString();
  }

  /** Returns a note if a group's token window is not {@code configuredWindow}, or else "". */
  public static String formatTokenWindowAdvice(ClusterStatus status, Duration configuredWindow) {
    return status.groups().stream()
        .map(GroupStatus::settings)
        .filter(Objects::nonNull)
        .map(settings -> Duration.ofMillis(settings.tokenWindowMillis()))
        .filter(window -> !window.equals(configuredWindow))
        .findFirst()
        .map(window ->
            "\nA group has a token window of %s, not the file's %s. apply-config changes it.\n"
                .formatted(
                    Quantities.formatDuration(window), Quantities.formatDuration(configuredWindow)))
        .orElse("");
  }

  private static String formatUpgradeAdvice(ClusterStatus status) {
    long groupCount = status.groups().stream().filter(StatusText::canFinalizeUpgrade).count();
    return groupCount == 0
        ? ""
        : "\nAll members of "
            + formatCount(groupCount, "group")
            + " support a later format. Once you need no downgrade:\n  rejoindb finalize-upgrade --config CONFIG\n";
  }

  private static boolean canFinalizeUpgrade(GroupStatus group) {
    GroupFormat active = group.format();
    return active != null
        && !active.isAtLeast(GroupFormat.LATEST)
        && group.members().stream()
            .map(MemberStatus::supportedFormat)
            .allMatch(supported -> supported != null && supported.isAtLeast(GroupFormat.LATEST));
  }

  /** Returns the command that declares the awaited members of {@code group} lost, or else "". */
  public static String formatLossAdvice(GroupStatus group, String configArgument) {
    return formatWaitingAdvice(List.of(group))
        .strip()
        .replace("--config CONFIG", "--config " + configArgument);
  }

  /** The command is complete, however long, so that one invocation clears every waiting group. */
  private static String formatWaitingAdvice(List<GroupStatus> problems) {
    List<GroupStatus> waiting =
        problems.stream()
            .filter(group -> group.obstacle() != null && group.obstacle().isResolvedByDeclaration())
            .filter(group -> !listLossCandidates(group).isEmpty())
            .toList();
    if (waiting.isEmpty()) {
      return "";
    }
    String names =
        waiting.stream()
            .flatMap(group -> listLossCandidates(group).stream())
            .map(MemberName::value)
            .collect(Collectors.joining(" "));
    return "\nWaiting for members: "
        + formatCount(waiting.size(), "group")
        + ". Look for those members' own volumes first, and start them on those: an unmounted disk looks empty. Only if their volumes are gone for good:\n"
        + "  rejoindb declare-lost --config CONFIG "
        + names
        + "\n";
  }

  /** An awaited member that answers, such as one with a full disk, is not lost. */
  private static List<MemberName> listLossCandidates(GroupStatus group) {
    if (group.obstacle() == RecoveryObstacle.Kind.WAITING_FOR_VOLUMES) {
      return group.waitingFor();
    }
    return group.members().stream()
        .filter(member -> !member.witness() && member.state() == MemberState.UNREACHABLE)
        .filter(member -> member.failure() == null || !member.failure().isRejection())
        .map(MemberStatus::name)
        .filter(group.waitingFor()::contains)
        .toList();
  }
}
