package io.rejoindb.commands.spec;

import java.util.List;

/** The commands that publish. Those that subscribe are local commands. */
final class ChannelSpecs {
  private ChannelSpecs() {}

  static List<CommandSpec> createSpecs() {
    SpecGroup group = new SpecGroup("pubsub");
    // Any group can log its message, so it fits into a transaction or a script of any slot.
    group
        .addWrite("publish", 3)
        .setKeyLocator(_ -> ArgumentPositions.NONE)
        .addFlags(CommandFlag.PUBLISHES);
    group.addWrite("spublish", 3).addFlags(CommandFlag.PUBLISHES);
    return group.buildSpecs();
  }
}
