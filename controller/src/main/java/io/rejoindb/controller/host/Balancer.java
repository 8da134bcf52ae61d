package io.rejoindb.controller.host;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.slots.MovePlan;
import io.rejoindb.admin.slots.MovePlanner;
import io.rejoindb.admin.slots.MoveRunner;
import io.rejoindb.admin.slots.RebalanceGoal;
import io.rejoindb.controller.core.BalanceRules;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Runs {@code rebalance} when {@link BalanceRules} asks, on a thread that no repair waits for. */
public final class Balancer {
  private static final int CHECKS_PER_DELAY = 5;
  private static final Duration MAX_SAMPLE_TIME = Duration.ofSeconds(10);
  private static final Duration LEADER_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration MOVE_TIMEOUT = Duration.ofDays(1);

  private final AdminClient client;
  private final DecisionLog log;
  private final Duration delay;
  private final int maxMoveCount;
  private final boolean isDryRun;
  private final BalanceRules rules;

  public Balancer(
      AdminClient client, DecisionLog log, Duration delay, int maxMoveCount, boolean isDryRun) {
    this.client = client;
    this.log = log;
    this.delay = delay;
    this.maxMoveCount = maxMoveCount;
    this.isDryRun = isDryRun;
    this.rules = new BalanceRules(delay);
  }

  public void start() {
    Thread.ofPlatform().name("balancer").daemon().start(this::runChecks);
  }

  private void runChecks() {
    try {
      while (true) {
        log.runLoggingFailure("slots", this::checkBalance);
        Thread.sleep(delay.dividedBy(CHECKS_PER_DELAY));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void checkBalance() {
    AdminClient current = client.withCurrentLayout();
    rules
        .decide(current.getStatus().groups(), System.nanoTime())
        .ifPresent(reason -> rebalanceSlots(current, reason));
  }

  private void rebalanceSlots(AdminClient current, String reason) {
    MovePlan plan;
    try {
      plan =
          new MovePlanner(current, () -> new Poller(LEADER_TIMEOUT, _ -> {}))
              .planRebalance(
                  RebalanceGoal.DEFAULT, Collections.min(List.of(delay, MAX_SAMPLE_TIME)));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return;
    }
    log.writeEvent("REBALANCE", "slots", reason + ". " + plan.toText().replace("\n", "; "));
    if (!isDryRun) {
      new MoveRunner(current, maxMoveCount, line -> log.writeEvent("MOVE", "slots", line))
          .runMoves(plan.moves(), new Poller(MOVE_TIMEOUT, _ -> {}));
    }
  }
}
