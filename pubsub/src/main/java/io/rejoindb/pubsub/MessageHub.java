package io.rejoindb.pubsub;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.rejoindb.client.EngineFactory;
import io.rejoindb.client.EngineHost;
import io.rejoindb.client.RoutingEngine;
import io.rejoindb.commands.channel.ChannelMessage;
import io.rejoindb.commands.namespace.Namespace;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.connection.session.Credential;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Joins the subscribers of one process to the groups in which their messages are logged. It has a
 * loop of its own, and starts that on first use. Any thread may call it.
 */
public final class MessageHub {
  /** A lock's waiters subscribe and unsubscribe all the time, so reading goes on for this long. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long SUBSCRIPTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_REPLY_BYTES = 64 << 20;
  private static final Reply TIMEOUT_ERROR =
      Reply.error("NOTAPPLIED a group in which the messages may be published does not answer");

  private final Supplier<Network> networkFactory;
  private final @Nullable Namespace namespace;
  private final SubscriptionTable table = new SubscriptionTable();
  private volatile @Nullable Network network;

  // Only the hub's loop uses the fields below.
  private final Map<Subscriptions, Member> members = new LinkedHashMap<>();
  private final Set<PendingSubscription> pendingSubscriptions = new LinkedHashSet<>();
  private @Nullable MessageReader reader;
  private @Nullable Credential engineCredential;

  /** A subscriber that is closed for this reason may be back before the next tick. */
  private boolean isEngineRejected;

  private long lastUseNanos;

  /** The hub's loop, and how it reaches the replicas. */
  public record Network(EngineFactory engines, EngineHost host) {}

  private record Member(Set<Map.Entry<SubscriptionKind, String>> subscriptions) {}

  private record PendingSubscription(
      BitSet slots, Runnable activation, CompletableFuture<Optional<Reply>> result) {}

  /** With a {@code namespace}, the hub sees only its channels, and without their prefix. */
  public MessageHub(Supplier<Network> networkFactory, @Nullable Namespace namespace) {
    this.networkFactory = networkFactory;
    this.namespace = namespace;
  }

  /** Creates the hub of a process whose clients do not subscribe. */
  public static MessageHub createUnused() {
    return new MessageHub(
        () -> {
          throw new IllegalStateException("this frontend has no network for subscriptions");
        },
        null);
  }

  /** Returns what replaces a successful reply to {@code words}, a command that publishes. */
  public UnaryOperator<Reply> createPublishMapper(CommandSpec spec, byte[][] words) {
    return reply ->
        reply instanceof Reply.Int
            ? Reply.integer(table.countReceivers(ChannelMessage.ofCommand(spec.getName(), words)))
            : reply;
  }

  /** Completes with an error, or else once no later message can be missed. */
  CompletableFuture<Optional<Reply>> addSubscriptions(
      Subscriptions subscriber, SubscriptionKind kind, List<Subscriptions.Change> changes) {
    CompletableFuture<Optional<Reply>> result = new CompletableFuture<>();
    execute(() -> {
      if (subscriber.isClosed()) {
        changes.forEach(subscriber::confirm);

        result.complete(Optional.empty());
        return;
      }
      Member member = members.computeIfAbsent(subscriber, _ -> new Member(new HashSet<>()));
      PendingSubscription pending =
          new PendingSubscription(
              listSlots(kind, changes), () -> activate(subscriber, member, kind, changes), result);
      pendingSubscriptions.add(pending);
      getReader().addSlots(pending.slots);
      confirmSubscriptions();
      if (!result.isDone()) {
        schedule(SUBSCRIPTION_TIMEOUT_NANOS, () -> failSubscription(pending));
      }
    });
    return result;
  }

  CompletableFuture<Void> removeSubscriptions(
      Subscriptions subscriber, SubscriptionKind kind, List<Subscriptions.Change> changes) {
    return CompletableFuture.runAsync(
        () -> {
          Member member = members.get(subscriber);
          for (Subscriptions.Change change : changes) {
            if (member != null && change.name() != null) {
              member.subscriptions.remove(Map.entry(kind, change.name()));
              table.removeSubscription(kind, change.name(), subscriber);
            }
            subscriber.confirm(change);
          }
          if (member != null && member.subscriptions.isEmpty()) {
            removeMember(subscriber);
          }
        },
        this::execute);
  }

  void removeSubscriber(Subscriptions subscriber) {
    if (network != null) {
      execute(() -> removeMember(subscriber));
    }
  }

  CompletableFuture<Reply> queryTable(Function<SubscriptionTable, Reply> query) {
    return CompletableFuture.supplyAsync(() -> query.apply(table), this::execute);
  }

  private synchronized Network getNetwork() {
    if (network == null) {
      network = networkFactory.get();
    }
    return network;
  }

