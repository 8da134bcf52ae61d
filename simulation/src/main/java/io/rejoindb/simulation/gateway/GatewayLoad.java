package io.rejoindb.simulation.gateway;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.gateway.ordering.CommandOrder;
import io.rejoindb.gateway.ordering.Sequencer;
import io.rejoindb.gateway.session.GatewaySettings;
import io.rejoindb.resp.Reply;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.kernel.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The clients of one gateway, from the creation of their keys to the checks of the result. */
public final class GatewayLoad {
  /** Outlasts every fault, so that no request may fail. */
  static final Duration LONG_TIMEOUT = Duration.ofMinutes(2);

  static final long REPLY_TIMEOUT = 150 * SECOND;
  private static final int MAX_PENDING_COUNT = 80;
  private static final int MAX_OPERATION_COUNT = 1_500;
  private static final long REDUCED_INTERVAL = 100 * MILLISECOND;

  private final Environment environment;
  private final EventLoop loop;
  private final SeededRandom random;
  private final SimulatedGateway gateway;

  /** For the commands before and after the load, which must not fail. */
  private final SimulatedGateway controlGateway;

  private final GatewayOperations operations;
  private final List<GatewayClient> clients = new ArrayList<>();
  private final int clientCount;
  private final int maxPipelineLength;
  private final long meanInterval;
  private int connectionCount;
  private int operationCount;
  private boolean isStopped;

  public GatewayLoad(Environment environment, ReplicaNetwork network) {
    this.environment = environment;
    loop = environment.loop();
    random = environment.random().fork();
    Duration timeout =
        random.nextBoolean() ? LONG_TIMEOUT : Duration.ofMillis(random.drawLogUniform(20, 500));
    Sequencer.Options sequencing =
        new Sequencer.Options(
            random.drawChance(0.2) ? CommandOrder.CONNECTION : CommandOrder.SLOT,
            random.drawLogUniform(1_000, 1 << 20),
            64 << 20,
            timeout.toNanos());
    environment.trace().recordDecision("plan", () -> sequencing + " with the timeout " + timeout);
    GatewaySettings settings = new GatewaySettings(null, sequencing, 3);
    gateway = new SimulatedGateway(environment, network, settings, timeout);
    controlGateway = new SimulatedGateway(environment, network, settings, LONG_TIMEOUT);
    operations = new GatewayOperations(environment, !timeout.equals(LONG_TIMEOUT));
    clientCount = random.nextInt(1, 6);
    maxPipelineLength = random.drawElement(List.of(2, 8, 30));
    meanInterval = random.drawLogUniform(2 * MILLISECOND, 40 * MILLISECOND);
  }

  public void createKeys() {
    operations.listKeys().forEach(key -> requireSuccess("SET", key, ""));
  }

  public void start() {
    long interval = operationCount < MAX_OPERATION_COUNT ? meanInterval : REDUCED_INTERVAL;
    loop.schedule(
        random.drawExponential(interval),
        () -> {
          if (!isStopped) {
            sendPipeline();
            start();
          }
        });
  }

  public void stop() {
    isStopped = true;
  }

  /** Checks all replies against the final values. All faults must have ended. */
  public void checkHistory() {
    waitUntil(() -> clients.stream().allMatch(client -> client.getPendingCount() == 0));
    for (AppendHistory history : operations.listHistories()) {
      history.checkOperations(((Reply.Bulk) requireSuccess("GET", history.getKey())).toText());
    }
  }

  /**
   * Sends {@code FLUSHALL} while slots move. Unless it may time out, it must delete all keys or
   * none.
   */
  public void flushDuringMoves(Runnable moveEnder) {
    loop.runFor(random.nextLong(SECOND));
    Reply reply = executeCommand("FLUSHALL");
    environment.trace().recordDecision("client", () -> "FLUSHALL gets " + reply);
    moveEnder.run();
    Reply keyCount = requireSuccess("DBSIZE");
    boolean isFlushed = reply.equals(Reply.OK);
    environment
        .counters()
        .increment(isFlushed ? GatewayPath.FLUSH_FINISHED : GatewayPath.FLUSH_FAILED);
    boolean isRefused = GatewayOperations.hasCode(reply, "NOTAPPLIED");
    if (!(operations.mayFail && GatewayOperations.hasCode(reply, "UNKNOWNOUTCOME"))
        && !((isFlushed || isRefused)
            && keyCount.equals(Reply.integer(isFlushed ? 0 : operations.listKeys().size())))) {
      throw new Violation(
          "GatewayCoversAllSlots", "FLUSHALL got " + reply + ", and left " + keyCount);
    }
  }

  public void requireReleasedResources() {
    clients.forEach(GatewayClient::close);
    gateway.requireReleasedResources();
  }

  private void sendPipeline() {
    clients.removeIf(GatewayClient::isClosed);
    int index = random.nextInt(clientCount);
    if (index >= clients.size()) {
      clients.add(
          new GatewayClient(++connectionCount, environment, gateway, /* mayBeSlow= */ true));
    }
    GatewayClient client = clients.get(Math.min(index, clients.size() - 1));
    if (client.getPendingCount() < MAX_PENDING_COUNT) {
      int length = operationCount < MAX_OPERATION_COUNT ? random.nextInt(maxPipelineLength) + 1 : 1;
      for (int count = 0; count < length; count++) {
        operations.addOperation(client);
      }
      operationCount += length;
      client.flush();
    }
    if (random.drawChance(0.01)) {
      loop.schedule(random.drawLogUniform(MILLISECOND / 10, 100 * MILLISECOND), client::close);
    }
  }

  private Reply executeCommand(String... words) {
    GatewayClient client =
        new GatewayClient(++connectionCount, environment, controlGateway, /* mayBeSlow= */ true);
    List<Reply> replies = new ArrayList<>();
    client.addCommand(replies::add, words);
    client.flush();
    waitUntil(() -> !replies.isEmpty());
    client.close();
    return replies.getFirst();
  }

  private Reply requireSuccess(String... words) {
    Reply reply = executeCommand(words);
    if (reply instanceof Reply.SimpleError) {
      throw new Violation("GatewayHidesFaults", List.of(words) + " got " + reply);
    }
    return reply;
  }

  private void waitUntil(BooleanSupplier areAnswered) {
    if (!loop.runUntil(areAnswered, REPLY_TIMEOUT)) {
      throw new Violation("GatewayAnswersEveryRequest", "a request has no reply");
    }
  }
}
