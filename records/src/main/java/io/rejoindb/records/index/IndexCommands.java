package io.rejoindb.records.index;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.spec.Distribution;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.handler.Command;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.lookup.BuildState;
import io.rejoindb.records.row.IndexKeys;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.SlotRanges;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.SearchException;
import io.rejoindb.resp.search.SearchRequest;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.state.GroupState;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The commands of which a router makes {@code FT.*}. Each starts with {@code key ranges}, and
 * replies {@code [covered ranges, result]} for those of the slots that the group serves.
 */
public final class IndexCommands {
  /** {@code RJ.INDEXINFO} counts no more records, so that it stays cheap. */
  private static final int MAX_COUNTED_RECORDS = 100_000;

  private static final int FIRST_ARGUMENT_INDEX = 3;

  private interface SlotsHandler<K extends KeyspaceReader> {
    Reply execute(K keyspace, Arguments arguments, BitSet slots);
  }

  private IndexCommands() {}

  public static void addHandlers(CommandHandlers handlers) {
    handlers
        .addRead("rj.catalog", createHandler(IndexCommands::executeCatalog))
        .addWrite("rj.setcatalog", createHandler(IndexCommands::executeSetCatalog))
        .addRead("rj.indexinfo", createHandler(IndexCommands::executeIndexInfo))
        .addRead("rj.search", createHandler(IndexCommands::executeSearch));
    LookupCommands.addHandlers(handlers);
    for (CommandSpec spec : CommandSpecs.getAll()) {
      if (spec.getDistribution() == Distribution.INDEXES && spec.isWrite()) {
        handlers.addWrite(spec.getName(), IndexCommands::refuseRouterCommand);
      } else if (spec.getDistribution() == Distribution.INDEXES) {
        handlers.addRead(spec, IndexCommands::refuseRouterCommand);
      }
    }
  }

  private static Reply refuseRouterCommand(KeyspaceReader keyspace, Arguments arguments) {
    throw new CommandException(
        "ERR '%s' needs all groups; send it to a gateway, or use the Java client"
            .formatted(arguments.commandName()));
  }

  private static <K extends KeyspaceReader> Command.Handler<K> createHandler(
      SlotsHandler<K> handler) {
    return (keyspace, arguments) -> {
      BitSet slots = parseSlots(arguments.getBytes(2));
      slots.and(keyspace.getOwnership().getServedSlots().toBits());
      try {
        return Reply.array(
            Reply.bulk(SlotRanges.formatSlots(slots)), handler.execute(keyspace, arguments, slots));
      } catch (SearchException failure) {
        throw new CommandException(failure.toReply().message());
      }
    };
  }

  private static BitSet parseSlots(byte[] ranges) {
    try {
      return SlotRanges.parseSlots(new String(ranges, US_ASCII));
    } catch (IllegalArgumentException _) {
      throw new CommandException("ERR expected slot ranges such as 0-99,200-299");
    }
  }

  /** {@code RJ.CATALOG key ranges}. */
  private static Reply executeCatalog(KeyspaceReader keyspace, Arguments arguments, BitSet slots) {
    checkFormat(GroupState.read(keyspace.getRows()).format());
    return Reply.bulk(keyspace.getIndexCatalog().encode());
  }

  /**
   * {@code RJ.SETCATALOG key ranges catalog [NEW]} replies the change id of the group's catalog
   * afterwards. With {@code NEW}, it keeps another catalog of the same version, so one of two
   * proposals fails.
   */
  private static Reply executeSetCatalog(
      KeyspaceWriter keyspace, Arguments arguments, BitSet slots) {
    checkFormat(keyspace.getFormat());
    IndexCatalog catalog = IndexCatalog.decode(arguments.getBytes(FIRST_ARGUMENT_INDEX));
    boolean isNew = arguments.getCount() > FIRST_ARGUMENT_INDEX + 1;
    if (isNew
        && (arguments.getCount() > FIRST_ARGUMENT_INDEX + 2
            || !arguments.isKeyword(FIRST_ARGUMENT_INDEX + 1, "NEW"))) {
      throw Arguments.createSyntaxError();
    }
    if (!isNew || catalog.version() > keyspace.getIndexCatalog().version()) {
      keyspace.mergeIndexCatalog(catalog);
    }
    return Reply.integer(keyspace.getIndexCatalog().changeId());
  }

