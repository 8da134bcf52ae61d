package io.rejoindb.admin.status;

import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.protocol.ProcessFault;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.SlotMap;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the answers of a group's processes into its status. */
public final class GroupAnalysis {
  private record Explanation(String reason, String advice) {}

  private static final Set<RecoveryObstacle.Kind> WAITING_KINDS =
      Set.of(
          RecoveryObstacle.Kind.WAITING_FOR_MEMBERS,
          RecoveryObstacle.Kind.WAITING_FOR_VOLUMES,
          RecoveryObstacle.Kind.TOO_FEW_USABLE_MEMBERS);

  /** Obstacles that only the return of an unseen volume, or a forced recovery, removes. */
  private static final Set<RecoveryObstacle.Kind> LOSS_KINDS =
      Set.of(
          RecoveryObstacle.Kind.TOO_FEW_MATCHING_VOLUMES, RecoveryObstacle.Kind.BEHIND_WATERMARK);

  /** Obstacles that only point to what another member knows. */
  private static final Set<RecoveryObstacle.Kind> UNINFORMATIVE_KINDS =
      Set.of(RecoveryObstacle.Kind.YIELDING, RecoveryObstacle.Kind.NO_MEMBERSHIP);

  /** Obstacles that normally end within seconds. */
  private static final Set<RecoveryObstacle.Kind> TRANSIENT_KINDS =
      Set.of(RecoveryObstacle.Kind.YIELDING, RecoveryObstacle.Kind.IN_PROGRESS);

  private static final String REPLICATION_ADVICE =
      "That member cannot replicate its log. Check its disk, and its links for lost large packets (MTU); or start it on its volume on another machine. Keep that volume, which may hold the latest write.";

  private static final String EMPTY_VOLUME_ADVICE =
      "Only if a volume is gone for good, start its member on an empty one.";

  private final GroupView view;
  private final List<GroupView.Responder> responders;
  private final List<MemberStatus> members;

  private GroupAnalysis(GroupView view) {
    this.view = view;
    this.responders = view.getResponders();
    this.members = view.getSeats().stream().map(new MemberAnalysis(view)::analyze).toList();
  }

  public static GroupStatus analyze(GroupView view) {
    GroupAnalysis analysis = new GroupAnalysis(view);
    return view.findLeader()
        .map(analysis::analyzeWithLeader)
        .orElseGet(analysis::analyzeWithoutLeader);
  }

  private GroupStatus analyzeWithLeader(GroupView.Responder leader) {
    int spareCount = StopSafety.countSpareVoters(leader.core(), Set.copyOf(view.listFullDisks()));
    int fullSpareCount = Quorum.countSpareVoters(view.findMembership().orElseThrow(), _ -> true);
    List<String> wrongClocks = ClockSkew.describeWrongClocks(members);
    boolean available = !view.getOwnership().needsConfirmation();
    Optional<Explanation> shortage =
        explainFault(
            ProcessFault.Kind.REFUSED_GROWTH,
            "It refuses writes that add data, to prevent a full disk. %s reports: %s.",
            "Delete records, or enlarge the volumes. No restart is needed.");
    boolean healthy =
        available
            && shortage.isEmpty()
            && members.stream().allMatch(member -> member.state().isProvenVoter())
            && spareCount == fullSpareCount
            && wrongClocks.isEmpty()
            && view.listFullDisks().isEmpty();
    Explanation explanation =
        addFullDisks(
            addWrongClocks(
                available
                    ? shortage.orElseGet(() -> explainSpareVoters(spareCount))
                    : explainUnconfirmedSlots(),
                wrongClocks));
    return new GroupStatus(
        view.group(),
        available,
        false,
        leader.name(),
        leader.report().term(),
        countDataVoters(),
        Math.max(0, spareCount),
        healthy,
        List.of(),
        null,
        explanation.reason(),
        explanation.advice(),
        formatSlots(),
        view.getOwnership().moves(),
        leader.core().commitPosition().index(),
        members,
        Optional.ofNullable(leader.report().standby()).map(Peer::name).orElse(null),
        GroupTraffic.sumMembers(view),
        findFormat(),
        findSettings());
  }

