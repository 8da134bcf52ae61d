package io.rejoindb.records.type.stream;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.Numbers;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.type.collection.RankRange;
import io.rejoindb.records.type.stream.StreamSchema.Cursor;
import io.rejoindb.records.type.stream.StreamSchema.Delivery;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commands that acknowledge pending entries, or give them to another consumer. */
final class ClaimCommands {
  private static final int DEFAULT_COUNT = 100;

  /** How many pending entries {@code XAUTOCLAIM} examines for each that it may claim. */
  private static final int SCAN_FACTOR = 10;

  private static final long MAX_COUNT = Long.MAX_VALUE / 16;

  private ClaimCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addWrite("xack", ClaimCommands::executeXack)
        .addWrite("xclaim", ClaimCommands::executeXclaim)
        .addWrite("xautoclaim", ClaimCommands::executeXautoclaim);
  }

  private static Reply executeXack(KeyspaceWriter keyspace, Arguments arguments) {
    StoredStream stream = StoredStream.openForWriting(keyspace, arguments.getKey());
    ConsumerGroup group = new ConsumerGroup(stream, ConsumerGroup.parseName(arguments, 2));
    int acknowledgedCount = 0;
    if (group.exists()) {
      for (StreamId id : EntryCommands.parseIds(arguments, 3)) {
        acknowledgedCount += group.removeDelivery(id) ? 1 : 0;
      }
      stream.save();
    }
    return Reply.integer(acknowledgedCount);
  }

  private static Reply executeXclaim(KeyspaceWriter keyspace, Arguments arguments) {
    ConsumerGroup group = openGroup(keyspace, arguments);
    Claim claim = new Claim(keyspace, arguments);
    List<StreamId> ids = new ArrayList<>();
    int index = 5;
    for (StreamId id;
        index < arguments.getCount()
            && (id = StreamId.tryParse(arguments.getText(index), 0)) != null;
        index++) {
      ids.add(id);
    }
    StreamId lastId = StreamId.MIN;
    for (; index < arguments.getCount(); index++) {
      String keyword = arguments.getKeyword(index);
      boolean hasOperand = index + 1 < arguments.getCount();
      switch (keyword) {
        case "FORCE" -> claim.isForced = true;
        case "JUSTID" -> claim.returnsIds = true;
        case String _ when hasOperand && keyword.equals("IDLE") ->
            claim.setDeliveryTime(claim.nowMillis - parseOperand(arguments, ++index));
        case String _ when hasOperand && keyword.equals("TIME") ->
            claim.setDeliveryTime(parseOperand(arguments, ++index));
        case String _ when hasOperand && keyword.equals("RETRYCOUNT") ->
            claim.deliveryCount = parseOperand(arguments, ++index);
        case String _ when hasOperand && keyword.equals("LASTID") ->
            lastId = StreamId.parse(arguments.getText(++index));
        default ->
            throw new CommandException(
                "ERR Unrecognized XCLAIM option '" + arguments.getText(index) + "'");
      }
    }
    if (group.getCursor().lastId().isBefore(lastId)) {
      group.setCursor(new Cursor(lastId, group.getCursor().readCount()));
    }
    ids.forEach(id -> claim.claimEntry(group, id));
    claim.save(group);
    return Reply.array(claim.claimedEntries);
  }

  private static Reply executeXautoclaim(KeyspaceWriter keyspace, Arguments arguments) {
    Claim claim = new Claim(keyspace, arguments);
    IdRange ids = IdRange.parse(arguments.getText(5), "+");
    long maxCount = DEFAULT_COUNT;
    for (int index = 6; index < arguments.getCount(); index++) {
      switch (arguments.getKeyword(index)) {
        case "COUNT" -> maxCount = arguments.getLong(++index, 1, "ERR COUNT must be > 0");
        case "JUSTID" -> claim.returnsIds = true;
        default -> throw Arguments.createSyntaxError();
      }
      if (maxCount > MAX_COUNT) {
        throw new CommandException("ERR COUNT must be > 0");
      }
    }
    ConsumerGroup group = openGroup(keyspace, arguments);
    EntryBudget budget = new EntryBudget(group.stream, 1);
    StreamId nextId = findFirstPendingId(group, ids);
    for (long scannedCount = 0;
        nextId != null
            && !budget.isExhausted()
            && scannedCount < SCAN_FACTOR * maxCount
            && claim.claimedEntries.size() + claim.deletedIds.size() < maxCount;
        scannedCount++) {
      int claimedCount = claim.claimedEntries.size();
      claim.claimEntry(group, nextId);
      if (claim.claimedEntries.size() > claimedCount && !claim.returnsIds) {
        budget.addEntry(nextId);
      }
      nextId = findFirstPendingId(group, IdRange.after(nextId));
    }
    claim.save(group);
    return Reply.array(
        (nextId == null ? StreamId.MIN : nextId).toReply(),
        Reply.array(claim.claimedEntries),
        Reply.array(claim.deletedIds));
  }

  private static @Nullable StreamId findFirstPendingId(ConsumerGroup group, IdRange ids) {
    RankRange ranks = group.pending.findRanks(ids);
    return ranks.count() == 0 ? null : group.pending.getId(ranks.start());
  }

  private static ConsumerGroup openGroup(KeyspaceWriter keyspace, Arguments arguments) {
    return ConsumerGroup.open(
        StoredStream.openForWriting(keyspace, arguments.getKey()), arguments, 1, 2, "");
  }

  private static long parseOperand(Arguments arguments, int index) {
    return Numbers.requireLong(
        arguments.getBytes(index),
        "ERR Invalid " + arguments.getKeyword(index - 1) + " option argument for XCLAIM");
  }

  /** The options and the results of one {@code XCLAIM} or {@code XAUTOCLAIM}. */
  private static final class Claim {
    final List<Reply> claimedEntries = new ArrayList<>();
    final List<Reply> deletedIds = new ArrayList<>();
    final long nowMillis;
    private final String consumer;
    private final long minIdleMillis;
    private long deliveryMillis;

    /** Negative unless {@code RETRYCOUNT} sets it. */
    long deliveryCount = -1;

    boolean isForced;
    boolean returnsIds;

    Claim(KeyspaceWriter keyspace, Arguments arguments) {
      consumer = ConsumerGroup.parseName(arguments, 3);
      minIdleMillis =
          Numbers.requireLong(
              arguments.getBytes(4),
              "ERR Invalid min-idle-time argument for " + arguments.getKeyword(0));
      nowMillis = StoredStream.getTimeMillis(keyspace);
      deliveryMillis = nowMillis;
    }

    void setDeliveryTime(long timeMillis) {
      deliveryMillis = timeMillis < 0 ? nowMillis : Math.min(timeMillis, nowMillis);
    }

    /**
     * Claims the entry {@code id} if it qualifies. One that has been deleted stops being pending.
     */
    void claimEntry(ConsumerGroup group, StreamId id) {
      if (!group.stream.hasEntry(id)) {
        if (group.removeDelivery(id)) {
          deletedIds.add(id.toReply());
        }
        return;
      }
      Delivery previous = group.findDelivery(id);
      if (previous == null ? isForced : previous.getIdleMillis(nowMillis) >= minIdleMillis) {
        long count = (previous == null ? 1 : previous.count()) + (returnsIds ? 0 : 1);
        group.putDelivery(
            id, new Delivery(deliveryMillis, deliveryCount < 0 ? count : deliveryCount, consumer));
        claimedEntries.add(returnsIds ? id.toReply() : group.stream.readEntry(id));
      }
    }

    void save(ConsumerGroup group) {
      group.recordActivity(consumer, nowMillis, !claimedEntries.isEmpty());
      group.stream.save();
    }
  }
}
