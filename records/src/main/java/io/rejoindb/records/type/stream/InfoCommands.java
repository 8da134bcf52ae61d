package io.rejoindb.records.type.stream;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.reply.ArrayReplyBuilder;
import io.rejoindb.records.type.collection.RankRange;
import io.rejoindb.records.type.stream.StreamSchema.Activity;
import io.rejoindb.records.type.stream.StreamSchema.Cursor;
import io.rejoindb.records.type.stream.StreamSchema.Delivery;
import io.rejoindb.records.type.stream.StreamSchema.Metadata;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/** {@code XPENDING} and {@code XINFO}. */
final class InfoCommands {
  private static final long DEFAULT_COUNT = 10;

  private InfoCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addRead("xpending", InfoCommands::executeXpending)
        .addRead("xinfo", InfoCommands::executeXinfo);
  }

  private static Reply executeXpending(KeyspaceReader keyspace, Arguments arguments) {
    if (arguments.getCount() == 3) {
      return summarizePending(openGroup(keyspace, arguments));
    }
    if (arguments.getCount() < 6 || arguments.getCount() > 9) {
      throw Arguments.createSyntaxError();
    }
    boolean hasMinIdle = arguments.getKeyword(3).equals("IDLE");
    long minIdleMillis = hasMinIdle ? arguments.getLong(4) : 0;
    int startIndex = hasMinIdle ? 5 : 3;
    long maxCount = arguments.getLong(startIndex + 2);
    IdRange ids = IdRange.parse(arguments.getText(startIndex), arguments.getText(startIndex + 1));
    ConsumerGroup group = openGroup(keyspace, arguments);
    Section pending =
        startIndex + 3 < arguments.getCount()
            ? group.getPendingOf(ConsumerGroup.parseName(arguments, startIndex + 3))
            : group.pending;
    long nowMillis = StoredStream.getTimeMillis(keyspace);
    return listDeliveries(
        group,
        pending,
        ids,
        maxCount,
        delivery ->
            delivery.getIdleMillis(nowMillis) < minIdleMillis
                ? List.of()
                : List.of(
                    convertName(delivery.consumer()),
                    Reply.integer(delivery.getIdleMillis(nowMillis))));
  }

  private static ConsumerGroup openGroup(KeyspaceReader keyspace, Arguments arguments) {
    return ConsumerGroup.open(StoredStream.open(keyspace, arguments.getKey()), arguments, 1, 2, "");
  }

  private static Reply summarizePending(ConsumerGroup group) {
    RankRange ranks = group.pending.findRanks();
    if (ranks.count() == 0) {
      return Reply.array(Reply.integer(0), Reply.NULL, Reply.NULL, Reply.NULL_ARRAY);
    }
    ArrayReplyBuilder consumers = new ArrayReplyBuilder(group.stream.elements.getKeyspace());
    for (String consumer : group.consumers.listSuffixes()) {
      long count = group.getPendingOf(consumer).countElements();
      if (count > 0) {
        consumers.addElement(
            () -> Reply.array(convertName(consumer), Reply.bulk(Long.toString(count))));
      }
    }
    return Reply.array(
        Reply.integer(ranks.count()),
        group.pending.getId(ranks.start()).toReply(),
        group.pending.getId(ranks.reverse().getRank(0)).toReply(),
        consumers.build());
  }

  /**
   * Returns rows of an id, the result of {@code describer} and a delivery count. A delivery whose
   * description is empty is skipped.
   */
  private static Reply listDeliveries(
      ConsumerGroup group,
      Section pending,
      IdRange ids,
      long maxCount,
      Function<Delivery, List<Reply>> describer) {
    ArrayReplyBuilder rows = new ArrayReplyBuilder(group.stream.elements.getKeyspace());
    RankRange ranks = pending.findRanks(ids);
    for (long index = 0; index < ranks.count() && rows.getElementCount() < maxCount; index++) {
      StreamId id = pending.getId(ranks.getRank(index));
      Delivery delivery = group.findDelivery(id);
      List<Reply> row = new ArrayList<>(delivery == null ? List.of() : describer.apply(delivery));
      if (delivery != null && !row.isEmpty()) {
        row.addFirst(id.toReply());
        row.add(Reply.integer(delivery.count()));
        rows.addElement(() -> Reply.array(row));
      }
    }
    return rows.build();
  }

  private static Reply executeXinfo(KeyspaceReader keyspace, Arguments arguments) {
    return switch (arguments.getKeyword(1)) {
      case "STREAM" -> describeStream(openStream(keyspace, arguments, -3), arguments);
      case "GROUPS" ->
          describeGroups(
              openStream(keyspace, arguments, 3),
              group ->
                  addProgress(
                      new Properties()
                          .addName(group.name)
                          .addCount("consumers", group.consumers.countElements())
                          .addCount("pending", group.pending.countElements()),
                      group));
      case "CONSUMERS" ->
          describeConsumers(
              ConsumerGroup.openForSubcommand(openStream(keyspace, arguments, 4), arguments),
              StoredStream.getTimeMillis(keyspace));
      default -> throw GroupCommands.createSubcommandError(arguments, false);
    };
  }

  private static StoredStream openStream(KeyspaceReader keyspace, Arguments arguments, int arity) {
    GroupCommands.checkSubcommandArity(arguments, arity);
    StoredStream stream = StoredStream.open(keyspace, arguments.getBytes(2));
    if (!stream.exists()) {
      throw new CommandException("ERR no such key");
    }
    return stream;
  }

  private static Reply describeStream(StoredStream stream, Arguments arguments) {
    Metadata metadata = stream.getMetadata();
    long length = stream.getLength();
    Properties properties =
        new Properties()
            .addCount("length", length)
            // Libraries expect these two of Valkey's internals.
            .addCount("radix-tree-keys", 0)
            .addCount("radix-tree-nodes", 0)
            .addValue("last-generated-id", metadata.lastId().toReply())
            .addValue("max-deleted-entry-id", metadata.maxDeletedId().toReply())
            .addCount("entries-added", metadata.addedCount())
            .addValue("recorded-first-entry-id", stream.getFirstId().toReply());
    if (arguments.getCount() == 3) {
      return properties
          .addCount("groups", stream.listGroupNames().size())
          .addValue("first-entry", length == 0 ? Reply.NULL : stream.readEntry(stream.getFirstId()))
          .addValue("last-entry", length == 0 ? Reply.NULL : stream.readEntry(stream.getTopId()))
          .toReply();
    }
    long maxCount = parseFullCount(arguments);
    return properties
        .addValue("entries", stream.readEntries(stream.entries.findRanks().slice(0, maxCount)))
        .addValue("groups", describeGroups(stream, group -> describeGroupFully(group, maxCount)))
        .toReply();
  }

  private static long parseFullCount(Arguments arguments) {
    boolean hasCount = arguments.getCount() == 6 && arguments.getKeyword(4).equals("COUNT");
    if (!arguments.getKeyword(3).equals("FULL") || (!hasCount && arguments.getCount() != 4)) {
      throw GroupCommands.createSubcommandError(arguments, true);
    }
    long count = hasCount ? arguments.getLong(5) : DEFAULT_COUNT;
    return count < 0 ? DEFAULT_COUNT : count == 0 ? Long.MAX_VALUE : count;
  }

  private static Reply describeGroups(
      StoredStream stream, Function<ConsumerGroup, Properties> describer) {
    return ArrayReplyBuilder.convertItems(
        stream.elements.getKeyspace(),
        stream.listGroupNames(),
        name -> describer.apply(new ConsumerGroup(stream, name)).toReply());
  }

  private static Properties addProgress(Properties properties, ConsumerGroup group) {
    Cursor cursor = group.getCursor();
    return properties
        .addValue("last-delivered-id", cursor.lastId().toReply())
        .addValue(
            "entries-read",
            cursor.readCount() == StreamSchema.UNKNOWN
                ? Reply.NULL
                : Reply.integer(cursor.readCount()))
        .addValue("lag", new ReadCounter(group.stream).computeLag(cursor));
  }

  private static Properties describeGroupFully(ConsumerGroup group, long maxCount) {
    Reply consumers =
        describeEachConsumer(
            group,
            (consumer, activity) -> {
              Section owned = group.getPendingOf(consumer);
              return new Properties()
                  .addName(consumer)
                  .addCount("seen-time", activity.seenMillis())
                  .addCount("active-time", activity.activeMillis())
                  .addCount("pel-count", owned.countElements())
                  .addValue(
                      "pending",
                      listDeliveries(
                          group,
                          owned,
                          IdRange.ALL,
                          maxCount,
                          delivery -> List.of(Reply.integer(delivery.timeMillis()))));
            });
    return addProgress(new Properties().addName(group.name), group)
        .addCount("pel-count", group.pending.countElements())
        .addValue(
            "pending",
            listDeliveries(
                group,
                group.pending,
                IdRange.ALL,
                maxCount,
                delivery ->
                    List.of(
                        convertName(delivery.consumer()), Reply.integer(delivery.timeMillis()))))
        .addValue("consumers", consumers);
  }

  private static Reply describeConsumers(ConsumerGroup group, long nowMillis) {
    return describeEachConsumer(
        group,
        (consumer, activity) ->
            new Properties()
                .addName(consumer)
                .addCount("pending", group.getPendingOf(consumer).countElements())
                .addCount("idle", Math.max(0, nowMillis - activity.seenMillis()))
                .addCount(
                    "inactive",
                    activity.activeMillis() == StreamSchema.UNKNOWN
                        ? StreamSchema.UNKNOWN
                        : Math.max(0, nowMillis - activity.activeMillis())));
  }

  private static Reply describeEachConsumer(
      ConsumerGroup group, BiFunction<String, Activity, Properties> describer) {
    return ArrayReplyBuilder.convertItems(
        group.stream.elements.getKeyspace(),
        group.consumers.listSuffixes(),
        consumer ->
            describer.apply(consumer, requireNonNull(group.findActivity(consumer))).toReply());
  }

  private static Reply convertName(String name) {
    return Reply.bulk(StreamSchema.toBytes(name));
  }

  /** Builds a map reply. */
  private static final class Properties {
    private final List<Reply> namesAndValues = new ArrayList<>();

    Properties addValue(String name, Reply value) {
      namesAndValues.add(Reply.bulk(name));
      namesAndValues.add(value);
      return this;
    }

    Properties addCount(String name, long count) {
      return addValue(name, Reply.integer(count));
    }

    Properties addName(String name) {
      return addValue("name", convertName(name));
    }

    Reply toReply() {
      return Reply.map(namesAndValues);
    }
  }
}
