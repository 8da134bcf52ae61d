package io.rejoindb.simulation.control;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.config.GroupList;
import io.rejoindb.config.ballot.BallotCoordinator;
import io.rejoindb.config.ballot.BallotGoal;
import io.rejoindb.config.ballot.BallotRequest;
import io.rejoindb.config.ballot.GroupReport;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.moves.BallotReply;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.serving.GroupLinks;
import io.rejoindb.simulation.serving.ServingHost;
import java.util.List;
import java.util.UUID;

/**
 * Runs the ballots that {@code status} would ask for. While it makes mistakes, it also starts
 * needless and concurrent ones, with outdated files, and pauses or kills their coordinators at any
 * step.
 */
public final class BallotOperator {
  private static final long POLL_INTERVAL = 200 * MILLISECOND;
  private static final long RETRY_INTERVAL = 100 * MILLISECOND;
  private static final long CONFIRMATION_TIMEOUT = 60 * SECOND;
  private static final long MAX_PAUSE = 8 * SECOND;

  /** What has happened to a coordinator. */
  public enum Event {
    BALLOT_ASSIGNED,
    BALLOT_SUPERSEDED,
    COORDINATOR_PAUSED,
    COORDINATOR_KILLED
  }

  private final Environment environment;
  private final GroupLinks links;
  private final SeededRandom random;
  private double mistakeProbability;
  private int activeCount;
  private int pausedCount;

  /** Each ballot has steps at which another can start, so their number needs a limit. */
  private int remainingNeedlessCount = 8;

  /**
   * Whether every log that a forced recovery can choose lists the groups. Else only a current file
   * does.
   */
  private boolean isLayoutLogged;

  public BallotOperator(Environment environment, GroupLinks links) {
    this.environment = environment;
    this.links = links;

    random = environment.random().fork();
  }

  public void start() {
    environment
        .loop()
        .schedule(
            POLL_INTERVAL,
            () -> {
              if (activeCount == 0 && links.listGroups().stream().anyMatch(this::needsBallot)) {
                startBallot();
              }
              start();
            });
  }

  public void setMistakeProbability(double probability) {
    mistakeProbability = probability;
  }

  /** Waits until no group needs a ballot. */
  public void requireConfirmation() {
    long deadline = environment.loop().getTime() + CONFIRMATION_TIMEOUT;
    while (!isIdle() || links.listGroups().stream().anyMatch(this::needsBallot)) {
      if (environment.loop().getTime() > deadline) {
        throw new Violation("BallotsEnd", "a group stays locked or unconfirmed");
      }
      environment.loop().runFor(POLL_INTERVAL);
    }
    isLayoutLogged = true;
  }

  boolean isIdle() {
    return activeCount + pausedCount == 0;
  }

  /**
   * May start a ballot that nothing asks for, at the present step of a move or of another ballot.
   */
  public void aimBallot() {
    if (remainingNeedlessCount > 0 && random.drawChance(mistakeProbability / 3)) {
      remainingNeedlessCount--;
      environment
          .loop()
          .schedule(random.drawLogUniform(10 * MICROSECOND, 20 * MILLISECOND), this::startBallot);
    }
  }

  private boolean needsBallot(GroupId group) {
    ServingHost leader = links.getHosts(group).drawLeader(random);
    return leader != null
        && (!leader.getOwnership().canMoveSlots()
            || (links.listGroups().size() > 1
                && !leader.getOwnership().ballotState().hasAssignment()));
  }

  private void startBallot() {
    GroupList groups = GroupList.ofLayout(links.getLayout());
    if (isLayoutLogged && random.drawChance(mistakeProbability)) {
      groups = new GroupList(random.nextInt(1, groups.idLimit() + 1), List.of());
    }
    activeCount++;
    new Command(
            new BallotCoordinator(
                BallotGoal.ofGroups(groups), new UUID(random.nextLong(), random.nextLong())))
        .sendRequests();
  }

  /** A running process with one coordinator. */
  private final class Command {
    private final BallotCoordinator coordinator;
    private int attemptNumber;
    private boolean isRunning = true;

    Command(BallotCoordinator coordinator) {
      this.coordinator = coordinator;
    }

    void sendRequests() {
      int attempt = ++attemptNumber;
      for (var entry : coordinator.getRequests().entrySet()) {
        if (random.drawChance(mistakeProbability / 2)) {
          interruptCommand();
          return;
        }
        links.sendBallotRequest(
            entry.getKey(),
            entry.getValue(),
            reply -> handleReply(entry.getKey(), entry.getValue(), reply));
      }
      environment
          .loop()
          .schedule(
              RETRY_INTERVAL,
              () -> {
                if (attempt == attemptNumber) {
                  sendRequests();
                }
              });
    }

    private void handleReply(GroupId group, BallotRequest request, BallotReply reply) {
      environment
          .trace()
          .recordMessage("ballot", () -> "group %s answers %s".formatted(group, reply));
      if (reply instanceof BallotReply.Reported(GroupReport report)
          && coordinator.findOutcome() == null) {
        BallotCoordinator.Phase phase = coordinator.getPhase();
        coordinator.handleReport(group, request, report);
        if (isRunning && (phase != coordinator.getPhase() || coordinator.findOutcome() != null)) {
          continueCommand();
        }
      } else if (reply instanceof BallotReply.Refused(String reason)
          && reason.contains("finalize-upgrade")) {
        ServingHost leader = links.getHosts(group).drawLeader(random);
        if (leader != null) {
          leader.requestFormat(GroupFormat.LATEST);
        }
      }
    }

    private void continueCommand() {
      BallotCoordinator.Outcome outcome = coordinator.findOutcome();
      if (outcome == null) {
        sendRequests();
        return;
      }
      stopCommand();
      environment.trace().recordDecision("operator", () -> "the ballot ends as " + outcome);
      if (outcome instanceof BallotCoordinator.Outcome.Conflict) {
        throw new Violation("BallotsNeedNoChoice", outcome.toString());
      }
      boolean isAssigned = outcome instanceof BallotCoordinator.Outcome.Assigned;

      environment
          .counters()
          .increment(isAssigned ? Event.BALLOT_ASSIGNED : Event.BALLOT_SUPERSEDED);
    }

    private void interruptCommand() {
      stopCommand();
      if (random.nextBoolean()) {
        environment.counters().increment(Event.COORDINATOR_KILLED);
        return;
      }
      environment.counters().increment(Event.COORDINATOR_PAUSED);
      pausedCount++;
      environment
          .loop()
          .schedule(
              random.drawLogUniform(RETRY_INTERVAL, MAX_PAUSE),
              () -> {
                pausedCount--;
                activeCount++;
                isRunning = true;
                continueCommand();
              });
    }

    private void stopCommand() {
      isRunning = false;
      attemptNumber++;
      activeCount--;
    }
  }
}
