package io.rejoindb.records.type.stream;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.type.stream.StreamSchema.Metadata;
import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The commands that add and remove the entries of a stream. */
final class EntryCommands {
  private EntryCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addWrite("xadd", EntryCommands::executeXadd)
        .addTrim("xtrim", EntryCommands::executeXtrim)
        .addWrite("xdel", EntryCommands::executeXdel)
        .addWrite("xsetid", EntryCommands::executeXsetid);
  }

  /** Parses the arguments from {@code startIndex} on. */
  static List<StreamId> parseIds(Arguments arguments, int startIndex) {
    return IntStream.range(startIndex, arguments.getCount())
        .mapToObj(index -> StreamId.parse(arguments.getText(index)))
        .toList();
  }

  private static Reply executeXadd(KeyspaceWriter keyspace, Arguments arguments) {
    TrimOptions options = new TrimOptions(arguments, true);
    int idIndex = options.getEndIndex();
    String idText = idIndex < arguments.getCount() ? arguments.getText(idIndex) : "*";
    boolean isGenerated = idText.equals("*") || idText.endsWith("-*");
    StreamId requestedId =
        idText.equals("*")
            ? null
            : StreamId.parse(isGenerated ? idText.substring(0, idText.length() - 1) + "0" : idText);
    options.checkCombination(false);
    if (idIndex + 1 >= arguments.getCount()) {
      throw Arguments.createArityError(arguments.commandName());
    }
    arguments.checkPairs(idIndex + 1);
    if (!isGenerated && StreamId.MIN.equals(requestedId)) {
      throw new CommandException("ERR The ID specified in XADD must be greater than 0-0");
    }
    StoredStream stream = StoredStream.openForWriting(keyspace, arguments.getKey());
    if (!stream.exists() && !options.createsStream()) {
      return Reply.NULL;
    }
    Metadata metadata = stream.getMetadata();
    StreamId id = chooseId(keyspace, metadata.lastId(), requestedId, isGenerated);
    stream.setMetadata(new Metadata(id, metadata.maxDeletedId(), metadata.addedCount() + 1));
    stream.putValue(id.toString(), EntryFields.encode(arguments.getWordsFrom(idIndex + 1)));
    options.trimStream(stream);
    stream.save();
    return id.toReply();
  }

  /** {@code requestedId} is null for {@code *}. */
  private static StreamId chooseId(
      KeyspaceWriter keyspace,
      StreamId lastId,
      @Nullable StreamId requestedId,
      boolean isSequenceGenerated) {
    if (lastId.equals(StreamId.MAX)) {
      throw new CommandException(
          "ERR The stream has exhausted the last possible ID, unable to add more items");
    }
    if (requestedId == null) {
      StreamId timeId = new StreamId(StoredStream.getTimeMillis(keyspace), 0);
      return lastId.isBefore(timeId) ? timeId : lastId.getNext();
    }
    StreamId id =
        isSequenceGenerated && requestedId.millis() == lastId.millis()
            ? new StreamId(lastId.millis(), lastId.sequence() + 1)
            : requestedId;
    if (!lastId.isBefore(id)) {
      throw new CommandException(
          "ERR The ID specified in XADD is equal or smaller than the target stream top item");
    }
    return id;
  }

  private static Reply executeXtrim(KeyspaceWriter keyspace, Arguments arguments) {
    TrimOptions options = new TrimOptions(arguments, false);
    options.checkCombination(true);
    StoredStream stream = StoredStream.openForWriting(keyspace, arguments.getKey());
    long removedCount = options.trimStream(stream);
    stream.save();
    return Reply.integer(removedCount);
  }

  private static Reply executeXdel(KeyspaceWriter keyspace, Arguments arguments) {
    StoredStream stream = StoredStream.openForWriting(keyspace, arguments.getKey());
    if (!stream.exists()) {
      return Reply.integer(0);
    }
    Metadata metadata = stream.getMetadata();
    StreamId maxDeletedId = metadata.maxDeletedId();
    int deletedCount = 0;
    for (StreamId id : parseIds(arguments, 2)) {
      if (stream.hasEntry(id) && stream.removeValue(id.toString())) {
        deletedCount++;
        maxDeletedId = maxDeletedId.isBefore(id) ? id : maxDeletedId;
      }
    }
    if (deletedCount > 0) {
      stream.setMetadata(new Metadata(metadata.lastId(), maxDeletedId, metadata.addedCount()));
      stream.save();
    }
    return Reply.integer(deletedCount);
  }

  private static Reply executeXsetid(KeyspaceWriter keyspace, Arguments arguments) {
    StreamId id = StreamId.parse(arguments.getText(2));
    StreamId maxDeletedId = StreamId.MIN;
    long addedCount = -1;
    for (int index = 3; index < arguments.getCount(); index += 2) {
      switch (arguments.getKeyword(index)) {
        case "ENTRIESADDED" -> {
          addedCount = arguments.getLong(index + 1);
          if (addedCount < 0) {
            throw new CommandException("ERR entries_added must be positive");
          }
        }
        case "MAXDELETEDID" -> {
          maxDeletedId = StreamId.parse(arguments.getText(index + 1));
          checkNewLastId(id, maxDeletedId, "the provided max_deleted_entry_id");
        }
        default -> throw Arguments.createSyntaxError();
      }
    }
    StoredStream stream = StoredStream.openForWriting(keyspace, arguments.getKey());
    if (!stream.exists()) {
      throw new CommandException("ERR no such key");
    }
    Metadata metadata = stream.getMetadata();
    checkNewLastId(id, metadata.maxDeletedId(), "current max_deleted_entry_id");
    checkNewLastId(id, stream.getTopId(), "the target stream top item");
    if (addedCount >= 0 && addedCount < stream.getLength()) {
      throw new CommandException(
          "ERR The entries_added specified in XSETID is smaller than the target stream length");
    }
    stream.setMetadata(
        new Metadata(
            id,
            maxDeletedId.equals(StreamId.MIN) ? metadata.maxDeletedId() : maxDeletedId,
            addedCount < 0 ? metadata.addedCount() : addedCount));
    stream.save();
    return Reply.OK;
  }

  private static void checkNewLastId(StreamId id, StreamId minId, String description) {
    if (id.isBefore(minId)) {
      throw new CommandException("ERR The ID specified in XSETID is smaller than " + description);
    }
  }
}
