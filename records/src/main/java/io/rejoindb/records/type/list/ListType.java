package io.rejoindb.records.type.list;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.row.Layout;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.CollectionType;
import io.rejoindb.records.type.collection.RankOrder;
import io.rejoindb.records.type.collection.RankRange;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.HashField;
import org.jspecify.annotations.Nullable;

/**
 * A list. The name of each element is its {@link ListPosition}, which stays the same when others
 * are added or removed, and its rank is its index.
 */
public final class ListType extends CollectionType {
  public static final ListType INSTANCE = new ListType();

  private static final int TYPE_ID = 4;
  private static final RankOrder POSITION_ORDER =
      new RankOrder() {
        @Override
        public byte[] createRankKey(byte[] name, byte[] value) {
          return name;
        }

        @Override
        public boolean ignoresValues() {
          return true;
        }

        @Override
        public byte[] extractName(byte[] rankKey) {
          return rankKey;
        }
      };

  private ListType() {
    super(TYPE_ID, "list", Layout.ORDERED_ELEMENTS);
  }

  /**
   * Returns the position of the element that follows the last one, at {@code previous} if there is
   * any.
   */
  public static byte[] createNextPosition(byte @Nullable [] previous) {
    return requireNonNull(ListPosition.findBetween(previous, null));
  }

  @Override
  public void addHandlers(CommandHandlers handlers) {
    ListCommands.addHandlers(handlers);
    ListSearchCommands.addHandlers(handlers);
  }

  @Override
  public HashField parseElement(HashField element) {
    if (!ListPosition.isValid(element.name())) {
      throw new CommandException(
          "ERR the name of an element of a list must be a position, such as a0 to af, b10 to bff, or c100");
    }
    return element;
  }

  @Override
  protected Reply readElements(CollectionReader list) {
    return ListCommands.readRange(list, RankRange.between(0, list.getElementCount()));
  }

  @Override
  protected RankOrder getRankOrder() {
    return POSITION_ORDER;
  }
}