  private GroupStatus analyzeWithoutLeader() {
    RecoveryObstacle obstacle = findObstacle().orElse(null);
    List<Observation> unknownMembers = view.findDataObservations(Observation::isStateUnknown);
    // One of them may lead, unless a member with the group's data reports that it cannot recover.
    boolean unknown =
        !unknownMembers.isEmpty()
            && (obstacle == null || obstacle.kind() == RecoveryObstacle.Kind.NO_MEMBERSHIP);
    Explanation explanation =
        addFullDisks(
            unknown
                ? explainUnknownState(unknownMembers)
                : explainFaults(obstacle).orElseGet(() -> explainObstacle(obstacle)));
    return new GroupStatus(
        view.group(),
        false,
        unknown,
        null,
        responders.stream()
            .map(responder -> responder.report().term())
            .reduce(Term.ZERO, Term::max),
        countDataVoters(),
        0,
        false,
        unknown ? List.of() : findAwaitedMembers(obstacle),
        obstacle == null ? null : obstacle.kind(),
        explanation.reason(),
        explanation.advice(),
        formatSlots(),
        view.getOwnership().moves(),
        responders.stream()
            .map(responder -> responder.core().commitPosition().index())
            .reduce(LogIndex.ZERO, LogIndex::max),
        members,
        null,
        GroupTraffic.sumMembers(view),
        findFormat(),
        findSettings());
  }

  /** Returns the cause if a member has reported it, because {@code obstacle} is then an effect. */
  private Optional<Explanation> explainFaults(@Nullable RecoveryObstacle obstacle) {
    if (obstacle != null && obstacle.kind() == RecoveryObstacle.Kind.DIVERGED) {
      return Optional.empty();
    }
    if (obstacle != null && obstacle.kind() == RecoveryObstacle.Kind.WAITING_FOR_OBSERVERS) {
      Optional<Explanation> outdatedFile =
          explainFault(
              ProcessFault.Kind.FAILED_RELOAD,
              "It waits for its observers in other groups, and %s reports: %s.",
              "Correct that file, and start the observers. No restart is needed.");
      if (outdatedFile.isPresent()) {
        return outdatedFile;
      }
    }
    Optional<Explanation> handshake =
        explainFault(
            ProcessFault.Kind.FAILED_HANDSHAKE,
            "Its running members reject each other: %s %s.",
            "Give them a common cluster.secret, certificates of a trusted authority and compatible builds. Declare no member lost.");
    if (handshake.isPresent() || (obstacle != null && !TRANSIENT_KINDS.contains(obstacle.kind()))) {
      return handshake;
    }
    return explainFault(
        ProcessFault.Kind.REPEATED_RECOVERY,
        "Its recovery keeps failing: %s has coordinated %s.",
        REPLICATION_ADVICE);
  }

  /** {@code reasonFormat} takes the name of a member that reports {@code kind}, and the detail. */
  private Optional<Explanation> explainFault(
      ProcessFault.Kind kind, String reasonFormat, String advice) {
    return responders.stream()
        .flatMap(responder ->
            Stream.ofNullable(responder.observation().status())
                .flatMap(status -> status.findFault(kind).stream())
                .map(fault -> reasonFormat.formatted(responder.name(), fault.detail())))
        .findFirst()
        .map(reason -> new Explanation(reason, advice));
  }

  private static Explanation explainUnknownState(List<Observation> unknownMembers) {
    return new Explanation(
        "Its state is unknown, and it may be serving: %s gave no status (%s)."
            .formatted(
                StatusText.formatNames(unknownMembers.stream().map(Observation::name).toList()),
                unknownMembers.getFirst().failure()),
        "Check the password, the [tls] settings, the certificates' dates, DNS and the network from this machine. Restart nothing on this evidence.");
  }

  private String formatSlots() {
    return view.hasReportedOwnership()
        ? SlotMap.formatRanges(view.getOwnership().getOwnedSlots().ranges())
        : "unknown";
  }

