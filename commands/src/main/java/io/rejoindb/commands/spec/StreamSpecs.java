package io.rejoindb.commands.spec;

import io.rejoindb.commands.syntax.Arguments;
import java.util.List;

/** The commands on streams. */
final class StreamSpecs {
  private StreamSpecs() {}

  static List<CommandSpec> createSpecs() {
    SpecGroup group = new SpecGroup("stream");
    group.addReads(2, "xlen");
    group.addReads(-3, "xpending");
    group.addReads(-4, "xrange", "xrevrange");
    group.addRead("xinfo", -3).setKeys(ArgumentPositions.at(2));
    group
        .addRead("xread", -4)
        .setKeyLocator(StreamSpecs::locateKeys)
        .addFlags(CommandFlag.BLOCKING);
    group.addWrites(-3, "xdel", "xsetid");
    group.addWrites(-4, "xack", "xtrim");
    group.addWrites(-5, "xadd");
    group.addWrites(-6, "xautoclaim", "xclaim");
    group.addWrite("xgroup", -4).setKeys(ArgumentPositions.at(2));
    group
        .addWrite("xreadgroup", -7)
        .setKeyLocator(StreamSpecs::locateKeys)
        .addFlags(CommandFlag.BLOCKING);
    return group.buildSpecs();
  }

  private static ArgumentPositions locateKeys(Arguments arguments) {
    StreamReadSyntax read = StreamReadSyntax.parse(arguments);
    return ArgumentPositions.between(read.firstKeyIndex(), read.getIdIndex(0) - 1);
  }
}
