package io.rejoindb.simulation.gateway;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.gateway.ordering.CommandOrder;
import io.rejoindb.gateway.ordering.Sequencer;
import io.rejoindb.gateway.session.GatewaySettings;
import io.rejoindb.resp.Reply;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.model.ModelState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Publishes numbered messages through one gateway, and checks what subscribers get from another.
 * Each publisher has its own channel, and one message in flight.
 */
public final class MessageLoad {
  private static final int MAX_MESSAGE_COUNT = 600;
  private static final long DELIVERY_TIMEOUT = 60 * SECOND;

  private final Environment environment;
  private final SeededRandom random;
  private final SimulatedGateway subscriberGateway;
  private final GatewayClient publisher;
  private final boolean isSharded;
  private final List<Listener> listeners = new ArrayList<>();
  private final List<String> channels;

  /** For each message by its number, its channel. */
  private final List<String> publishedChannels = new ArrayList<>();

  private final BitSet acknowledgedNumbers = new BitSet();
  private final BitSet rolledBackNumbers = new BitSet();
  private boolean isStopped;

  /** One subscriber of one channel. */
  private final class Listener {
    final String channel = random.drawElement(channels);
    final GatewayClient client =
        new GatewayClient(-listeners.size() - 2, environment, subscriberGateway, true);
    final BitSet receivedNumbers = new BitSet();

    /** The first message that was sent after the confirmation of the subscription. */
    int firstNumber = Integer.MAX_VALUE;

    Listener() {
      client.setPushConsumer(this::onPush);
      client.addCommand(this::onPush, isSharded ? "SSUBSCRIBE" : "SUBSCRIBE", channel);
      client.flush();
    }

    void onPush(Reply push) {
      if (!(push instanceof Reply.Array(List<Reply> fields))) {
        return;
      }
      if (fields.get(2) instanceof Reply.Bulk payload) {
        int number = Integer.parseInt(payload.toText());
        require(!receivedNumbers.get(number), "MessagesArriveOnce", number);
        require(publishedChannels.get(number).equals(channel), "MessagesArriveOnce", number);
        require(!rolledBackNumbers.get(number), "MessagesFollowTheirCommit", number);
        receivedNumbers.set(number);
        environment.counters().increment(GatewayPath.MESSAGE_DELIVERED);
      } else {
        firstNumber = publishedChannels.size();
      }
    }

    /** Returns an acknowledged message that it must get and has not got, or -1. */
    int findMissingNumber() {
      return client.isClosed()
          ? -1
          : acknowledgedNumbers.stream()
              .filter(number -> number >= firstNumber && !receivedNumbers.get(number))
              .filter(number -> publishedChannels.get(number).equals(channel))
              .findFirst()
              .orElse(-1);
    }
  }

  public MessageLoad(Environment environment, ReplicaNetwork network) {
    this.environment = environment;
    random = environment.random().fork();
    Duration timeout = Duration.ofMinutes(2);
    GatewaySettings settings =
        new GatewaySettings(
            null,
            new Sequencer.Options(CommandOrder.SLOT, 1 << 20, 64 << 20, timeout.toNanos()),
            3);
    publisher =
        new GatewayClient(
            -1, environment, new SimulatedGateway(environment, network, settings, timeout), true);
    subscriberGateway =
        new SimulatedGateway(environment, network, settings, Duration.ofSeconds(10));
    isSharded = random.nextBoolean();
    // With one sharded channel, the gateway reads only one group at first.
    channels =
        ModelState.PARTITIONS.subList(0, random.nextInt(1, ModelState.PARTITIONS.size() + 1));
  }

  public void start() {
    if (isStopped || publishedChannels.size() == MAX_MESSAGE_COUNT) {
      return;
    }
    if (listeners.stream().filter(listener -> !listener.client.isClosed()).count() < 3
        && random.drawChance(0.2)) {
      listeners.add(new Listener());
    }
    int number = publishedChannels.size();
    String channel = random.drawElement(channels);
    publishedChannels.add(channel);
    String name = isSharded ? "SPUBLISH" : "PUBLISH";
    String script = "redis.call('" + name + "', KEYS[1], ARGV[1]) return string.rep('x', ARGV[2])";
    boolean exceedsLimit = random.drawChance(0.1);
    rolledBackNumbers.set(number, exceedsLimit);
    publisher.addCommand(
        reply -> {
          acknowledgedNumbers.set(number, !(reply instanceof Reply.SimpleError));
          environment
              .loop()
              .schedule(random.drawExponential(DELIVERY_TIMEOUT / 5_000), this::start);
        },
        exceedsLimit || random.nextBoolean()
            ? new String[] {
              "EVAL", script, "1", channel, Integer.toString(number), exceedsLimit ? "1e9" : "1"
            }
            : new String[] {name, channel, Integer.toString(number)});
    publisher.flush();
  }

  public void stop() {
    isStopped = true;
  }

  /** All faults must have ended. */
  public void checkDeliveries() {
    var _ =
        environment
            .loop()
            .runUntil(
                () -> listeners.stream().allMatch(each -> each.findMissingNumber() < 0),
                DELIVERY_TIMEOUT);
    for (Listener listener : listeners) {
      require(
          listener.findMissingNumber() < 0,
          "OpenSubscriptionsMissNothing",
          listener.findMissingNumber());
      environment
          .counters()
          .increment(
              listener.client.isClosed()
                  ? GatewayPath.SUBSCRIPTION_CLOSED
                  : GatewayPath.SUBSCRIPTION_SURVIVED);
      listener.client.close();
    }
  }

  private static void require(boolean holds, String invariant, int number) {
    if (!holds) {
      throw new Violation(invariant, "message " + number);
    }
  }
}
