package io.rejoindb.records.type.stream;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.handler.Replies;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.type.stream.StreamSchema.Cursor;
import io.rejoindb.resp.Reply;
import java.util.Locale;

/** {@code XGROUP}. */
final class GroupCommands {
  private GroupCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers.addWrite("xgroup", GroupCommands::executeXgroup);
  }

  /**
   * Throws unless the command has {@code arity} words, or for a negative one at least minus that.
   */
  static void checkSubcommandArity(Arguments arguments, int arity) {
    if (arity > 0 ? arguments.getCount() != arity : arguments.getCount() < -arity) {
      throw Arguments.createArityError(
          arguments.commandName() + "|" + arguments.getText(1).toLowerCase(Locale.ROOT));
    }
  }

  static CommandException createSubcommandError(Arguments arguments, boolean isKnown) {
    return new CommandException(
        "ERR unknown subcommand %s'%s'. Try %s HELP."
            .formatted(
                isKnown ? "or wrong number of arguments for " : "",
                arguments.getText(1),
                arguments.getKeyword(0)));
  }

  private static Reply executeXgroup(KeyspaceWriter keyspace, Arguments arguments) {
    return switch (arguments.getKeyword(1)) {
      case "CREATE" -> setCursor(keyspace, arguments, true);
      case "SETID" -> setCursor(keyspace, arguments, false);
      case "DESTROY" -> destroyGroup(keyspace, arguments);
      case "CREATECONSUMER" -> editConsumer(keyspace, arguments, true);
      case "DELCONSUMER" -> editConsumer(keyspace, arguments, false);
      default -> throw createSubcommandError(arguments, false);
    };
  }

  private static Reply setCursor(
      KeyspaceWriter keyspace, Arguments arguments, boolean createsGroup) {
    checkSubcommandArity(arguments, -5);
    boolean createsStream = false;
    long readCount = StreamSchema.UNKNOWN;
    for (int index = 5; index < arguments.getCount(); index++) {
      String keyword = arguments.getKeyword(index);
      if (createsGroup && keyword.equals("MKSTREAM")) {
        createsStream = true;
      } else if (keyword.equals("ENTRIESREAD") && index + 1 < arguments.getCount()) {
        readCount = arguments.getLong(++index);
        if (readCount < StreamSchema.UNKNOWN) {
          throw new CommandException("ERR value for ENTRIESREAD must be positive or -1");
        }
      } else {
        throw createSubcommandError(arguments, true);
      }
    }
    StoredStream stream = openStream(keyspace, arguments, createsStream);
    ConsumerGroup group =
        createsGroup
            ? new ConsumerGroup(stream, ConsumerGroup.parseName(arguments, 3))
            : ConsumerGroup.openForSubcommand(stream, arguments);
    String idText = arguments.getText(4);
    StreamId id =
        idText.equals("$")
            ? stream.getMetadata().lastId()
            : createsGroup ? StreamId.parse(idText) : StreamId.parseBound(idText, 0);
    if (createsGroup && group.exists()) {
      throw new CommandException("BUSYGROUP Consumer Group name already exists");
    }
    if (!stream.exists()) {
      stream.setMetadata(stream.getMetadata());
    }
    group.setCursor(new Cursor(id, readCount));
    stream.save();
    return Reply.OK;
  }

  private static Reply destroyGroup(KeyspaceWriter keyspace, Arguments arguments) {
    checkSubcommandArity(arguments, 4);
    StoredStream stream = openStream(keyspace, arguments, false);
    ConsumerGroup group = new ConsumerGroup(stream, ConsumerGroup.parseName(arguments, 3));
    if (group.exists()) {
      group.destroy();
      stream.save();
    }
    return Replies.ofBoolean(group.exists());
  }

  private static Reply editConsumer(
      KeyspaceWriter keyspace, Arguments arguments, boolean createsConsumer) {
    checkSubcommandArity(arguments, 5);
    ConsumerGroup group =
        ConsumerGroup.openForSubcommand(openStream(keyspace, arguments, false), arguments);
    String consumer = ConsumerGroup.parseName(arguments, 4);
    long count = 0;
    if (!createsConsumer) {
      count = group.removeConsumer(consumer);
    } else if (group.findActivity(consumer) == null) {
      group.recordActivity(consumer, StoredStream.getTimeMillis(keyspace), false);
      count = 1;
    }
    group.stream.save();
    return Reply.integer(count);
  }

  private static StoredStream openStream(
      KeyspaceWriter keyspace, Arguments arguments, boolean mayBeMissing) {
    StoredStream stream = StoredStream.openForWriting(keyspace, arguments.getBytes(2));
    if (!stream.exists() && !mayBeMissing) {
      throw new CommandException(
          "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use the MKSTREAM option to create an empty stream automatically.");
    }
    return stream;
  }
}
