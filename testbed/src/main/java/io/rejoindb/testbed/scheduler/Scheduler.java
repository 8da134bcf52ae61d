package io.rejoindb.testbed.scheduler;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.testbed.scheduler.SchedulerReport.Outcome;
import io.rejoindb.testbed.scheduler.SchedulerReport.ProcessOutcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs this machine's share of a plan, round by round, and logs every action to {@code
 * scheduler.log}. It damages a member only if its groups were healthy at the start of the round,
 * and stops at the first problem, so that the logs and volumes show its cause.
 */
public final class Scheduler {
  /** A machine that is later than this could overlap with another machine's next round. */
  private static final Duration MAX_LATENESS = Duration.ofSeconds(2);

  private final LocalCluster cluster;
  private final Consumer<String> progress;
  private final Path logFile;
  private final List<Outcome> outcomes = Collections.synchronizedList(new ArrayList<>());
  private final List<String> problems = Collections.synchronizedList(new ArrayList<>());

  /**
   * Creates a scheduler for a cluster whose processes run.
   *
   * @param progress receives one line for each completed fault, on any thread
   */
  public Scheduler(LocalCluster cluster, Consumer<String> progress) {
    this.cluster = cluster;
    this.progress = progress;
    this.logFile = cluster.getOptions().directory().resolve("scheduler.log");
  }

  /** Starts each round when the previous one has healed, until {@code duration} has passed. */
  public SchedulerReport run(Stream<List<Fault>> plan, Duration duration)
      throws InterruptedException {
    Instant endTime = Instant.now().plus(duration);
    Iterator<List<Fault>> rounds = plan.iterator();
    while (waitUntilHealthy() && Instant.now().isBefore(endTime) && rounds.hasNext()) {
      runRound(rounds.next(), Set.copyOf(cluster.getLayout().getGroups()));
    }
    return createReport();
  }

  /**
   * Starts round {@code i} at {@code startTime + i * interval}, which keeps machines in step
   * through their clocks alone.
   */
  public SchedulerReport runAtFixedTimes(
      Stream<List<Fault>> plan, Duration duration, Instant startTime, Duration interval)
      throws InterruptedException {
    Iterator<List<Fault>> rounds = plan.iterator();
    for (Instant roundTime = startTime;
        roundTime.isBefore(startTime.plus(duration)) && rounds.hasNext() && checkProcesses();
        roundTime = roundTime.plus(interval)) {
      Thread.sleep(Duration.between(Instant.now(), roundTime));
      Set<GroupId> healthyGroups =
          cluster.getAdmin().getStatus(cluster.getLocalGroups()).groups().stream()
              .filter(GroupStatus::healthy)
              .map(GroupStatus::id)
              .collect(Collectors.toSet());
      boolean isLate = Instant.now().isAfter(roundTime.plus(MAX_LATENESS));
      runRound(rounds.next(), isLate ? Set.of() : healthyGroups);
    }
    waitUntilHealthy();
    return createReport();
  }

  private void runRound(List<Fault> faults, Set<GroupId> healthyGroups)
      throws InterruptedException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      // The plan may name a group that has since been removed.
      Set<MemberName> names = Set.copyOf(cluster.getLayout().getAllProcesses());
      faults.stream()
          .filter(fault -> names.containsAll(fault.members()))
          .forEach(fault -> executor.execute(() -> runFault(fault, healthyGroups)));
    }
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }

  private void runFault(Fault plannedFault, Set<GroupId> healthyGroups) {
    try {
      Thread.sleep(plannedFault.delay());
      Fault fault =
          plannedFault.targetsLeader()
              ? plannedFault.retarget(cluster.waitForLeader(listGroups(plannedFault).getFirst()))
              : plannedFault;
      boolean isSkipped =
          fault.kind().causesDamage && !healthyGroups.containsAll(listGroups(fault));
      boolean isLocal = fault.members().stream().anyMatch(cluster::isLocal);
      if (isLocal) {
        logAction((isSkipped ? "skip, to stay within the fault bound: " : "begin ") + fault);
      }
      FaultInjection injection = new FaultInjection(cluster, fault, !isSkipped, this::logAction);
      injection.run();
      if (isLocal && !isSkipped) {
        recordOutcome(fault, injection.getAffectedProcesses());
      }
    } catch (IOException | RuntimeException e) {
      recordProblem(plannedFault + ": " + (e.getMessage() == null ? e : e.getMessage()));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void recordOutcome(Fault fault, List<ServerProcess> processes) {
    List<ProcessOutcome> treatments = new ArrayList<>();
    for (ServerProcess process : processes) {
      process
          .findTreatment()
          .ifPresent(treatment -> treatments.add(new ProcessOutcome(process.getName(), treatment)));
    }
    outcomes.add(new Outcome(fault.kind(), treatments));
    String summary =
        treatments.stream()
            .map(outcome -> outcome.treatment().toString())
            .collect(Collectors.joining(", "));
    String line = fault + (summary.isEmpty() ? "" : ": " + summary);
    logAction("end " + line);
    progress.accept(line);
  }

  private void recordProblem(String problem) {
    problems.add(problem);
    logAction("problem: " + problem);
    progress.accept("problem: " + problem);
  }

  /** Returns false if there is a problem. */
  private boolean waitUntilHealthy() {
    if (checkProcesses()) {
      try {
        cluster
            .getAdmin()
            .waitUntil(
                cluster.getLocalGroups(),
                GroupStatus::healthy,
                new Poller(LocalCluster.TIMEOUT, _ -> {}));
      } catch (AdminException e) {
        checkProcesses();
        recordProblem(String.valueOf(e.getMessage()));
      }
    }
    return problems.isEmpty();
  }

  /** Returns false if there is a problem. */
  private boolean checkProcesses() {
    for (ServerProcess process : cluster.getAllProcesses()) {
      String problem = process + " exited unexpectedly";
      if (process.hasCrashed() && !problems.contains(problem)) {
        recordProblem(problem);
      }
    }
    return problems.isEmpty();
  }

  private List<GroupId> listGroups(Fault fault) {
    return fault.members().stream()
        .flatMap(name -> cluster.getLayout().getGroupsOf(name).stream())
        .distinct()
        .toList();
  }

  private SchedulerReport createReport() {
    return new SchedulerReport(List.copyOf(outcomes), List.copyOf(problems));
  }

  private synchronized void logAction(String action) {
    try {
      Files.writeString(logFile, Instant.now() + " " + action + "\n", CREATE, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
