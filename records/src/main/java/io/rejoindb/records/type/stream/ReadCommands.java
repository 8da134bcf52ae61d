package io.rejoindb.records.type.stream;

import io.rejoindb.commands.spec.StreamReadSyntax;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.type.collection.RankRange;
import io.rejoindb.records.type.stream.StreamSchema.Cursor;
import io.rejoindb.records.type.stream.StreamSchema.Delivery;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commands that return ranges of entries. None of these handlers blocks. */
final class ReadCommands {
  /** Keeps the pending entries of one {@code XREADGROUP} within the limit on written bytes. */
  private static final long MAX_DELIVERY_COUNT = 10_000;

  private static final long DEFAULT_DELIVERY_COUNT = 1_000;

  /** Bounds the entries that {@code XREADGROUP} returns of one stream. */
  private record BatchLimit(long maxCount, int streamCount) {
    /** Returns the ids with the first of {@code ranks}, up to the one that reaches a limit. */
    List<StreamId> selectIds(StoredStream stream, Section section, RankRange ranks) {
      List<StreamId> ids = section.listIds(ranks.slice(0, maxCount));
      int count = 0;
      EntryBudget budget = new EntryBudget(stream, streamCount);
      for (; count < ids.size() && !budget.isExhausted(); count++) {
        budget.addEntry(ids.get(count));
      }
      return ids.subList(0, count);
    }
  }

