package io.rejoindb.records.type.set;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.row.Layout;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.CollectionReplies;
import io.rejoindb.records.type.collection.CollectionType;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.HashField;

/** A set, whose members are the names of elements with empty values. */
public final class SetType extends CollectionType {
  public static final SetType INSTANCE = new SetType();

  static final byte[] NO_VALUE = {};

  private static final int TYPE_ID = 2;

  private SetType() {
    super(TYPE_ID, "set", Layout.HASHED_ELEMENTS);
  }

  @Override
  public void addHandlers(CommandHandlers handlers) {
    SetCommands.addHandlers(handlers);
    SetAlgebraCommands.addHandlers(handlers);
  }

  @Override
  public HashField parseElement(HashField element) {
    if (element.value().length > 0) {
      throw new CommandException("ERR the value of a member of a set must be empty");
    }
    return element;
  }

  @Override
  protected Reply readElements(CollectionReader set) {
    return CollectionReplies.listElements(
        set, CollectionReplies.Content.NAMES, Reply.AggregateKind.SET);
  }
}