  private Explanation explainUnconfirmedSlots() {
    List<GroupView.Responder> holders = ReplacedLogs.listHolders(view);
    if (!holders.isEmpty()) {
      return new Explanation(
          ReplacedLogs.describeHolders(holders), ReplacedLogs.createAdvice(view, holders));
    }
    GroupFormat format = findFormat();
    return new Explanation(
        "It was recovered, or another group may own its slots too, and holds all requests until a ballot has assigned its slots.",
        ReplacedLogs.RESTORE_ADVICE
            + ". Otherwise, every group needs a leader; rebuild one that is gone for good with force-recover. Then run%s: rejoindb assign-slots --config CONFIG"
                .formatted(
                    format != null && format.isAtLeast(GroupFormat.V6)
                        ? ""
                        : " finalize-upgrade, and"));
  }

  private static Explanation explainSpareVoters(int spareCount) {
    if (spareCount > 0) {
      return new Explanation(
          "It serves, with " + StatusText.formatCount(spareCount, "spare voter") + ".", "");
    }
    return new Explanation(
        spareCount == 0
            ? "It serves, but has no spare voter: one more failure stops it."
            : "It has a leader, but too few working voters for a quorum, so writes wait.",
        "Restart none of its voters until another member has rejoined.");
  }

  private Explanation addWrongClocks(Explanation explanation, List<String> wrongClocks) {
    return wrongClocks.isEmpty()
        ? explanation
        : new Explanation(
            explanation.reason() + " " + String.join(" ", wrongClocks),
            (explanation.advice()
                    + " Synchronize the machines' clocks. No restart is needed."
                    + (wrongClocks.size() > view.layout().groupSize() / 2
                        ? " A majority has stepped, so requests that depend on the time are refused. If the new time is right, they resume after ten times the step, or once all the group's replicas have been stopped together and started again."
                        : ""))
                .strip());
  }

  /** A full disk replaces any other advice: its member may have no core to report a volume. */
  private Explanation addFullDisks(Explanation explanation) {
    List<MemberName> names = view.listFullDisks();
    return names.isEmpty()
        ? explanation
        : new Explanation(
            explanation.reason()
                + " Members with a full disk: "
                + StatusText.formatNames(names)
                + ".",
            "Free space on those volumes, or enlarge them. No restart is needed.");
  }

  /** Returns the obstacle of the data member with the best log that has one of its own. */
  private Optional<RecoveryObstacle> findObstacle() {
    return responders.stream()
        .filter(responder -> responder.report().kind() == MemberKind.DATA)
        .map(responder -> responder.core().obstacle())
        .filter(Objects::nonNull)
        // An empty volume says nothing about a group whose data another member has.
        .filter(obstacle ->
            obstacle.kind() != RecoveryObstacle.Kind.NO_MEMBERSHIP
                || responders.stream().noneMatch(GroupAnalysis::hasLog))
        .min(
            Comparator.comparing((RecoveryObstacle obstacle) ->
                    obstacle.kind() != RecoveryObstacle.Kind.DIVERGED)
                .thenComparing(obstacle -> UNINFORMATIVE_KINDS.contains(obstacle.kind())));
  }

  private static boolean hasLog(GroupView.Responder responder) {
    return responder.report().kind() == MemberKind.DATA
        && responder.report().history() != null
        && responder.core().membership() != null;
  }

  private List<MemberName> findAwaitedMembers(@Nullable RecoveryObstacle obstacle) {
    if (obstacle != null && LOSS_KINDS.contains(obstacle.kind())) {
      return view.listUnseenMembers();
    }
    if (obstacle != null && obstacle.kind() != RecoveryObstacle.Kind.NO_MEMBERSHIP) {
      return WAITING_KINDS.contains(obstacle.kind()) ? obstacle.members() : List.of();
    }
    return members.stream()
        .filter(member -> !member.witness() && member.state() == MemberState.UNREACHABLE)
        .map(MemberStatus::name)
        .toList();
  }

