package io.rejoindb.commands.spec;

import java.util.List;

/** The commands on lists. */
final class ListSpecs {
  private ListSpecs() {}

  static List<CommandSpec> createSpecs() {
    SpecGroup group = new SpecGroup("list");
    group.addReads(2, "llen");
    group.addReads(3, "lindex");
    group.addReads(-3, "lpos");
    group.addReads(4, "lrange");
    group.addWrites(-2, "lpop", "rpop");
    group.addWrites(4, "lrem", "ltrim");
    group.addWrite("lset", 4).setValues(ArgumentPositions.at(3));
    group.addWrite("linsert", 5).setValues(ArgumentPositions.at(4));
    group.addWrite("lmove", 5).setKeys(ArgumentPositions.between(1, 2));
    group.addWrite("rpoplpush", 3).setKeys(ArgumentPositions.between(1, 2));
    group.addWrite("lmpop", -4).setKeys(ArgumentPositions.afterCount(1));
    group.addBlockingWrite("blpop", -3, ArgumentPositions.BEFORE_TIMEOUT);
    group.addBlockingWrite("brpop", -3, ArgumentPositions.BEFORE_TIMEOUT);
    group.addBlockingWrite("blmove", 6, ArgumentPositions.between(1, 2));
    group.addBlockingWrite("brpoplpush", 4, ArgumentPositions.between(1, 2));
    group.addBlockingWrite("blmpop", -5, ArgumentPositions.AFTER_TIMEOUT_AND_COUNT);
    for (String name : List.of("lpush", "rpush", "lpushx", "rpushx")) {
      group.addWrite(name, -3).setValues(ArgumentPositions.from(2, 1));
    }
    return group.buildSpecs();
  }
}
