package io.rejoindb.simulation.control;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.bootstrap.GroupBootstrap;
import io.rejoindb.consensus.bootstrap.GroupBootstrap.PlanRecord;
import io.rejoindb.consensus.bootstrap.GroupBootstrap.Step;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.kernel.Environment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link GroupBootstrap} as {@code init} does. Its only state is the bootstrap file, so a
 * crash and a rerun of {@code init} amount to requests that are lost and a pause.
 */
public final class InitCommand {
  /** How a run of {@code init} went. */
  public enum Path {
    INIT_REPLANNED,
    INIT_INTERRUPTED,
    INIT_REFUSED
  }

  private final Environment environment;
  private final Scheduler scheduler;
  private final double interruptionProbability;
  private @Nullable PlanRecord planRecord;
  private boolean running;

  /** {@code interruptionProbability} is the chance of a crash before each request. */
  public InitCommand(Environment environment, Scheduler scheduler, double interruptionProbability) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.interruptionProbability = interruptionProbability;
  }

  /** Starts or, once it has ended, repeats the command with the same bootstrap file. */
  public void start() {
    if (!running) {
      running = true;
      scheduleStep(10 * MILLISECOND);
    }
  }

  public boolean isRunning() {
    return running;
  }

  private void scheduleStep(long maxDelay) {
    environment.loop().schedule(environment.random().nextLong(maxDelay), this::decideStep);
  }

  private void decideStep() {
    Map<MemberName, Report> reports = new HashMap<>();
    for (Member member : scheduler.listDataMembers()) {
      CoreHost core = scheduler.findResponsiveCore(member);
      if (core != null) {
        reports.put(member.name(), core.getStatus().report());
      }
    }
    Step step =
        GroupBootstrap.decideStep(
            planRecord, listNames(false), listNames(true), reports, environment.random());
    environment.trace().recordMessage("init", step::toString);
    environment
        .loop()
        .schedule(environment.random().nextLong(3 * MILLISECOND), () -> performStep(step));
  }

  private void performStep(Step step) {
    long maxDelay = 10 * MILLISECOND;
    switch (step) {
      case Step.Persist persist -> persist(persist.planRecord());
      case Step.Install install ->
          maxDelay = sendRequests(install.members(), core -> core.installPlan(install.plan()));
      case Step.Activate activate ->
          maxDelay =
              sendRequests(activate.members(), core -> core.activatePlan(activate.historyId()));
      case Step.Wait _ -> maxDelay = 100 * MILLISECOND;
      case Step.Refuse refuse -> {
        environment.counters().increment(Path.INIT_REFUSED);
        environment.trace().recordDecision("init", () -> "refuses: " + refuse.reason());
        running = false;
      }
      case Step.Done _ -> running = false;
    }
    if (running) {
      scheduleStep(maxDelay);
    }
  }

  private void persist(PlanRecord newRecord) {
    if (planRecord != null && !newRecord.activated()) {
      environment.counters().increment(Path.INIT_REPLANNED);
    }
    environment.trace().recordDecision("init", () -> "records " + newRecord);
    planRecord = newRecord;
  }

  /** Returns the longest time until the next step. */
  private long sendRequests(List<MemberName> names, Consumer<Replica> request) {
    for (Member member : scheduler.listDataMembers()) {
      CoreHost core = scheduler.getProcess(member).getCore();
      if (core != null && names.contains(member.name())) {
        if (environment.random().drawChance(interruptionProbability)) {
          environment.counters().increment(Path.INIT_INTERRUPTED);
          return 1_000 * MILLISECOND;
        }
        core.deliver(request);
      }
    }
    return 20 * MILLISECOND;
  }

  private List<MemberName> listNames(boolean witnesses) {
    return scheduler.listMembers().stream()
        .filter(member -> member.isWitness() == witnesses)
        .map(Member::name)
        .toList();
  }
}
