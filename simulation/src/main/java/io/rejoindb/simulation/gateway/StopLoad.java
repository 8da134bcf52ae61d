package io.rejoindb.simulation.gateway;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.resp.Reply;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.kernel.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Stops a gateway while its clients are in the states in which a close would harm them. */
public final class StopLoad {
  private static final long MAX_CLIENT_DELAY = 200 * MILLISECOND;

  /** A client sends the steps of one in turn. Each step is a pipeline. */
  private static final List<String> CALLS =
      List.of(
          "INCR {a}count, BLPOP {a}none 0",
          "INCR {a}count, BLPOP {a}none 100, PING",
          "INCR {b}count, XREAD BLOCK 0 STREAMS {a}none $, BLPOP {a}none 100",
          "WATCH {a}count | MULTI, INCR {a}count, EXEC",
          "WATCH {a}count | BLPOP {a}none 100 | UNWATCH",
          "MULTI | INCR {a}count | INCR {a}count | EXEC");

  private final Environment environment;
  private final EventLoop loop;
  private final SeededRandom random;
  private final SimulatedGateway stoppingGateway;
  private final GatewayClient producer;
  private final List<String> unfinishedCalls = new ArrayList<>(CALLS);
  private int clientCount;
  private int jobCount;
  private int recordedCount;
  private boolean hasStopped;

  public StopLoad(Environment environment, ReplicaNetwork network) {
    this.environment = environment;
    loop = environment.loop();
    random = environment.random().fork();
    List<SimulatedGateway> gateways = SimulatedGateway.createReliablePair(environment, network);
    stoppingGateway = gateways.getFirst();
    producer = connectClient(gateways.getLast());
  }

  /** All faults must have ended. */
  public void checkStop() {
    CALLS.forEach(call -> sendStep(connectClient(stoppingGateway), call, 0));
    takeJob(connectClient(stoppingGateway));
    pushJobs(random.drawLogUniform(10 * MILLISECOND, SECOND));
    loop.runFor(MAX_CLIENT_DELAY + random.nextLong(SECOND));

    CompletableFuture<Boolean> stop = stoppingGateway.stop(GatewayLoad.LONG_TIMEOUT);
    if (!loop.runUntil(stop::isDone, 30 * SECOND)) {
      throw new Violation("StopEnds", "a connection is still open");
    }
    hasStopped = true;
    loop.runFor(SECOND);
    if (!unfinishedCalls.isEmpty()) {
      throw new Violation("StopCutsNoCall", "the connection closed within " + unfinishedCalls);
    }
    requireLength("jobs", jobCount - recordedCount);
  }

  /**
   * Stops a gateway at once, beside a pipeline of pops that takes several calls. None may be lost.
   */
  public void checkStopAtDeadline() {
    int elementCount = 12;
    int elementBytes = (int) random.drawLogUniform(1_000, 60_000);
    for (int count = 0; count < elementCount; count++) {
      sendCommand(producer, _ -> {}, "RPUSH large " + "x".repeat(elementBytes));
    }
    waitForReplies(producer);
    GatewayClient consumer = connectClient(stoppingGateway);
    List<Reply> elements = new ArrayList<>();
    for (int count = 0; count < elementCount; count++) {
      consumer.addCommand(elements::add, "LPOP", "large");
    }
    consumer.flush();
    var _ = loop.runUntil(() -> !elements.isEmpty(), GatewayLoad.REPLY_TIMEOUT);

    var _ = stoppingGateway.stop(Duration.ZERO);
    waitForReplies(consumer);
    elements.removeIf(Reply.SimpleError.class::isInstance);
    requireLength("large", elementCount - elements.size());
  }

  private void requireLength(String key, int expectedLength) {
    List<Reply> lengths = new ArrayList<>();
    sendCommand(producer, lengths::add, "LLEN " + key);
    waitForReplies(producer);
    if (!lengths.equals(List.of(Reply.integer(expectedLength)))) {
      throw new Violation(
          "StopLosesNoJob", key + " has the length " + lengths + " instead of " + expectedLength);
    }
  }

  private void waitForReplies(GatewayClient client) {
    if (!loop.runUntil(() -> client.getPendingCount() == 0, GatewayLoad.REPLY_TIMEOUT)) {
      throw new Violation("GatewayAnswersEveryRequest", "a request has no reply");
    }
  }

  private void sendStep(GatewayClient client, String call, int stepIndex) {
    String[] steps = call.split(" \\| ", -1);
    if (stepIndex == steps.length) {
      unfinishedCalls.remove(call);
      return;
    }
    Runnable nextStep = () -> sendStep(client, call, stepIndex + 1);
    for (String command : steps[stepIndex].split(", ", -1)) {
      client.addCommand(
          _ -> {
            if (client.getPendingCount() == 0) {
              loop.schedule(
                  stepIndex + 1 < steps.length ? random.nextLong(3 * SECOND) : 0, nextStep);
            }
          },
          command.split(" ", -1));
    }
    client.flush();
  }

  private void pushJobs(long meanInterval) {
    if (!hasStopped) {
      jobCount++;
      sendCommand(producer, _ -> {}, "RPUSH jobs job");
      loop.schedule(random.drawExponential(meanInterval), () -> pushJobs(meanInterval));
    }
  }

  /** Like Celery's worker, which drops a job that it cannot record on another connection. */
  private void takeJob(GatewayClient worker) {
    sendCommand(
        worker,
        _ -> {
          loop.schedule(random.nextLong(MAX_CLIENT_DELAY), this::recordJob);
          takeJob(worker);
        },
        "BLPOP jobs 0");
  }

  private void recordJob() {
    if (!stoppingGateway.isDraining()) {
      sendCommand(connectClient(stoppingGateway), _ -> recordedCount++, "INCR recorded");
    }
  }

  private GatewayClient connectClient(SimulatedGateway gateway) {
    return new GatewayClient(clientCount++, environment, gateway, /* mayBeSlow= */ false);
  }

  private static void sendCommand(GatewayClient client, Consumer<Reply> onReply, String command) {
    client.addCommand(onReply, command.split(" ", -1));
    client.flush();
  }
}
