package io.rejoindb.commands.spec;

import java.util.List;

/** The commands that show or test versions, read the change feed, or run other commands. */
final class RecordSpecs {
  private static final String GROUP = "record";

  private RecordSpecs() {}

  static List<CommandSpec> createSpecs() {
    SpecGroup group = new SpecGroup(GROUP);
    group.addReads(2, "rj.get", "rj.version");
    group.addReads(-2, "rj.range");
    group.addWrite("rj.load", -5).setValues(ArgumentPositions.from(4, 2));
    group
        .addRead("rj.changes", -3)
        .setDistribution(Distribution.FEED_CURSOR)
        .addFlags(CommandFlag.NO_MULTI, CommandFlag.NO_NESTING);
    group
        .addWrite("rj.txn", -2)
        .setNestingSyntax(arguments -> TransactionSyntax.parseTransaction(arguments).steps())
        .setReadOnlyVariant(CommandSpec.createBuilder("rj.txn", GROUP, -2).build());
    group
        .addWrite("rj.once", -4)
        .setNestingSyntax(arguments -> List.of(TransactionSyntax.parseOnce(arguments)))
        .addFlags(CommandFlag.NO_NESTING);
    group
        .addRead("watch", -2)
        .setKeys(ArgumentPositions.from(1, 1))
        .addFlags(CommandFlag.NO_MULTI, CommandFlag.NO_NESTING);
    return group.buildSpecs();
  }
}
