package io.rejoindb.records.type.sortedset;

import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.handler.ExtendedFloat;
import io.rejoindb.records.row.Layout;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.CollectionType;
import io.rejoindb.records.type.collection.RankOrder;
import io.rejoindb.records.type.collection.RankRange;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.HashField;

/** A sorted set. A member is the name of an element, whose value is its score in decimal. */
public final class SortedSetType extends CollectionType {
  public static final SortedSetType INSTANCE = new SortedSetType();

  private static final int TYPE_ID = 3;

  private SortedSetType() {
    super(TYPE_ID, "zset", Layout.HASHED_ELEMENTS);
  }

  @Override
  public void addHandlers(CommandHandlers handlers) {
    SortedSetCommands.addHandlers(handlers);
    ScoreUpdate.addHandlers(handlers);
    RangeCommands.addHandlers(handlers);
    SortedSetAlgebraCommands.addHandlers(handlers);
  }

  @Override
  public HashField parseElement(HashField element) {
    return new HashField(
        element.name(),
        Scores.encodeScore(Scores.parseArgument(element.value(), ExtendedFloat.FLOAT_ERROR)));
  }

  @Override
  protected Reply readElements(CollectionReader sortedSet) {
    return RangeCommands.readRange(
        sortedSet, RankRange.between(0, sortedSet.getElementCount()), true);
  }

  @Override
  protected RankOrder getRankOrder() {
    return ScoreOrder.INSTANCE;
  }
}
