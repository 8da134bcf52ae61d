package io.rejoindb.records.type.set;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.handler.Replies;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.type.collection.CollectionCommands;
import io.rejoindb.records.type.collection.CollectionEditor;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.ElementSampler;
import io.rejoindb.records.type.collection.ElementScans;
import io.rejoindb.records.type.collection.PopCommands;
import io.rejoindb.resp.Reply;
import java.util.Arrays;
import java.util.List;

/** The commands on the members of a set. */
final class SetCommands {
  private static final SetType TYPE = SetType.INSTANCE;

  private SetCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    CollectionCommands shared = new CollectionCommands(TYPE);
    handlers
        .addRead("scard", shared::countElements)
        .addRead("smembers", SetCommands::executeSmembers)
        .addRead("sismember", SetCommands::executeSismember)
        .addRead("smismember", SetCommands::executeSmismember)
        .addRead("srandmember", SetCommands::executeSrandmember)
        .addRead("sscan", SetCommands::executeSscan)
        .addWrite("sadd", SetCommands::executeSadd)
        .addWrite("srem", shared::removeElements)
        .addWrite("smove", SetCommands::executeSmove)
        .addWrite("spop", SetCommands::executeSpop);
  }

  private static Reply executeSmembers(KeyspaceReader keyspace, Arguments arguments) {
    return TYPE.readElements(TYPE.openReader(keyspace, arguments.getKey()));
  }

  private static Reply executeSismember(KeyspaceReader keyspace, Arguments arguments) {
    return Replies.ofBoolean(
        TYPE.openReader(keyspace, arguments.getKey()).hasElement(arguments.getBytes(2)));
  }

  private static Reply executeSmismember(KeyspaceReader keyspace, Arguments arguments) {
    CollectionReader set = TYPE.openReader(keyspace, arguments.getKey());
    return Reply.array(
        arguments.getWordsFrom(2).stream()
            .map(member -> Replies.ofBoolean(set.hasElement(member)))
            .toList());
  }

  private static Reply executeSrandmember(KeyspaceReader keyspace, Arguments arguments) {
    return ElementSampler.pickElements(TYPE, keyspace, arguments, null, Reply::bulk);
  }

  private static Reply executeSscan(KeyspaceReader keyspace, Arguments arguments) {
    return ElementScans.scanElements(TYPE, keyspace, arguments, null);
  }

  private static Reply executeSadd(KeyspaceWriter keyspace, Arguments arguments) {
    return Reply.integer(addMembers(keyspace, arguments.getKey(), arguments.getWordsFrom(2)));
  }

  private static Reply executeSmove(KeyspaceWriter keyspace, Arguments arguments) {
    CollectionEditor source = TYPE.openEditor(keyspace, arguments.getKey());
    byte[] targetKey = arguments.getBytes(2);
    byte[] member = arguments.getBytes(3);
    if (source.isEmpty() || Arrays.equals(arguments.getKey(), targetKey)) {
      return Replies.ofBoolean(source.hasElement(member));
    }
    boolean isMember = source.removeElement(member);
    source.save();
    addMembers(keyspace, targetKey, isMember ? List.of(member) : List.of());
    return Replies.ofBoolean(isMember);
  }

  private static Reply executeSpop(KeyspaceWriter keyspace, Arguments arguments) {
    if (arguments.getCount() > 3) {
      throw Arguments.createSyntaxError();
    }
    long count = PopCommands.parseCount(arguments);
    CollectionEditor set = TYPE.openEditor(keyspace, arguments.getKey());
    Reply reply;
    if (arguments.getCount() == 3 && count >= set.getElementCount()) {
      reply = TYPE.readElements(set);
      set.clear();
    } else {
      List<byte[]> members = new ElementSampler(set, arguments).pickNames(count);
      members.forEach(set::removeElement);
      reply =
          arguments.getCount() == 3
              ? Reply.set(members.stream().map(Reply::bulk).toList())
              : Reply.bulk(members.isEmpty() ? null : members.getFirst());
    }
    set.save();
    return reply;
  }

  /** Returns how many of {@code members} are new. If none is, the set keeps its version. */
  private static int addMembers(KeyspaceWriter keyspace, byte[] key, List<byte[]> members) {
    CollectionEditor set = TYPE.openEditor(keyspace, key);
    int addedCount = 0;
    for (byte[] member : members) {
      addedCount += !set.hasElement(member) && set.putElement(member, SetType.NO_VALUE) ? 1 : 0;
    }
    set.save();
    return addedCount;
  }
}
