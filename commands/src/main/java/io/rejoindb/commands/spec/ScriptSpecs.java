package io.rejoindb.commands.spec;

import io.rejoindb.commands.syntax.Arguments;
import java.util.List;
import java.util.function.UnaryOperator;

/** The commands that run Lua scripts. {@code SCRIPT} is a local command. */
final class ScriptSpecs {
  private static final String GROUP = "scripting";

  private ScriptSpecs() {}

  static List<CommandSpec> createSpecs() {
    SpecGroup group = new SpecGroup(GROUP);
    addScriptCommands(group, "eval", builder -> builder.setKeyLocator(ScriptSpecs::locateKeys));
    addScriptCommands(group, "evalsha", builder -> builder.setKeyLocator(ScriptSpecs::locateKeys));
    addScriptCommands(group, "rj.eval", builder -> builder.setKeys(ArgumentPositions.at(2)));
    return group.buildSpecs();
  }

  private static void addScriptCommands(
      SpecGroup group, String name, UnaryOperator<CommandSpec.Builder> keySetter) {
    UnaryOperator<CommandSpec.Builder> completer =
        builder -> keySetter.apply(builder).addFlags(CommandFlag.RUNS_SCRIPT);
    completer
        .apply(group.addWrite(name, -3))
        .setReadOnlyVariant(completer.apply(CommandSpec.createBuilder(name, GROUP, -3)).build());
    var _ = completer.apply(group.addRead(name + "_ro", -3));
  }

  private static ArgumentPositions locateKeys(Arguments arguments) {
    int keyCount = ScriptSyntax.parseKeyCount(arguments.getBytes(2), arguments);
    return keyCount == 0
        ? ArgumentPositions.NONE
        : ArgumentPositions.between(
            ScriptSyntax.FIRST_KEY_INDEX, ScriptSyntax.FIRST_KEY_INDEX + keyCount - 1);
  }
}
