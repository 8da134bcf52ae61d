package io.rejoindb.gateway.command;

import io.rejoindb.gateway.ordering.ClientRequest;
import io.rejoindb.gateway.ordering.SlotCommand;
import io.rejoindb.resp.Reply;
import java.util.function.UnaryOperator;

/** A command whose keys are all in one slot. */
final class SlotRequest extends ClientRequest {
  private final int slot;
  private final SlotCommand.Kind kind;
  private final byte[][] words;
  private final UnaryOperator<Reply> replyMapper;

  SlotRequest(int slot, SlotCommand.Kind kind, byte[][] words, UnaryOperator<Reply> replyMapper) {
    super(slot);
    this.slot = slot;
    this.kind = kind;
    this.words = words;
    this.replyMapper = replyMapper;
  }

  @Override
  public boolean isWrite() {
    return kind.isWrite();
  }

  @Override
  protected void start() {
    sendCommand(slot, kind, words, reply -> complete(replyMapper.apply(reply)));
  }
}
