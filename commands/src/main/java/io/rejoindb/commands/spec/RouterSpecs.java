package io.rejoindb.commands.spec;

import static io.rejoindb.commands.spec.CommandFlag.DELETES_ALL_KEYS;
import static io.rejoindb.commands.spec.CommandFlag.NO_MULTI;
import static io.rejoindb.commands.spec.CommandFlag.NO_NESTING;
import static io.rejoindb.commands.spec.CommandFlag.ROUTER_ONLY;
import static io.rejoindb.commands.spec.CommandFlag.SPANS_GROUP;

import java.util.List;

/** The commands with which a router serves its clients. See docs/router-protocol.md. */
final class RouterSpecs {
  private RouterSpecs() {}

  static List<CommandSpec> createSpecs() {
    SpecGroup group = new SpecGroup("record");
    for (CommandSpec.Builder batch :
        List.of(group.addWrite("rj.batch", -5), group.addRead("rj.batch_ro", -5))) {
      batch.setNestingSyntax(RouterSyntax::parseBatch).addFlags(ROUTER_ONLY, NO_MULTI);
    }
    for (CommandSpec.Builder exec :
        List.of(group.addWrite("rj.exec", -2), group.addRead("rj.exec_ro", -2))) {
      exec.setNestingSyntax(arguments -> RouterSyntax.parseExec(arguments).steps())
          .addFlags(ROUTER_ONLY, NO_MULTI);
    }
    group
        .addRead("rj.watch", -2)
        .setKeys(ArgumentPositions.from(1, 1))
        .addFlags(ROUTER_ONLY, NO_MULTI);
    group.addWrite("rj.forget", -3).addFlags(ROUTER_ONLY, NO_MULTI, NO_NESTING);
    group.addRead("rj.wait", -3).addFlags(ROUTER_ONLY, NO_MULTI, NO_NESTING);
    group.addRead("rj.scan", -3).addFlags(ROUTER_ONLY, NO_MULTI, NO_NESTING);
    group.addRead("rj.owned", -3).addFlags(ROUTER_ONLY, NO_MULTI, NO_NESTING, SPANS_GROUP);
    group
        .addWrite("rj.flush", -4)
        .addFlags(ROUTER_ONLY, NO_MULTI, NO_NESTING, SPANS_GROUP, DELETES_ALL_KEYS);
    return group.buildSpecs();
  }
}