  private static void checkFormat(GroupFormat format) {
    if (!format.isAtLeast(GroupFormat.V6)) {
      throw new CommandException(
          "ERR indexes need group format %d; run 'rejoindb finalize-upgrade' once all replicas are upgraded"
              .formatted(GroupFormat.V6.number()));
    }
  }

  /**
   * {@code RJ.INDEXINFO key ranges name [COUNT]} replies {@code [built slot count, record count]}.
   * The record count is -1 if it is not requested, not complete, or too large.
   */
  private static Reply executeIndexInfo(
      KeyspaceReader keyspace, Arguments arguments, BitSet slots) {
    String name = new String(arguments.getBytes(FIRST_ARGUMENT_INDEX), UTF_8);
    IndexDefinition definition = keyspace.getIndexCatalog().findDefinition(name);
    int builtCount = definition == null ? 0 : countBuiltSlots(keyspace, definition, slots);
    long recordCount = -1;
    if (definition != null
        && builtCount == slots.cardinality()
        && arguments.getCount() > FIRST_ARGUMENT_INDEX + 1) {
      recordCount = IndexSearch.countRecords(keyspace, definition, slots, MAX_COUNTED_RECORDS);
    }
    return Reply.array(Reply.integer(builtCount), Reply.integer(recordCount));
  }

  /**
   * {@code RJ.SEARCH key ranges name query [option...]} replies {@code [index id, page]}, or nil if
   * the group has no such index.
   */
  private static Reply executeSearch(KeyspaceReader keyspace, Arguments arguments, BitSet slots) {
    SearchRequest request = SearchRequest.parse(arguments.getWordsFrom(FIRST_ARGUMENT_INDEX));
    IndexDefinition definition = keyspace.getIndexCatalog().findDefinition(request.indexName());
    if (definition == null) {
      return Reply.NULL;
    }
    IndexSearch search = new IndexSearch(keyspace, definition, request);
    if (findBuildPosition(keyspace.getRows(), definition) != null) {
      throw createBuildingError(definition);
    }
    search.searchSlots(slots);
    return Reply.array(Reply.integer(definition.getId()), search.createPage());
  }

  static CommandException createBuildingError(IndexDefinition definition) {
    return new CommandException(
        "INDEXBUILDING index '%s' is not complete yet; FT.INFO shows the progress"
            .formatted(definition.getName()));
  }

  private static int countBuiltSlots(
      KeyspaceReader keyspace, IndexDefinition definition, BitSet slots) {
    RowKey position = findBuildPosition(keyspace.getRows(), definition);
    BitSet builtSlots =
        slots.get(0, position == null ? HashSlots.SLOT_COUNT : RowKeys.getSlot(position));
    boolean isComplete = position == null;
    if (definition.isPartitioned()) {
      BuildState lookupState = BuildState.readState(keyspace.getRows(), definition.getId());
      builtSlots.and(lookupState.builtSlots().toBits());
      isComplete &= lookupState.isComplete();
    }
    return Math.min(builtSlots.cardinality(), slots.cardinality() - (isComplete ? 0 : 1));
  }

  /** Returns the first record that the build has not reached, or null if the index is complete. */
  public static @Nullable RowKey findBuildPosition(RowReader rows, IndexDefinition definition) {
    byte[] position = rows.getValue(new IndexKeys(definition.getId()).forBuildPosition());
    return position == null ? null : new RowKey(position);
  }
}
