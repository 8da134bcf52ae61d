package io.rejoindb.records.script;

import io.rejoindb.commands.namespace.Namespace;
import io.rejoindb.commands.script.Script;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.spec.ScriptSyntax;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.AccessRole;
import io.rejoindb.records.handler.Command;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.util.List;

/**
 * {@code EVAL}, and {@code RJ.EVAL}, its form for a gateway's namespace. There the number of keys
 * has the namespace's prefix, and so routes the command, and the keys do not.
 */
public final class EvalCommands {
  private final CommandHandlers handlers;
  private final CompiledScripts scripts = new CompiledScripts();

  public EvalCommands(CommandHandlers handlers) {
    this.handlers = handlers;
  }

  public void addHandlers() {
    for (String name : List.of("eval", "evalsha", "rj.eval")) {
      Command.Handler<KeyspaceReader> reader =
          (keyspace, arguments) -> execute(keyspace, arguments, true);
      handlers
          .addWrite(name, (keyspace, arguments) -> execute(keyspace, arguments, false))
          .addRead(CommandSpecs.get(name).resolveVariant(AccessRole.READ_ONLY), reader)
          .addRead(name + "_ro", reader);
    }
  }

  private Reply execute(KeyspaceReader keyspace, Arguments arguments, boolean isReadOnly) {
    ScriptSyntax.checkScriptIsResolved(arguments.commandName());
    byte[] countWord = arguments.getBytes(2);
    Namespace namespace = null;
    if (arguments.commandName().startsWith("rj.")) {
      namespace = Namespace.parsePrefix(countWord);
      countWord = ((Reply.Bulk) namespace.removePrefix(Reply.bulk(countWord))).toBytes();
    }
    List<byte[]> words = arguments.getWordsFrom(ScriptSyntax.FIRST_KEY_INDEX);
    int keyCount = ScriptSyntax.parseKeyCount(countWord, arguments);
    // It is the same whether or not the script is cached, so that a request's path is repeatable.
    keyspace.countWork(arguments.getBytes(1).length);
    Script script = scripts.getScript(arguments.getBytes(1));
    if (arguments.commandName().endsWith("_ro") && script.hasShebang() && !script.hasNoWrites()) {
      throw new CommandException(
          "ERR Can not execute a script with write flag using *_ro command.");
    }
    int slot =
        namespace != null
            ? namespace.getSlot()
            : keyCount > 0 ? HashSlots.computeSlot(words.getFirst()) : CommandSpec.NO_SLOT;
    CommandCaller caller =
        new CommandCaller(handlers, keyspace, slot, namespace, isReadOnly || script.hasNoWrites());
    // As in ElementSampler: random, but the same when the request is executed again.
    int randomSeed = System.identityHashCode(arguments.getBytes(2));
    return new ScriptRun(keyspace, caller, randomSeed)
        .execute(script, words.subList(0, keyCount), words.subList(keyCount, words.size()));
  }
}
