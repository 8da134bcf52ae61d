package io.rejoindb.records.type.collection;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.resp.Reply;

/** The handlers that are the same for several collection types. */
public record CollectionCommands(CollectionType type) {
  /** Replies the number of elements. */
  public Reply countElements(KeyspaceReader keyspace, Arguments arguments) {
    return Reply.integer(type.openReader(keyspace, arguments.getKey()).getElementCount());
  }

  /** Removes the elements that the arguments name, and replies how many existed. */
  public Reply removeElements(KeyspaceWriter keyspace, Arguments arguments) {
    CollectionEditor collection = type.openEditor(keyspace, arguments.getKey());
    int removedCount = 0;
    for (byte[] name : arguments.getWordsFrom(2)) {
      removedCount += collection.removeElement(name) ? 1 : 0;
    }
    collection.save();
    return Reply.integer(removedCount);
  }
}
