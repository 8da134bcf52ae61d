package io.rejoindb.gateway.command;

import static io.rejoindb.gateway.ordering.ReplicaCommands.encodeWord;

import io.rejoindb.client.SlotKeys;
import io.rejoindb.commands.namespace.KeyedCommand;
import io.rejoindb.gateway.ordering.ClientRequest;
import io.rejoindb.gateway.ordering.Failures;
import io.rejoindb.gateway.ordering.ReplicaCommands;
import io.rejoindb.gateway.ordering.SlotCommand;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;

/** The commands between {@code MULTI} and {@code EXEC}, as one command on their slot. */
final class ExecRequest extends ClientRequest {
  private static final byte[] EXEC = encodeWord("RJ.EXEC");
  private static final byte[] READ_EXEC = encodeWord("RJ.EXEC_RO");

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
    List<byte[]> words = new ArrayList<>();
    words.add(isWrite ? EXEC : READ_EXEC);
    words.add(SlotKeys.getKey(slot));
    watchedKeys.addConditions(words);
    commands.forEach(command -> ReplicaCommands.addStep(words, command.words()));
    sendCommand(
        slot,
        SlotCommand.Kind.selectBatchable(isWrite),
        words.toArray(byte[][]::new),
        reply ->
            complete(
                KeyedCommand.mapReplies(
                    commands.stream().map(KeyedCommand::replyMapper).toList(), reply)));
  }
}
