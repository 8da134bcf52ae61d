package io.rejoindb.records.index;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.handler.Replies;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.lookup.BuildState;
import io.rejoindb.records.lookup.LookupRows;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.LookupTerms;
import io.rejoindb.resp.search.SearchException;
import io.rejoindb.resp.search.SearchRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The two steps of a query on a partitioned field. Each replies nil if the group has no such index,
 * or is dropping it.
 */
final class LookupCommands {
  private static final int ID_INDEX = 2;

  private LookupCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addRead("rj.lookup", LookupCommands::executeLookup)
        .addRead("rj.match", LookupCommands::executeMatch);
  }

  /**
   * {@code RJ.LOOKUP key index-id term [record-key]} replies the keys of the term's first rows, or
   * whether {@code record-key} has one.
   */
  private static Reply executeLookup(KeyspaceReader keyspace, Arguments arguments) {
    long term = arguments.getLong(ID_INDEX + 1);
    checkSlot(arguments, LookupTerms.getSlot(term));
    if (arguments.getCount() > ID_INDEX + 3) {
      throw Arguments.createSyntaxError();
    }
    IndexDefinition index = findIndex(keyspace, arguments);
    if (index == null) {
      return Reply.NULL;
    }
    if (!BuildState.readState(keyspace.getRows(), index.getId()).isComplete()) {
      throw IndexCommands.createBuildingError(index);
    }

    if (arguments.getCount() > ID_INDEX + 2) {
      byte[] recordKey = arguments.getBytes(ID_INDEX + 2);
      Arguments.checkKeyLength(recordKey);
      return Replies.ofBoolean(
          keyspace.getRows().getValue(LookupRows.createRow(index.getId(), term, recordKey))
              != null);
    }
    return Reply.array(
        LookupRows.listRecordKeys(keyspace, index.getId(), term, LookupTerms.MAX_KEY_COUNT + 1)
            .stream()
            .<Reply>map(Reply::bulk)
            .toList());
  }

  /**
   * {@code RJ.MATCH key index-id count other-key... name query [option...]} replies the page of
   * those of the distinct keys that match. {@code count} is the number of the other keys.
   */
  private static Reply executeMatch(KeyspaceReader keyspace, Arguments arguments) {
    List<byte[]> words = arguments.getWordsFrom(ID_INDEX + 2);
    long otherCount = arguments.getLong(ID_INDEX + 1);
    if (otherCount < 0 || otherCount > words.size()) {
      throw Arguments.createSyntaxError();
    }
    IndexDefinition index = findIndex(keyspace, arguments);
    if (index == null) {
      return Reply.NULL;
    }

    try {
      SearchRequest request = SearchRequest.parse(words.subList((int) otherCount, words.size()));
      IndexSearch search = new IndexSearch(keyspace, index, request);
      search.searchKey(arguments.getKey());
      for (byte[] key : words.subList(0, (int) otherCount)) {
        Arguments.checkKeyLength(key);
        checkSlot(arguments, HashSlots.computeSlot(key));
        search.searchKey(key);
      }
      return search.createPage();
    } catch (SearchException failure) {
      throw new CommandException(failure.toReply().message());
    }
  }

  private static @Nullable IndexDefinition findIndex(KeyspaceReader keyspace, Arguments arguments) {
    IndexDefinition index = LookupRows.findIndex(keyspace, arguments.getLong(ID_INDEX));
    return index == null || index.isDropping() ? null : index;
  }

  private static void checkSlot(Arguments arguments, int slot) {
    if (slot != HashSlots.computeSlot(arguments.getKey())) {
      throw new CommandException("CROSSSLOT Keys in request don't hash to the same slot");
    }
  }
}
