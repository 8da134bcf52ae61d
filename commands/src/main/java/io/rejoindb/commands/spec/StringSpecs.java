package io.rejoindb.commands.spec;

import static io.rejoindb.commands.spec.ArgumentPositions.afterCount;
import static io.rejoindb.commands.spec.ArgumentPositions.at;
import static io.rejoindb.commands.spec.ArgumentPositions.between;

import java.util.List;

/** The commands on strings. */
final class StringSpecs {
  private StringSpecs() {}

  static List<CommandSpec> createSpecs() {
    SpecGroup group = new SpecGroup("string");
    group.addReads(2, "get", "strlen");
    group.addReads(3, "getbit");
    group.addReads(4, "getrange", "substr");
    group
        .addRead("mget", -2)
        .setKeys(ArgumentPositions.from(1, 1))
        .setDistribution(Distribution.SPLIT_ARRAY);
    group.addRead("lcs", -3).setKeys(between(1, 2));
    group.addWrites(2, "getdel", "incr", "decr");
    group.addWrites(-2, "getex");
    group.addWrites(3, "append", "delifeq", "incrby", "decrby", "incrbyfloat");
    group.addWrites(4, "setrange", "setbit");
    group.addWrite("set", -3).setValues(at(2));
    group.addWrite("setnx", 3).setValues(at(2));
    group.addWrite("getset", 3).setValues(at(2));
    group.addWrite("setex", 4).setValues(at(3));
    group.addWrite("psetex", 4).setValues(at(3));
    group
        .addWrite("mset", -3)
        .setKeys(ArgumentPositions.from(1, 2))
        .setValues(ArgumentPositions.from(2, 2))
        .setDistribution(Distribution.SPLIT_OK);
    group
        .addWrite("msetnx", -3)
        .setKeys(ArgumentPositions.from(1, 2))
        .setValues(ArgumentPositions.from(2, 2));
    group.addWrite("msetex", -4).setKeys(afterCount(2)).setValues(ArgumentPositions.from(3, 2));
    return group.buildSpecs();
  }
}
