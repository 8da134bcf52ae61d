package io.rejoindb.records.type.list;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.type.collection.CollectionEditor;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.CollectionReplies;
import io.rejoindb.records.type.collection.RankRange;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** The commands that search a list for a value. Each takes time in proportion to what it passes. */
final class ListSearchCommands {
  private static final ListType TYPE = ListType.INSTANCE;

  private ListSearchCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addRead("lpos", ListSearchCommands::executeLpos)
        .addWrite("linsert", ListSearchCommands::executeLinsert)
        .addWrite("lrem", ListSearchCommands::executeLrem);
  }

  private static Reply executeLpos(KeyspaceReader keyspace, Arguments arguments) {
    long matchRank = 1;
    long maxCount = -1;
    long maxLength = 0;
    for (int index = 3; index < arguments.getCount(); index += 2) {
      switch (arguments.getKeyword(index)) {
        case "RANK" -> matchRank = parseMatchRank(arguments, index + 1);
        case "COUNT" -> maxCount = arguments.getLong(index + 1, 0, "ERR COUNT can't be negative");
        case "MAXLEN" ->
            maxLength = arguments.getLong(index + 1, 0, "ERR MAXLEN can't be negative");
        default -> throw Arguments.createSyntaxError();
      }
    }
    CollectionReader list = TYPE.openReader(keyspace, arguments.getKey());
    RankRange range =
        RankRange.atEnd(matchRank < 0, replaceZeroLimit(maxLength), list.getElementCount());
    List<Reply> indexes =
        findIndexes(list, range, arguments.getBytes(2))
            .skip(Math.abs(matchRank) - 1)
            .limit(maxCount < 0 ? 1 : replaceZeroLimit(maxCount))
            .mapToObj(index -> CollectionReplies.holdNumber(list, Reply.integer(index)))
            .toList();
    if (maxCount >= 0) {
      return Reply.array(indexes);
    }
    return indexes.isEmpty() ? Reply.NULL : indexes.getFirst();
  }

  private static Reply executeLinsert(KeyspaceWriter keyspace, Arguments arguments) {
    String side = arguments.getKeyword(2);
    if (!side.equals("BEFORE") && !side.equals("AFTER")) {
      throw Arguments.createSyntaxError();
    }
    CollectionEditor list = TYPE.openEditor(keyspace, arguments.getKey());
    long pivotIndex =
        findIndexes(list, RankRange.between(0, list.getElementCount()), arguments.getBytes(3))
            .findFirst()
            .orElse(-1);
    if (pivotIndex < 0) {
      return Reply.integer(list.isEmpty() ? 0 : -1);
    }
    ListCommands.insertValue(
        list, side.equals("AFTER") ? pivotIndex + 1 : pivotIndex, arguments.getBytes(4));
    list.save();
    return Reply.integer(list.getElementCount());
  }

  private static Reply executeLrem(KeyspaceWriter keyspace, Arguments arguments) {
    long count = parseSignedCount(arguments, 2);
    CollectionEditor list = TYPE.openEditor(keyspace, arguments.getKey());
    RankRange range = new RankRange(0, list.getElementCount(), count < 0);
    List<byte[]> positions = new ArrayList<>();
    LongStream.Builder offsets = LongStream.builder();
    findOffsets(list, range, arguments.getBytes(3))
        .limit(replaceZeroLimit(Math.abs(count)))
        .forEach(offset -> {
          offsets.add(offset);
          positions.add(list.getNameAt(range.getRank(offset)));
          keyspace.countReadBytes(positions.getLast().length);
        });
    positions.forEach(list::removeElement);
    list.save();
    ValueHashCache.recordRemovals(list, range, offsets.build().toArray());
    return Reply.integer(positions.size());
  }

  /**
   * Returns the indexes in {@code range} at which the list has {@code value}, as they are needed.
   */
  private static LongStream findIndexes(CollectionReader list, RankRange range, byte[] value) {
    return findOffsets(list, range, value).map(range::getRank);
  }

  /**
   * Like {@link #findIndexes}, as distances from the end of the list at which {@code range} starts.
   */
  private static LongStream findOffsets(CollectionReader list, RankRange range, byte[] value) {
    return LongStream.iterate(
            -1,
            offset -> offset < range.count(),
            offset -> ValueHashCache.findNextOffset(list, range, value, offset + 1))
        .filter(offset -> offset >= 0);
  }

  private static long parseMatchRank(Arguments arguments, int index) {
    long matchRank = parseSignedCount(arguments, index);
    if (matchRank == 0) {
      throw new CommandException(
          "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list");
    }
    return matchRank;
  }

  private static long parseSignedCount(Arguments arguments, int index) {
    long count = arguments.getLong(index);
    if (count == Long.MIN_VALUE) {
      throw new CommandException(
          "ERR value is out of range, value must between %d and %d"
              .formatted(-Long.MAX_VALUE, Long.MAX_VALUE));
    }
    return count;
  }

  private static long replaceZeroLimit(long limit) {
    return limit == 0 ? Long.MAX_VALUE : limit;
  }
}
