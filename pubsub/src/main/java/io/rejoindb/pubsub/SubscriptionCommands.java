package io.rejoindb.pubsub;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.GlobPattern;
import io.rejoindb.connection.command.Errors;
import io.rejoindb.connection.command.LocalArguments;
import io.rejoindb.connection.command.LocalCommand;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/** The local commands that subscribe, unsubscribe and list subscriptions. */
public final class SubscriptionCommands {
  private static final LocalCommand.Kind KIND = LocalCommand.Kind.NO_TRANSACTION;

  private SubscriptionCommands() {}

  /** What those commands need of a connection. */
  public interface Client {
    Subscriber getSubscriber();
  }

  public static <C extends Client> List<LocalCommand<C>> createCommands() {
    List<LocalCommand<C>> commands = new ArrayList<>();
    for (SubscriptionKind kind : SubscriptionKind.values()) {
      commands.add(
          new LocalCommand<>(
              kind.getWord("subscribe"),
              -2,
              KIND,
              (client, words) ->
                  client.getSubscriber().getSubscriptions().subscribe(kind, listWords(words, 1))));
      commands.add(
          new LocalCommand<>(
              kind.getWord("unsubscribe"),
              -1,
              KIND,
              (client, words) ->
                  client
                      .getSubscriber()
                      .getSubscriptions()
                      .unsubscribe(kind, listWords(words, 1))));
      if (kind == SubscriptionKind.PATTERN) {
        commands.add(
            createQuery("numpat", 2, (table, _) -> Reply.integer(table.listNames(kind).size())));
      } else {
        String prefix = kind == SubscriptionKind.CHANNEL ? "" : "shard";
        commands.add(
            createQuery(
                prefix + "channels", -2, (table, words) -> listChannels(table, kind, words)));
        commands.add(
            createQuery(
                prefix + "numsub", -2, (table, words) -> countSubscribers(table, kind, words)));
      }
    }
    return commands;
  }

  private static <C extends Client> LocalCommand<C> createQuery(
      String name, int arity, BiFunction<SubscriptionTable, List<byte[]>, Reply> query) {
    return new LocalCommand<>(
        "pubsub|" + name,
        arity,
        KIND,
        (client, words) ->
            Exchange.ofOrderedReply(() ->
                client
                    .getSubscriber()
                    .getHub()
                    .queryTable(table -> query.apply(table, listWords(words, 2)))));
  }

  private static List<byte[]> listWords(LocalArguments words, int firstIndex) {
    return Arrays.asList(words.values()).subList(firstIndex, words.getCount());
  }

  private static Reply listChannels(
      SubscriptionTable table, SubscriptionKind kind, List<byte[]> words) {
    if (words.size() > 1
        || (words.size() == 1 && words.getFirst().length > Arguments.MAX_KEY_BYTES)) {
      return Errors.SYNTAX;
    }
    GlobPattern pattern = words.isEmpty() ? GlobPattern.ANY : new GlobPattern(words.getFirst());
    return Reply.array(
        table.listNames(kind).stream()
            .map(name -> name.getBytes(ISO_8859_1))
            .filter(pattern::matches)
            .map(Reply::bulk)
            .toList());
  }

  private static Reply countSubscribers(
      SubscriptionTable table, SubscriptionKind kind, List<byte[]> channels) {
    List<Reply> fields = new ArrayList<>();
    for (byte[] channel : channels) {
      fields.add(Reply.bulk(channel));
      fields.add(Reply.integer(table.countSubscribers(kind, new String(channel, ISO_8859_1))));
    }
    return Reply.array(fields);
  }
}
