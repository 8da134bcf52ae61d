package io.rejoindb.cli.testbed;

import io.rejoindb.config.ConfigException;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.scheduler.Fault;
import io.rejoindb.testbed.scheduler.FaultKind;
import io.rejoindb.testbed.scheduler.FaultPlanner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the fake scheduler's plan. */
final class PlanOptions {
  private static final Duration DEFAULT_CHURN_DURATION = Duration.ofSeconds(30);
  private static final Duration UNLIMITED_DURATION = Duration.ofDays(365);
  private static final Duration SINGLE_FAULT_DURATION = Duration.ofSeconds(2);

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "For how long to start new faults (default: 30s; a rolling restart finishes).")
  @Nullable Duration duration;

  @Option(names = "--seed", paramLabel = "N", description = "The plan's seed (default: random).")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description =
          "The kinds of faults (default: all within the fault bound): ${COMPLETION-CANDIDATES}.")
  List<FaultKind> faultKinds = new ArrayList<>();

  @Option(
      names = "--exceed-fault-bound",
      description = "Allow wipe_majority and roll_back_group, which may lose acknowledged writes.")
  boolean exceedsFaultBound;

  @Option(names = "--rolling-restart", description = "Only restart every process once, in order.")
  boolean isRollingRestart;

  @Option(
      names = "--member",
      paramLabel = "NAME",
      description = "Only inject the one kind in --faults, once, into this member.")
  @Nullable MemberName member;

  @Option(
      names = "--proxied-groups",
      paramLabel = "N",
      description =
          "How many groups run behind proxies, so that their links can be cut (default: 1, if the plan cuts links).")
  @Nullable Integer proxiedGroupCount;

  void validate() {
    if (!exceedsFaultBound && faultKinds.stream().anyMatch(FaultKind::exceedsBound)) {
      throw new ConfigException("wipe_majority and roll_back_group need --exceed-fault-bound");
    }
    if (isRollingRestart && (member != null || !faultKinds.isEmpty())) {
      throw new ConfigException("--rolling-restart excludes --faults and --member");
    }
    if (member != null && faultKinds.size() != 1) {
      throw new ConfigException("--member needs exactly one kind in --faults");
    }
  }

  int getProxiedGroupCount() {
    if (proxiedGroupCount != null) {
      return proxiedGroupCount;
    }
    if (isRollingRestart || listKinds().stream().noneMatch(FaultKind::needsProxies)) {
      return 0;
    }
    return member == null ? 1 : Integer.MAX_VALUE;
  }

  Duration getDuration() {
    if (duration != null) {
      return duration;
    }
    return isRollingRestart ? UNLIMITED_DURATION : DEFAULT_CHURN_DURATION;
  }

  Stream<List<Fault>> createPlan(LocalCluster cluster) {
    FaultPlanner planner = FaultPlanner.create(cluster, seed);
    if (member == null) {
      return isRollingRestart ? planner.planRollingRestart() : planner.planChurn(listKinds());
    }
    try {
      return planner.planEvent(faultKinds.getFirst(), member, SINGLE_FAULT_DURATION);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("--member: " + e.getMessage());
    }
  }

  private List<FaultKind> listKinds() {
    if (!faultKinds.isEmpty()) {
      return faultKinds;
    }
    return exceedsFaultBound ? List.of(FaultKind.values()) : FaultKind.listWithinBound();
  }
}
