package io.rejoindb.gateway.command;

import static io.rejoindb.gateway.ordering.ReplicaCommands.encodeWord;
import static java.util.Objects.requireNonNull;

import io.rejoindb.client.SlotKeys;
import io.rejoindb.commands.namespace.KeyedCommand;
import io.rejoindb.commands.spec.ScriptSyntax;
import io.rejoindb.gateway.ordering.ClientRequest;
import io.rejoindb.gateway.ordering.Failures;
import io.rejoindb.gateway.ordering.ReplicaCommands;
import io.rejoindb.gateway.ordering.SlotCommand;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;

/** The commands between {@code MULTI} and {@code EXEC}, as one command on their slot. */
final class ExecRequest extends ClientRequest {
  private static final byte[] EXEC = encodeWord("RJ.EXEC");
  private static final byte[] READ_EXEC = encodeWord("RJ.EXEC_RO");

  private static final byte[] SOURCE = encodeWord("SOURCE");

  private final int slot;
  private final List<KeyedCommand> commands;
  private final WatchedKeys watchedKeys;
  private final boolean isWrite;

  ExecRequest(int slot, List<KeyedCommand> commands, WatchedKeys watchedKeys) {
    super(slot);
    this.slot = slot;
    this.commands = commands;
    this.watchedKeys = watchedKeys;
    isWrite = commands.stream().anyMatch(command -> command.spec().isWrite());
  }

  @Override
  public boolean isWrite() {
    return isWrite;
  }

  @Override
  protected boolean isAwaitingEarlierReply() {
    return watchedKeys.isPending();
  }

  @Override
  protected void start() {
    Reply refusal = watchedKeys.findExecRefusal(isWrite);
    if (refusal != null) {
      if (Failures.isFailure(refusal)) {
        refuseWrite(slot, refusal, this::complete);
      } else {
        complete(refusal);
      }
      return;
    }
    byte[][] words = encodeRequest(/* sharesSources= */ false);
    sendCommand(
        slot,
        SlotCommand.Kind.selectBatchable(isWrite),
        // Release 0.3.0 does not know shared sources.
        ReplicaCommands.isTooLarge(words) ? encodeRequest(/* sharesSources= */ true) : words,
        reply ->
            complete(
                KeyedCommand.mapReplies(
                    commands.stream().map(KeyedCommand::replyMapper).toList(), reply)));
  }

  private byte[][] encodeRequest(boolean sharesSources) {
    List<byte[]> words =
        new ArrayList<>(List.of(isWrite ? EXEC : READ_EXEC, SlotKeys.getKey(slot)));
    List<byte[]> steps = new ArrayList<>();
    IdentityHashMap<byte[], byte[]> indexesBySource = new IdentityHashMap<>(0);
    for (KeyedCommand command : commands) {
      byte[][] step = command.words();
      if (sharesSources && ScriptSyntax.hasSource(command.spec())) {
        if (!indexesBySource.containsKey(step[1])) {
          indexesBySource.put(step[1], encodeWord(Integer.toString(indexesBySource.size())));
          Collections.addAll(words, SOURCE, step[1]);
        }
        step = step.clone();
        step[1] = requireNonNull(indexesBySource.get(step[1]));
      }
      ReplicaCommands.addStep(steps, step);
    }
    watchedKeys.addConditions(words);
    words.addAll(steps);
    return words.toArray(byte[][]::new);
  }
}