  private ReadCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addRead(
            "xlen",
            (keyspace, arguments) ->
                Reply.integer(StoredStream.open(keyspace, arguments.getKey()).getLength()))
        .addRead("xrange", (keyspace, arguments) -> readRange(keyspace, arguments, false))
        .addRead("xrevrange", (keyspace, arguments) -> readRange(keyspace, arguments, true))
        .addRead("xread", ReadCommands::executeXread)
        .addWrite("xreadgroup", ReadCommands::executeXreadgroup);
  }

  private static Reply readRange(
      KeyspaceReader keyspace, Arguments arguments, boolean isDescending) {
    IdRange ids =
        IdRange.parse(
            arguments.getText(isDescending ? 3 : 2), arguments.getText(isDescending ? 2 : 3));
    long maxCount = Long.MAX_VALUE;
    for (int index = 4; index < arguments.getCount(); index += 2) {
      if (!arguments.getKeyword(index).equals("COUNT")) {
        throw Arguments.createSyntaxError();
      }
      maxCount = arguments.getLong(index + 1);
    }
    StoredStream stream = StoredStream.open(keyspace, arguments.getKey());
    if (maxCount <= 0) {
      return stream.exists() ? Reply.NULL_ARRAY : Reply.array();
    }
    RankRange ranks = stream.entries.findRanks(ids);
    return stream.readEntries((isDescending ? ranks.reverse() : ranks).slice(0, maxCount));
  }

  private static Reply executeXread(KeyspaceReader keyspace, Arguments arguments) {
    StreamReadSyntax read = StreamReadSyntax.parse(arguments);
    List<Reply> keysAndEntries = new ArrayList<>();
    for (int index = 0; index < read.keyCount(); index++) {
      byte[] key = arguments.getBytes(read.firstKeyIndex() + index);
      StoredStream stream = StoredStream.open(keyspace, key);
      StreamId afterId = resolveId(stream, arguments.getText(read.getIdIndex(index)));
      RankRange ranks = stream.entries.findRanks(IdRange.after(afterId)).slice(0, read.maxCount());
      if (ranks.count() > 0) {
        keysAndEntries.add(Reply.bulk(key));
        keysAndEntries.add(stream.readEntries(ranks));
      }
    }
    return createStreamsReply(keysAndEntries);
  }

  /** Returns the id behind which {@code XREAD} starts. */
  static StreamId resolveId(StoredStream stream, String text) {
    return switch (text) {
      case "$" -> stream.getMetadata().lastId();
      case "+" ->
          stream.getTopId().equals(StreamId.MIN) ? StreamId.MIN : stream.getTopId().getPrevious();
      case ">" ->
          throw new CommandException(
              "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.");
      default -> StreamId.parse(text);
    };
  }

  private static Reply executeXreadgroup(KeyspaceWriter keyspace, Arguments arguments) {
    StreamReadSyntax read = StreamReadSyntax.parse(arguments);
    String consumer = ConsumerGroup.parseName(arguments, read.groupIndex() + 1);
    long nowMillis = StoredStream.getTimeMillis(keyspace);
    long totalCount =
        read.maxCount() == Long.MAX_VALUE ? DEFAULT_DELIVERY_COUNT : MAX_DELIVERY_COUNT;
    BatchLimit limit =
        new BatchLimit(
            Math.min(read.maxCount(), Math.max(1, totalCount / read.keyCount())), read.keyCount());
    List<Reply> keysAndEntries = new ArrayList<>();
    for (int index = 0; index < read.keyCount(); index++) {
      int keyIndex = read.firstKeyIndex() + index;
      StoredStream stream = StoredStream.openForWriting(keyspace, arguments.getBytes(keyIndex));
      ConsumerGroup group =
          ConsumerGroup.open(
              stream, arguments, keyIndex, read.groupIndex(), " in XREADGROUP with GROUP option");
      String idText = arguments.getText(read.getIdIndex(index));
      boolean isHistory = !idText.equals(">");
      Delivery delivery = new Delivery(nowMillis, 1, consumer);
      Reply entries =
          isHistory
              ? redeliverEntries(group, parseHistoryId(idText), limit, delivery)
              : deliverEntries(group, limit, read.skipsAcknowledgement() ? null : delivery);
      group.recordActivity(
          consumer, nowMillis, entries != null && !isHistory && !read.skipsAcknowledgement());
      stream.save();
      if (entries != null) {
        keysAndEntries.add(Reply.bulk(arguments.getBytes(keyIndex)));
        keysAndEntries.add(entries);
      }
    }
    return createStreamsReply(keysAndEntries);
  }

  private static StreamId parseHistoryId(String text) {
    if (text.equals("$") || text.equals("+")) {
      throw new CommandException(
          ("ERR The %1$s ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer by specifying a proper ID,"
                  + " or use the > ID to get new messages. The %1$s ID would just return an empty result set.")
              .formatted(text));
    }
    return StreamId.parse(text);
  }

  /** Returns new entries, or null if there is none. Without a {@code delivery} none is pending. */
  private static @Nullable Reply deliverEntries(
      ConsumerGroup group, BatchLimit limit, @Nullable Delivery delivery) {
    RankRange ranks = group.findUndeliveredRanks();
    List<StreamId> ids = limit.selectIds(group.stream, group.stream.entries, ranks);
    if (ids.isEmpty()) {
      return null;
    }
    Reply entries = group.stream.readEntries(ranks.slice(0, ids.size()));
    ReadCounter counter = new ReadCounter(group.stream);
    Cursor cursor = group.getCursor();
    for (StreamId id : ids) {
      cursor = counter.advanceCursor(cursor, id);
      if (delivery != null) {
        group.putDelivery(id, delivery);
      }
    }
    group.setCursor(cursor);
    return entries;
  }

  /**
   * Returns the entries behind {@code afterId} that are pending for the consumer of {@code
   * delivery}.
   */
  private static Reply redeliverEntries(
      ConsumerGroup group, StreamId afterId, BatchLimit limit, Delivery delivery) {
    Section owned = group.getPendingOf(delivery.consumer());
    List<Reply> entries = new ArrayList<>();
    for (StreamId id :
        limit.selectIds(group.stream, owned, owned.findRanks(IdRange.after(afterId)))) {
      entries.add(group.stream.readEntry(id));
      Delivery previous = group.findDelivery(id);
      if (previous != null && group.stream.hasEntry(id)) {
        group.putDelivery(
            id, new Delivery(delivery.timeMillis(), previous.count() + 1, delivery.consumer()));
      }
    }
    return Reply.array(entries);
  }

  private static Reply createStreamsReply(List<Reply> keysAndEntries) {
    return keysAndEntries.isEmpty() ? Reply.NULL_ARRAY : new Reply.PairMap(keysAndEntries);
  }
}