  private Explanation explainObstacle(@Nullable RecoveryObstacle obstacle) {
    if (obstacle == null) {
      return explainMissingObstacle();
    }
    List<MemberName> unseen = view.listUnseenMembers();
    if (LOSS_KINDS.contains(obstacle.kind()) && !unseen.isEmpty()) {
      return new Explanation(
          "It cannot recover from the volumes that are in use, and waits for "
              + StatusText.formatNames(unseen)
              + ", whose volumes may be intact.",
          adviseOnAwaitedMembers(unseen) + EMPTY_VOLUME_ADVICE);
    }
    String names = StatusText.formatNames(obstacle.members());
    String forceRecovery =
        " If they are gone for good: rejoindb force-recover --config CONFIG --group "
            + view.group()
            + " --accept-data-loss";
    return switch (obstacle.kind()) {
      case NO_MEMBERSHIP -> explainMissingData(forceRecovery);
      case WAITING_FOR_MEMBERS ->
          new Explanation(
              "It waits for "
                  + names
                  + ", which may hold acknowledged writes that the others lack.",
              adviseOnAwaitedMembers(obstacle.members())
                  + "Look for the volume first. Only if the volume is gone for good, use declare-lost.");
      case WAITING_FOR_VOLUMES ->
          new Explanation(
              "It waits for the own volumes of "
                  + names
                  + ", which may hold acknowledged writes that the others lack.",
              "Those members run on empty or outdated volumes: restart each on its own. Only if that is gone for good, use declare-lost.");
      case TOO_FEW_USABLE_MEMBERS ->
          new Explanation(
              "Too few members run on usable volumes: " + obstacle.detail() + ".",
              adviseOnAwaitedMembers(obstacle.members()) + EMPTY_VOLUME_ADVICE);
      case WAITING_FOR_OBSERVERS ->
          new Explanation(
              "It waits for a majority of its observers in other groups, which can show whether its volumes are old copies.",
              "Start or reconnect "
                  + names
                  + ", which need no leader to answer. "
                  + EMPTY_VOLUME_ADVICE);
      case SERVING_ELSEWHERE ->
          new Explanation(
              "Other processes of it are serving: " + obstacle.detail() + ".",
              "Repair the network or the addresses between them, or stop the processes that run on copies of its volumes.");
      case TOO_FEW_MATCHING_VOLUMES ->
          new Explanation(
              "Fewer than a majority of its members run on their own intact volumes: those of "
                  + names
                  + " do not match.",
              "Restart those members on their own volumes." + forceRecovery);
      case BEHIND_WATERMARK ->
          new Explanation(
              "Its volumes lack writes that were acknowledged: " + obstacle.detail() + ".",
              "Restart its members on their latest volumes." + forceRecovery);
      case DIVERGED -> explainDivergence(obstacle);
      case OTHER_HISTORY ->
          new Explanation(
              "Its volumes hold different histories: "
                  + HistoryText.describeHistories(responders)
                  + ".",
              "Keep the history that served last. An interrupted force-recover leaves one of a higher epoch that never served."
                  + " Restart the holders of the others on empty volumes, and keep their present ones. "
                  + ReplacedLogs.RESTORE_ADVICE);
      case YIELDING, IN_PROGRESS ->
          new Explanation(
              "It is electing a leader or recovering: " + obstacle.detail() + ".",
              "Run status again in a few seconds.");
    };
  }

  private Explanation explainDivergence(RecoveryObstacle obstacle) {
    return new Explanation(
        "It has stopped, because it has acknowledged writes in two different logs: "
            + obstacle.detail()
            + ".",
        "A recovery from old copies of its volumes has lost writes. Choose the log to keep: the one that served last, or that of the original volumes."
            + " Run its holders on their volumes and every other member on an empty one, and keep the volumes that you detach."
            + " Then: rejoindb force-recover --config CONFIG --group "
            + view.group()
            + " --accept-data-loss");
  }

