package io.rejoindb.commands.spec;

import static io.rejoindb.commands.spec.CommandFlag.NO_MULTI;
import static io.rejoindb.commands.spec.CommandFlag.NO_NESTING;
import static io.rejoindb.commands.spec.CommandFlag.ROUTER_ONLY;
import static io.rejoindb.commands.spec.CommandFlag.SPANS_GROUP;

import java.util.List;

/** The commands on secondary indexes, and those of which a router makes them. */
final class IndexSpecs {
  private IndexSpecs() {}

  static List<CommandSpec> createSpecs() {
    SpecGroup group = new SpecGroup("search");
    for (CommandSpec.Builder command :
        List.of(
            group.addWrite("ft.create", -2),
            group.addWrite("ft.dropindex", -2),
            group.addRead("ft.search", -3),
            group.addRead("ft.info", 2),
            group.addRead("ft._list", 1))) {
      command
          .setKeys(ArgumentPositions.NONE)
          .setDistribution(Distribution.INDEXES)
          .addFlags(NO_MULTI, NO_NESTING);
    }
    for (CommandSpec.Builder step :
        List.of(
            group.addRead("rj.catalog", 3),
            group.addRead("rj.indexinfo", -4),
            group.addRead("rj.search", -5))) {
      step.addFlags(ROUTER_ONLY, NO_MULTI, NO_NESTING, SPANS_GROUP);
    }
    group.addRead("rj.lookup", -4).addFlags(ROUTER_ONLY, NO_MULTI, NO_NESTING);
    group.addRead("rj.match", -6).addFlags(ROUTER_ONLY, NO_MULTI, NO_NESTING);
    group.addWrite("rj.setcatalog", -4).addFlags(ROUTER_ONLY, NO_MULTI);
    return group.buildSpecs();
  }
}
