package io.rejoindb.commands.spec;

import java.util.List;

/** The commands on sorted sets. */
final class SortedSetSpecs {
  /** A destination, and then keys whose number is the second argument. */
  private static final ArgumentPositions DESTINATION_AND_SOURCES =
      new ArgumentPositions(1, 1, 1, 2);

  private SortedSetSpecs() {}

  static List<CommandSpec> createSpecs() {
    SpecGroup group = new SpecGroup("sorted-set");
    group.addReads(2, "zcard");
    group.addReads(-2, "zrandmember");
    group.addReads(3, "zscore");
    group.addReads(-3, "zmscore", "zrank", "zrevrank", "zscan");
    group.addReads(4, "zcount", "zlexcount");
    group.addReads(-4, "zrange", "zrangebyscore", "zrangebylex");
    group.addReads(-4, "zrevrange", "zrevrangebyscore", "zrevrangebylex");
    group.addRead("zintercard", -3).setKeys(ArgumentPositions.afterCount(1));
    group.addWrites(-2, "zpopmin", "zpopmax");
    group.addWrites(-3, "zrem");
    group.addWrites(4, "zincrby", "zremrangebyrank", "zremrangebyscore", "zremrangebylex");
    group.addWrites(-4, "zadd");
    group.addWrite("zmpop", -4).setKeys(ArgumentPositions.afterCount(1));
    group.addWrite("zrangestore", -5).setKeys(ArgumentPositions.between(1, 2));
    group.addBlockingWrite("bzpopmin", -3, ArgumentPositions.BEFORE_TIMEOUT);
    group.addBlockingWrite("bzpopmax", -3, ArgumentPositions.BEFORE_TIMEOUT);
    group.addBlockingWrite("bzmpop", -5, ArgumentPositions.AFTER_TIMEOUT_AND_COUNT);
    for (String name : List.of("zinter", "zunion", "zdiff")) {
      group.addRead(name, -3).setKeys(ArgumentPositions.afterCount(1));
      group.addWrite(name + "store", -4).setKeys(DESTINATION_AND_SOURCES);
    }
    return group.buildSpecs();
  }
}
