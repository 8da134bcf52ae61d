package io.rejoindb.pubsub;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.command.LocalArguments;
import io.rejoindb.connection.session.Credential;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.connection.session.PushMessage;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of one connection. It changes its own state when a command is interpreted, and
 * that of the hub once the earlier replies are known. The hub then pushes the confirmations, so
 * that they precede the messages. Confined to the connection's loop, except for the methods that
 * the hub calls.
 */
final class Subscriptions {
  /** The entries of a name here and in the hub. */
  private static final int NAME_OVERHEAD_BYTES = 384;

  private static final int MAX_REQUEST_ACCOUNT_BYTES = 64 << 10;

  /** An account that grows in steps gets at most three eighths of the pool. */
  private static final int POOL_DIVISOR = 3;

  private static final Reply NO_REPLY = new Reply.PreEncoded(new byte[0], new byte[0]);
  private static final Set<String> RESP2_COMMANDS =
      Set.of(
          "subscribe",
          "psubscribe",
          "ssubscribe",
          "unsubscribe",
          "punsubscribe",
          "sunsubscribe",
          "quit",
          "reset");

  private final Connection connection;
  private final MessageHub hub;
  private final MemoryBudget budget;

  /** Covers the first names, which can use the allowance for requests. */
  private final Reservation reservation;

  private final Reservation furtherReservation;
  private final Map<SubscriptionKind, Set<String>> namesByKind =
      new EnumMap<>(SubscriptionKind.class);
  private volatile boolean isClosed;

  /** A change of one subscription, and its confirmation. {@code name} is null if there is none. */
  record Change(@Nullable String name, PushMessage confirmation) {}

  Subscriptions(Connection connection, MessageHub hub) {
    this.connection = connection;
    this.hub = hub;
    reservation = connection.getSession().getMemory().requests().createReservation();
    budget = connection.getContext().memoryBudget();
    furtherReservation = budget.openAccount(MemoryUse.SUBSCRIPTIONS).createReservation();
    for (SubscriptionKind kind : SubscriptionKind.values()) {
      namesByKind.put(kind, new LinkedHashSet<>());
    }
  }

  /**
   * Answers a command that is special or forbidden while a RESP2 connection has subscriptions.
   * Returns null for any other.
   */
  @Nullable Exchange tryInterpretCommand(byte[][] words) {
    if (connection.getSession().getVersion() != RespVersion.RESP2
        || namesByKind.values().stream().allMatch(Set::isEmpty)) {
      return null;
    }
    String name = new LocalArguments(words).getKeyword(0);
    if (name.equals("ping") && words.length <= 2) {
      return Exchange.ofReply(
          Reply.array(Reply.bulk("pong"), Reply.bulk(words.length == 2 ? words[1] : new byte[0])));
    }
    return RESP2_COMMANDS.contains(name)
        ? null
        : Exchange.ofReply(
            Reply.error(
                "ERR Can't execute '"
                    + name
                    + "': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"));
  }

  /** Ends all subscriptions without confirmations. This object must not be used afterwards. */
  void close() {
    synchronized (this) {
      isClosed = true;
    }
    reservation.release();
    furtherReservation.release();
    hub.removeSubscriber(this);
  }

  /** Returns the connection's current password, which {@code AUTH} can change. */
  @Nullable Credential findCredential() {
    return connection.getSession().findCredential();
  }

  boolean isClosed() {
    return isClosed;
  }

  /** A command's confirmation is due even if the subscriptions have ended meanwhile. */
  void confirm(Change change) {
    var _ = connection.push(change.confirmation());
  }

  /** No message may follow the reply to {@code RESET}. */
  synchronized void push(PushMessage message) {
    if (!isClosed) {
      var _ = connection.push(message);
    }
  }

  /** Closes the connection, which is how its client learns that it may have missed a message. */
  void disconnect() {
    if (!isClosed) {
      connection.failPushes();
    }
  }

  Exchange subscribe(SubscriptionKind kind, List<byte[]> words) {
    Set<String> names = getNames(kind);
    try {
      words.forEach(Arguments::checkKeyLength);
    } catch (CommandException failure) {
      return Exchange.ofReply(failure.toReply());
    }
    List<String> requested = decodeNames(words);
    long addedBytes =
        requested.stream()
            .distinct()
            .filter(name -> !names.contains(name))
            .mapToLong(Subscriptions::getSizeBytes)
            .sum();
    long maxBytes = budget.getLimitBytes() / POOL_DIVISOR;
    if (getReservedBytes() + addedBytes > maxBytes) {
      return Exchange.ofReply(
          Reply.error("ERR the subscriptions of this connection exceed " + maxBytes + " bytes"));
    }
    if (!tryResize(getReservedBytes() + addedBytes)) {
      return Exchange.ofReply(OverloadErrors.createError("no memory is left for subscriptions"));
    }
    List<Change> changes = new ArrayList<>();
    for (String name : requested) {
      names.add(name);
      changes.add(createChange(kind, "subscribe", name));
    }
    return Exchange.ofBarrier(() ->
        hub.addSubscriptions(this, kind, changes)
            .thenApply(error -> error.map(this::quitAfter).orElse(NO_REPLY)));
  }

  /** Without {@code words} it ends all subscriptions of {@code kind}. */
  Exchange unsubscribe(SubscriptionKind kind, List<byte[]> words) {
    Set<String> names = getNames(kind);
    List<Change> changes = new ArrayList<>();
    for (String name : words.isEmpty() ? List.copyOf(names) : decodeNames(words)) {
      if (names.remove(name)) {
        var _ = tryResize(getReservedBytes() - getSizeBytes(name));
      }
      changes.add(createChange(kind, "unsubscribe", name));
    }
    if (changes.isEmpty()) {
      changes.add(createChange(kind, "unsubscribe", null));
    }
    return Exchange.ofBarrier(
        () -> hub.removeSubscriptions(this, kind, changes).thenApply(_ -> NO_REPLY));
  }

  private long getReservedBytes() {
    return reservation.getBytes() + furtherReservation.getBytes();
  }

  /** Shrinking always succeeds. A failure changes nothing. */
  private boolean tryResize(long bytes) {
    long previousBytes = reservation.getBytes();
    long firstBytes = Math.min(bytes, MAX_REQUEST_ACCOUNT_BYTES);
    if (reservation.tryResize(firstBytes) && furtherReservation.tryResize(bytes - firstBytes)) {
      return true;
    }
    reservation.forceResize(previousBytes);
    return false;
  }

  /** The names are recorded as if the subscription had succeeded. */
  private Reply quitAfter(Reply error) {
    connection.execute(connection.getSession()::quit);
    return error;
  }

  private Change createChange(SubscriptionKind kind, String stem, @Nullable String name) {
    int count =
        kind == SubscriptionKind.SHARD_CHANNEL
            ? getNames(kind).size()
            : getNames(SubscriptionKind.CHANNEL).size() + getNames(SubscriptionKind.PATTERN).size();
    return new Change(
        name,
        PushMessage.of(
            Reply.bulk(kind.getWord(stem)),
            name == null ? Reply.NULL : SubscriptionTable.encodeName(name),
            Reply.integer(count)));
  }

  private Set<String> getNames(SubscriptionKind kind) {
    return requireNonNull(namesByKind.get(kind));
  }

  private static List<String> decodeNames(List<byte[]> words) {
    return words.stream().map(word -> new String(word, ISO_8859_1)).toList();
  }

  private static long getSizeBytes(String name) {
    return NAME_OVERHEAD_BYTES + (long) name.length();
  }
}
