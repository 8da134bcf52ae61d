package io.rejoindb.commands.spec;

import java.util.List;

/** The commands on sets. */
final class SetSpecs {
  private SetSpecs() {}

  static List<CommandSpec> createSpecs() {
    SpecGroup group = new SpecGroup("set");
    group.addReads(2, "scard", "smembers");
    group.addReads(-2, "srandmember");
    group.addReads(3, "sismember");
    group.addReads(-3, "smismember", "sscan");
    group.addRead("sintercard", -3).setKeys(ArgumentPositions.afterCount(1));
    group.addWrites(-2, "spop");
    group.addWrites(-3, "sadd", "srem");
    group.addWrite("smove", 4).setKeys(ArgumentPositions.between(1, 2));
    for (String name : List.of("sinter", "sunion", "sdiff")) {
      group.addRead(name, -2).setKeys(ArgumentPositions.from(1, 1));
      group.addWrite(name + "store", -3).setKeys(ArgumentPositions.from(1, 1));
    }
    return group.buildSpecs();
  }
}