  private void execute(Runnable task) {
    getNetwork().host.getEventLoop().execute(task);
  }

  private void schedule(long delayNanos, Runnable task) {
    getNetwork().host.getEventLoop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  /** Returns the slots whose groups can log a message for the subscriptions. */
  private BitSet listSlots(SubscriptionKind kind, List<Subscriptions.Change> changes) {
    BitSet slots = new BitSet();
    if (namespace != null) {
      slots.set(namespace.getSlot());
    } else if (kind == SubscriptionKind.SHARD_CHANNEL) {
      changes.forEach(change ->
          slots.set(HashSlots.computeSlot(requireNonNull(change.name()).getBytes(ISO_8859_1))));
    } else {
      slots.set(0, HashSlots.SLOT_COUNT);
    }
    return slots;
  }

  private void activate(
      Subscriptions subscriber,
      Member member,
      SubscriptionKind kind,
      List<Subscriptions.Change> changes) {
    for (Subscriptions.Change change : changes) {
      if (members.containsKey(subscriber)) {
        member.subscriptions.add(Map.entry(kind, requireNonNull(change.name())));
        table.addSubscription(kind, change.name(), subscriber);
      }
      subscriber.confirm(change);
    }
  }

  private void confirmSubscriptions() {
    for (PendingSubscription pending : List.copyOf(pendingSubscriptions)) {
      if (reader != null && reader.isFollowing(pending.slots)) {
        pendingSubscriptions.remove(pending);
        pending.activation.run();
        pending.result.complete(Optional.empty());
      }
    }
  }

  private void failSubscription(PendingSubscription pending) {
    if (pendingSubscriptions.remove(pending)) {
      pending.result.complete(Optional.of(TIMEOUT_ERROR));
    }
  }

  private void removeMember(Subscriptions subscriber) {
    Member member = members.remove(subscriber);
    if (member != null) {
      member.subscriptions.forEach(
          each -> table.removeSubscription(each.getKey(), each.getValue(), subscriber));
      lastUseNanos = getNetwork().host.getNanos();
    }
  }

  private MessageReader getReader() {
    if (reader == null) {
      byte[] prefix = namespace == null ? new byte[0] : namespace.addChannelPrefix(new byte[0]);
      reader =
          new MessageReader(
              getNetwork().host, createEngine(), prefix, new ReaderListener(prefix.length));
    }
    return reader;
  }

  /** Every user may read all channels, so the password of any subscriber serves for all. */
  private RoutingEngine createEngine() {
    Credential credential = members.keySet().iterator().next().findCredential();
    engineCredential = credential;
    isEngineRejected = false;
    return getNetwork()
        .engines
        .createEngine(
            getNetwork().host,
            credential == null ? "" : credential.getUserName(),
            credential == null ? null : credential.getPassword(),
            RespVersion.RESP2,
            MAX_REPLY_BYTES);
  }

  private void closeReader() {
    requireNonNull(reader).close();
    reader = null;
  }

  private final class ReaderListener implements MessageReader.Listener {
    private final int prefixLength;

    ReaderListener(int prefixLength) {
      this.prefixLength = prefixLength;
    }

    @Override
    public void onMessage(ChannelMessage message) {
      byte[] channel =
          Arrays.copyOfRange(message.channel(), prefixLength, message.channel().length);
      table.deliverMessage(new ChannelMessage(message.isSharded(), channel, message.payload()));
    }

    @Override
    public void onSlotsFollowed() {
      confirmSubscriptions();
    }

    @Override
    public void onGap() {
      closeReader();
      List.copyOf(pendingSubscriptions).forEach(MessageHub.this::failSubscription);
      disconnectSubscribers(_ -> true);
    }

    @Override
    public void onPasswordRejected() {
      isEngineRejected = true;
      disconnectSubscribers(this::hasEngineCredential);
    }

    private void disconnectSubscribers(Predicate<Subscriptions> filter) {
      for (Subscriptions subscriber : members.keySet().stream().filter(filter).toList()) {
        subscriber.disconnect();
        removeMember(subscriber);
      }
    }

    private boolean hasEngineCredential(Subscriptions subscriber) {
      return Objects.equals(subscriber.findCredential(), engineCredential);
    }

    /** The engine's password may be revoked once no subscriber has it. */
    @Override
    public void onTick() {
      if (members.isEmpty()) {
        if (getNetwork().host.getNanos() - lastUseNanos >= IDLE_TIMEOUT_NANOS) {
          closeReader();
        }
      } else if (isEngineRejected
          || members.keySet().stream().noneMatch(this::hasEngineCredential)) {
        requireNonNull(reader).replaceEngine(createEngine());
      }
    }
  }
}