  private Explanation explainMissingData(String forceRecovery) {
    String setAsideData = describeSetAsideData(view);
    return new Explanation(
        "No running replica has this group's data" + setAsideData + ".",
        setAsideData.isEmpty()
            ? "In a new cluster, start every replica and run: rejoindb init --config CONFIG."
                + " Otherwise restart the replicas on their own volumes."
                + forceRecovery
                + " --from-backup DIRECTORY"
            : "Keep that data, and restart the other replicas on their own volumes."
                + forceRecovery);
  }

  /** Returns a clause, after a semicolon, with the members that have set corrupt data aside. */
  public static String describeSetAsideData(GroupView view) {
    List<MemberName> names =
        view.findDataObservations(Observation::hasCorruptLog).stream()
            .map(Observation::name)
            .toList();
    return names.isEmpty()
        ? ""
        : "; corrupt data, which may be the last copy, is in set-aside-N on the volume of "
            + StatusText.formatNames(names);
  }

  private String adviseOnAwaitedMembers(List<MemberName> names) {
    List<MemberName> refusing =
        members.stream()
            .filter(member -> member.state() == MemberState.REFUSED)
            .map(MemberStatus::name)
            .filter(names::contains)
            .toList();
    List<MemberName> starting =
        members.stream()
            .filter(MemberStatus::starting)
            .map(MemberStatus::name)
            .filter(names::contains)
            .toList();
    List<MemberName> silent =
        names.stream()
            .filter(name -> !refusing.contains(name) && !starting.contains(name))
            .toList();
    return (refusing.isEmpty()
            ? ""
            : "The wrong volume is attached to "
                + StatusText.formatNames(refusing)
                + ": restart each on its own. ")
        + (starting.isEmpty()
            ? ""
            : "See why the volume is not open at " + StatusText.formatNames(starting) + ". ")
        + (silent.isEmpty()
            ? ""
            : "Start, resume or reconnect " + StatusText.formatNames(silent) + ". ");
  }

  private Explanation explainMissingObstacle() {
    Optional<GroupView.Responder> uncommittedLeader =
        responders.stream()
            .filter(responder ->
                responder.report().has(Report.Flag.LEADING)
                    && responder.report().term().isAfter(responder.core().commitPosition().term()))
            .findFirst();
    if (uncommittedLeader.isPresent()) {
      return new Explanation(
          "Its new leader, %s, has not committed an entry yet."
              .formatted(uncommittedLeader.get().name()),
          "Run status again in a few seconds. If this persists: " + REPLICATION_ADVICE);
    }
    if (responders.stream().anyMatch(responder -> responder.report().kind() == MemberKind.DATA)) {
      return new Explanation(
          responders.stream()
              .flatMap(responder -> Stream.ofNullable(responder.report().leader()))
              .filter(leader ->
                  responders.stream().noneMatch(responder -> responder.name().equals(leader)))
              .findFirst()
              .map("Its leader, %s, has just stopped or cannot be reached from here."::formatted)
              .orElse("It is changing its leader."),
          "Run status again in a few seconds.");
    }
    return members.stream()
            .allMatch(member -> member.witness() || member.state() == MemberState.UNREACHABLE)
        ? new Explanation(
            "None of its replicas is running at its configured address.",
            "Update the addresses if the replicas have moved. Otherwise start them, in any order.")
        : new Explanation(
            "None of its replicas has opened its volume.", "See each member's reason.");
  }

  private @Nullable GroupFormat findFormat() {
    return streamConfigurations()
        .map(ProcessConfiguration::activeFormat)
        .filter(Objects::nonNull)
        .reduce(GroupFormat::max)
        .orElse(null);
  }

  private @Nullable GroupSettings findSettings() {
    return streamConfigurations()
        .map(ProcessConfiguration::groupSettings)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** The leader's comes first. An empty volume says nothing about its group. */
  private Stream<ProcessConfiguration> streamConfigurations() {
    return Stream.concat(view.findLeader().stream(), responders.stream())
        .filter(responder -> responder.core().membership() != null)
        .flatMap(responder -> responder.observation().findConfiguration().stream());
  }

  private int countDataVoters() {
    return (int)
        members.stream()
            .filter(member -> !member.witness() && member.state().isProvenVoter())
            .count();
  }
}
