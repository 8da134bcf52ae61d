package io.rejoindb.commands.spec;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.NamespaceSyntax;
import java.util.List;

/** The commands that publish. Those that subscribe are local commands. */
final class ChannelSpecs {
  private ChannelSpecs() {}

  static List<CommandSpec> createSpecs() {
    SpecGroup group = new SpecGroup("pubsub");
    group
        .addWrite("publish", 3)
        .setKeyLocator(ChannelSpecs::locateKeys)
        .addFlags(CommandFlag.PUBLISHES);
    group.addWrite("spublish", 3).addFlags(CommandFlag.PUBLISHES);
    return group.buildSpecs();
  }

  /**
   * Any group can log a message, so it fits into a transaction or a script of any slot. A
   * namespace's channel counts as a key, because its subscribers read only the owner of its slot.
   */
  private static ArgumentPositions locateKeys(Arguments arguments) {
    return NamespaceSyntax.isStoredChannel(arguments.getBytes(1))
        ? ArgumentPositions.at(1)
        : ArgumentPositions.NONE;
  }
}
