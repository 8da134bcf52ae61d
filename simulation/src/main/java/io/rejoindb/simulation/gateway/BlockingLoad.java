package io.rejoindb.simulation.gateway;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.resp.Reply;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.model.ModelState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Producers of rising numbers, and blocked consumers, at two gateways whose requests never time
 * out.
 */
public final class BlockingLoad {
  /**
   * {@link #checkWaiters} needs it. With slower disks, one push can take {@link #MAX_WAKE_DELAY}.
   */
  public static final long MAX_DISK_LATENCY = 20 * MILLISECOND;

  private static final int MAX_PUSH_COUNT = 400;
  private static final int ORDERED_WAITER_COUNT = 5;
  private static final int MAX_ROUND_COUNT = 3;
  private static final Set<String> ORDER_INVARIANTS =
      Set.of("WaitersAreWoken", "WaitersAreServedInOrder");

  /**
   * Without faults it exceeds a few commits, and is well below the interval of a waiter's own
   * checks.
   */
  private static final long MAX_WAKE_DELAY = 400 * MILLISECOND;

  private final Environment environment;
  private final EventLoop loop;
  private final SeededRandom random;
  private final List<SimulatedGateway> gateways;
  private final List<GatewayClient> clients = new ArrayList<>();
  private final List<NumberQueue> queues = new ArrayList<>();
  private final long meanInterval;

  /** Those of the latest {@link #checkWaitOrder}. */
  private List<GatewayClient> waitingClients = List.of();

  private int pushCount;
  private boolean areProducersStopped;

  public BlockingLoad(Environment environment, ReplicaNetwork network) {
    this.environment = environment;
    loop = environment.loop();
    random = environment.random().fork();
    gateways = SimulatedGateway.createReliablePair(environment, network);
    meanInterval = random.drawLogUniform(5 * MILLISECOND, 200 * MILLISECOND);
  }

  public void start() {
    for (QueueKind kind : QueueKind.values()) {
      NumberQueue queue = new NumberQueue(kind, "load");
      queues.add(queue);
      for (int count = kind == QueueKind.STREAM ? 1 : random.nextInt(1, 4); count > 0; count--) {
        queue.consumeNumbers(connectClient(), 0);
      }
    }
    schedulePush();
  }

  public void stopProducers() {
    areProducersStopped = true;
  }

  /** Checks that each number has reached exactly one consumer. All faults must have ended. */
  public void checkDeliveries() {
    for (NumberQueue queue : queues) {
      if (!loop.runUntil(
          () -> queue.receivedNumbers.size() == queue.lastNumber, GatewayLoad.REPLY_TIMEOUT)) {
        throw new Violation(
            "QueuesLoseNothing",
            queue.key + " has delivered only " + queue.receivedNumbers + " of " + queue.lastNumber);
      }
    }
    clients.forEach(GatewayClient::close);
  }

  /**
   * Checks the order and the delay of waiters. A new leader orders them as they return, and a slow
   * disk can make a leader hand over after the last fault. So a check that fails across a leader
   * change is repeated, and must pass in a round without one.
   *
   * @param leaderSupplier returns a value that differs after any leader change
   */
  public void checkWaiters(Supplier<Object> leaderSupplier) {
    checkWithStableLeaders(leaderSupplier, this::checkWaitOrder);
    gateways.forEach(SimulatedGateway::requireReleasedResources);
    checkWithStableLeaders(leaderSupplier, this::checkWaitersOnTwoKeys);
  }

  private void checkWithStableLeaders(Supplier<Object> leaderSupplier, Consumer<String> check) {
    for (int round = 1; ; round++) {
      Object leaders = leaderSupplier.get();
      try {
        check.accept("order" + round);
        return;
      } catch (Violation violation) {
        if (!ORDER_INVARIANTS.contains(violation.getInvariant())
            || leaders.equals(leaderSupplier.get())
            || round == MAX_ROUND_COUNT) {
          throw violation;
        }
      }
      if (!loop.runUntil(
          () -> waitingClients.stream().allMatch(each -> each.getPendingCount() == 0),
          GatewayLoad.REPLY_TIMEOUT)) {
        throw new Violation("WaitersAreWoken", "a waiter is not served after a leader change");
      }
      clients.forEach(GatewayClient::close);
    }
  }

  /**
   * Blocks clients one after another, closes one, and requires prompt service of the others in
   * their order.
   */
  private void checkWaitOrder(String name) {
    QueueKind kind = random.drawElement(List.of(QueueKind.values()));
    NumberQueue queue = new NumberQueue(kind, name);
    queue.waitForAgreedTime();
    List<GatewayClient> waiters = new ArrayList<>();
    waitingClients = waiters;
    Map<GatewayClient, Integer> numbersByWaiter = new HashMap<>();
    while (waiters.size() < ORDERED_WAITER_COUNT) {
      GatewayClient waiter = connectClient();
      waiters.add(waiter);
      sendCommand(
          waiter,
          reply -> numbersByWaiter.put(waiter, QueueKind.parseNumber(reply)),
          kind.createPop(queue.key, 0, 0));
      loop.runFor(MAX_WAKE_DELAY + random.nextLong(SECOND));
    }
    waiters.remove(random.nextInt(waiters.size())).close();
    loop.runFor(random.drawLogUniform(MILLISECOND, 5 * SECOND));
    waiters.forEach(_ -> queue.pushNumber());
    for (int index = 0; index < waiters.size(); index++) {
      int expectedCount = index + 1;
      if (!loop.runUntil(() -> numbersByWaiter.size() >= expectedCount, MAX_WAKE_DELAY)) {
        throw new Violation("WaitersAreWoken", "waiter " + index + " on " + queue.key + " is late");
      }
    }
    for (int index = 0; index < waiters.size(); index++) {
      Integer number = numbersByWaiter.get(waiters.get(index));
      if (!Objects.equals(number, kind == QueueKind.STREAM ? 1 : index + 1)) {
        throw new Violation(
            "WaitersAreServedInOrder", "waiter " + index + " on " + queue.key + " got " + number);
      }
    }
    clients.forEach(GatewayClient::close);
  }

