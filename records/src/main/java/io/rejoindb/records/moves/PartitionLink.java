package io.rejoindb.records.moves;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.partition.PartitionPort;
import io.rejoindb.records.partition.PartitionReply;
import io.rejoindb.records.partition.PartitionRequest;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Carries the requests of partitioned indexes over the links of moves, or to {@code ownLeader}. */
record PartitionLink(MoveContext context, BiConsumer<MoveRequest, Consumer<MoveReply>> ownLeader)
    implements PartitionPort {

  @Override
  public GroupId findOwner(int slot) {
    return context.writer.getKeyspace().getOwnership().ownsSlot(slot)
        ? context.group
        : context.port.findSlotOwner(slot);
  }

  @Override
  public void sendRequest(
      GroupId group, PartitionRequest request, Consumer<PartitionReply> callback) {
    Consumer<MoveReply> onReply =
        reply ->
            callback.accept(
                reply instanceof MoveReply.Partition partition
                    ? partition.reply()
                    : new PartitionReply.Unavailable());
    MoveRequest message = new MoveRequest.Partition(request);
    if (group.equals(context.group)) {
      ownLeader.accept(message, reply -> context.writer.execute(() -> onReply.accept(reply)));
    } else {
      context.sendRequest(group, message, onReply);
    }
  }
}
