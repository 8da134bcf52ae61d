package io.rejoindb.pubsub;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.channel.ChannelMessage;
import io.rejoindb.commands.syntax.GlobPattern;
import io.rejoindb.connection.session.PushMessage;
import io.rejoindb.resp.Reply;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The subscribers of one process, by the names of their channels and patterns. A name has one
 * character for each byte. Only the hub's loop may use it, except for {@link #countReceivers}.
 */
final class SubscriptionTable {
  /** Bounds the time for which {@link #countReceivers} occupies the loop of a connection. */
  private static final long MAX_COUNTING_WORK = 1 << 20;

  private final Map<SubscriptionKind, Map<String, Set<Subscriptions>>> subscribersByName =
      new EnumMap<>(SubscriptionKind.class);

  SubscriptionTable() {
    for (SubscriptionKind kind : SubscriptionKind.values()) {
      subscribersByName.put(kind, new ConcurrentHashMap<>());
    }
  }

  void addSubscription(SubscriptionKind kind, String name, Subscriptions subscriber) {
    getSubscribers(kind).computeIfAbsent(name, _ -> new LinkedHashSet<>()).add(subscriber);
  }

  void removeSubscription(SubscriptionKind kind, String name, Subscriptions subscriber) {
    getSubscribers(kind)
        .computeIfPresent(
            name,
            (_, subscribers) ->
                subscribers.remove(subscriber) && subscribers.isEmpty() ? null : subscribers);
  }

  Set<String> listNames(SubscriptionKind kind) {
    return getSubscribers(kind).keySet();
  }

  int countSubscribers(SubscriptionKind kind, String name) {
    return getSubscribers(kind).getOrDefault(name, Set.of()).size();
  }

  /** Any thread may call it. It leaves out the patterns beyond a limit on its work. */
  int countReceivers(ChannelMessage message) {
    int count = countSubscribers(getKind(message), new String(message.channel(), ISO_8859_1));
    long work = 0;
    for (String pattern :
        message.isSharded() ? Set.<String>of() : listNames(SubscriptionKind.PATTERN)) {
      work += (pattern.length() + 8L) * (message.channel().length + 8L);
      if (work > MAX_COUNTING_WORK) {
        break;
      }
      count +=
          matches(pattern, message.channel())
              ? countSubscribers(SubscriptionKind.PATTERN, pattern)
              : 0;
    }
    return count;
  }

  void deliverMessage(ChannelMessage message) {
    Reply channel = Reply.bulk(message.channel());
    Reply payload = Reply.bulk(message.payload());
    SubscriptionKind kind = getKind(message);
    Set<Subscriptions> subscribers =
        getSubscribers(kind).get(new String(message.channel(), ISO_8859_1));
    if (subscribers != null) {
      pushToAll(subscribers, Reply.bulk(kind.getWord("message")), channel, payload);
    }
    if (!message.isSharded()) {
      getSubscribers(SubscriptionKind.PATTERN)
          .forEach((pattern, matching) -> {
            if (matches(pattern, message.channel())) {
              pushToAll(matching, Reply.bulk("pmessage"), encodeName(pattern), channel, payload);
            }
          });
    }
  }

  static Reply encodeName(String name) {
    return Reply.bulk(name.getBytes(ISO_8859_1));
  }

  static boolean matches(String pattern, byte[] channel) {
    return new GlobPattern(pattern.getBytes(ISO_8859_1)).matches(channel);
  }

  private static void pushToAll(Set<Subscriptions> subscribers, Reply... fields) {
    PushMessage push = PushMessage.of(fields);
    subscribers.forEach(subscriber -> subscriber.push(push));
  }

  private static SubscriptionKind getKind(ChannelMessage message) {
    return message.isSharded() ? SubscriptionKind.SHARD_CHANNEL : SubscriptionKind.CHANNEL;
  }

  private Map<String, Set<Subscriptions>> getSubscribers(SubscriptionKind kind) {
    return requireNonNull(subscribersByName.get(kind));
  }
}
