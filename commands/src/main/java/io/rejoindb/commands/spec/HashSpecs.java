package io.rejoindb.commands.spec;

import java.util.List;

/** The commands on hashes. */
final class HashSpecs {
  private HashSpecs() {}

  static List<CommandSpec> createSpecs() {
    SpecGroup group = new SpecGroup("hash");
    group.addReads(2, "hlen", "hgetall", "hkeys", "hvals");
    group.addReads(-2, "hrandfield");
    group.addReads(3, "hget", "hexists", "hstrlen");
    group.addReads(-3, "hmget", "hscan");
    group.addWrites(-3, "hdel");
    group.addWrites(4, "hincrby", "hincrbyfloat");
    group.addWrites(-5, "hgetdel");
    group.addWrite("hset", -4).setValues(ArgumentPositions.from(3, 2));
    group.addWrite("hmset", -4).setValues(ArgumentPositions.from(3, 2));
    group.addWrite("hsetnx", 4).setValues(ArgumentPositions.at(3));
    return group.buildSpecs();
  }
}
