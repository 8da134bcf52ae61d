package io.rejoindb.records.partition;

import io.rejoindb.consensus.model.GroupId;
import java.util.function.Consumer;

/**
 * How a {@link PartitionSession} reaches the leaders, its own too. Confined to the writer's loop.
 */
public interface PartitionPort {
  /** Returns the presumed owner of {@code slot}. */
  GroupId findOwner(int slot);

  /** {@code callback} runs once, in a later task of the writer's loop, unless the session ends. */
  void sendRequest(GroupId group, PartitionRequest request, Consumer<PartitionReply> callback);
}
