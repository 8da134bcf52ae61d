package io.rejoindb.commands.spec;

import static io.rejoindb.commands.spec.ArgumentPositions.NONE;
import static io.rejoindb.commands.spec.ArgumentPositions.at;
import static io.rejoindb.commands.spec.ArgumentPositions.between;

import java.util.List;
import java.util.stream.Stream;

/** The commands on keys of any type, and on all keys of a group. */
final class KeySpecs {
  private KeySpecs() {}

  static List<CommandSpec> createSpecs() {
    SpecGroup group = new SpecGroup("generic");
    group.addReads(2, "type", "ttl", "pttl", "expiretime", "pexpiretime", "dump");
    group.addRead("memory", -3).setKeys(at(2));
    group.addWrites(2, "persist");
    group.addWrites(-4, "restore");
    group.addWrites(-3, "expire", "pexpire", "expireat", "pexpireat");
    group.addWrite("rename", 3).setKeys(between(1, 2));
    group.addWrite("renamenx", 3).setKeys(between(1, 2));
    group.addWrite("copy", -3).setKeys(between(1, 2));
    Stream.of(
            group.addRead("exists", -2),
            group.addRead("touch", -2),
            group.addWrite("del", -2),
            group.addWrite("unlink", -2))
        .forEach(builder ->
            builder.setKeys(ArgumentPositions.from(1, 1)).setDistribution(Distribution.SPLIT_SUM));
    addListing(group, "scan", -2, Distribution.GROUP_CURSOR);
    addListing(group, "keys", 2, Distribution.ALL_GROUPS_ARRAY);
    addListing(group, "randomkey", 1, Distribution.ANY_GROUP);
    addListing(group, "dbsize", 1, Distribution.ALL_GROUPS_SUM).addFlags(CommandFlag.COUNTS_KEYS);
    for (String name : List.of("flushall", "flushdb")) {
      group
          .addWrite(name, -1)
          .setKeys(NONE)
          .setDistribution(Distribution.ALL_GROUPS_OK)
          .addFlags(CommandFlag.DELETES_ALL_KEYS);
    }
    return group.buildSpecs();
  }

  private static CommandSpec.Builder addListing(
      SpecGroup group, String name, int arity, Distribution distribution) {
    return group
        .addRead(name, arity)
        .setKeys(NONE)
        .setDistribution(distribution)
        .addFlags(CommandFlag.LISTS_KEYS);
  }
}