  /**
   * Blocks one client on a key, and a later one on that and a second key. After pushes to both, the
   * first client must get its key's first element, and the later one the next.
   */
  private void checkWaitersOnTwoKeys(String name) {
    String highKey = "{b}high" + name;
    String lowKey = "{b}low" + name;
    List<Integer> firstNumbers = new ArrayList<>();
    List<Integer> laterNumbers = new ArrayList<>();
    sendCommand(
        connectClient(),
        reply -> firstNumbers.add(QueueKind.parseNumber(reply)),
        "BLPOP",
        highKey,
        "0");
    loop.runFor(SECOND);
    sendCommand(
        connectClient(),
        reply -> laterNumbers.add(QueueKind.parseNumber(reply)),
        "BLPOP",
        highKey,
        lowKey,
        "0");
    loop.runFor(SECOND);
    GatewayClient producer = connectClient();
    boolean isAtomic = random.nextBoolean();
    if (isAtomic) {
      for (String command :
          List.of("MULTI", "RPUSH " + lowKey + " 3", "RPUSH " + highKey + " 1 2", "EXEC")) {
        sendCommand(producer, _ -> {}, command.split(" ", -1));
      }
    } else {
      sendCommand(
          producer,
          _ -> sendCommand(producer, _ -> {}, "RPUSH", highKey, "1"),
          "RPUSH",
          lowKey,
          "2");
    }
    if (!loop.runUntil(() -> firstNumbers.size() + laterNumbers.size() == 2, 30 * SECOND)
        || !firstNumbers.equals(List.of(1))
        || !laterNumbers.equals(List.of(2))) {
      throw new Violation(
          "WaitersAreServedInOrder", "the waiters on two keys got " + firstNumbers + laterNumbers);
    }
    clients.forEach(GatewayClient::close);
  }

  private void schedulePush() {
    loop.schedule(
        random.drawExponential(meanInterval),
        () -> {
          if (!areProducersStopped && pushCount++ < MAX_PUSH_COUNT) {
            random.drawElement(queues).pushNumber();
            schedulePush();
          }
        });
  }

  private GatewayClient connectClient() {
    clients.add(
        new GatewayClient(
            clients.size(), environment, random.drawElement(gateways), /* mayBeSlow= */ false));
    return clients.getLast();
  }

  private static void sendCommand(
      GatewayClient client, Consumer<Reply> onSuccess, String... words) {
    client.addCommand(
        reply -> {
          if (reply instanceof Reply.SimpleError) {
            throw new Violation("GatewayHidesFaults", List.of(words) + " got " + reply);
          }
          onSuccess.accept(reply);
        },
        words);
    client.flush();
  }

  private final class NumberQueue {
    final QueueKind kind;
    final String key;
    final Set<Integer> receivedNumbers = new TreeSet<>();
    private final GatewayClient producer = connectClient();
    int lastNumber;

    NumberQueue(QueueKind kind, String name) {
      this.kind = kind;
      // The operator moves the slots of these partitions.
      key = random.drawElement(ModelState.PARTITIONS) + name + kind;
      if (kind == QueueKind.GROUP) {
        sendCommand(producer, _ -> {}, "XGROUP", "CREATE", key, "group", "0", "MKSTREAM");
        waitForProducer("XGROUP");
      }
    }

    /** After a clock fault has ended, the group may still refuse what depends on the time. */
    void waitForAgreedTime() {
      sendCommand(producer, _ -> {}, "SET", key + "probe", "1", "EX", "3600");
      waitForProducer("SET");
    }

    private void waitForProducer(String commandName) {
      if (!loop.runUntil(() -> producer.getPendingCount() == 0, GatewayLoad.REPLY_TIMEOUT)) {
        throw new Violation("GatewayAnswersEveryRequest", commandName + " has no reply");
      }
    }

    void pushNumber() {
      sendCommand(producer, _ -> {}, kind.createPush(key, ++lastNumber));
    }

    void consumeNumbers(GatewayClient consumer, int previousNumber) {
      int timeoutMillis = random.drawElement(List.of(0, 0, 100, 1500));
      long deadline =
          timeoutMillis == 0 ? Long.MAX_VALUE : loop.getTime() + timeoutMillis * MILLISECOND;
      sendCommand(
          consumer,
          reply -> {
            boolean isTimeout = reply instanceof Reply.Null;
            if (isTimeout && loop.getTime() < deadline) {
              throw new Violation(
                  "WaitersKeepTheirTimeouts", "a consumer of " + key + " got nil early");
            }
            int number = isTimeout ? previousNumber : QueueKind.parseNumber(reply);
            if (!isTimeout && (number <= previousNumber || !receivedNumbers.add(number))) {
              throw new Violation(
                  "QueuesDeliverOnceInOrder",
                  key + " has delivered " + number + " after " + previousNumber + " or twice");
            }
            environment
                .counters()
                .increment(isTimeout ? GatewayPath.WAITER_TIMED_OUT : GatewayPath.WAITER_SERVED);
            consumeNumbers(consumer, number);
          },
          kind.createPop(key, previousNumber, timeoutMillis));
    }
  }
}
