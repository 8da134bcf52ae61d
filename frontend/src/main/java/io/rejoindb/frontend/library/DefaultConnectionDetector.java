package io.rejoindb.frontend.library;

import io.rejoindb.records.request.Request;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.Topology;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the default connection of Lettuce's cluster client, which leads to an arbitrary node.
 * It starts with {@code CLUSTER MYID}, and never carries a command with a key.
 *
 * <p>When a node leaves the topology, Lettuce moves the waiting commands without a key to that
 * connection, and takes the reply for the reply of that node's group.
 */
public final class DefaultConnectionDetector {
  private static final Reply UNKNOWN_GROUP_ERROR =
      Reply.error(
          "ERR Lettuce's default connection names no group, and this command has no key;"
              + " repeat the call, or send the command to a primary's connection");

  private final Topology topology;
  private boolean hasRequestedNodeId;
  private boolean hasSentKey;

  public DefaultConnectionDetector(Topology topology) {
    this.topology = topology;
  }

  public void recordNodeIdRequest() {
    hasRequestedNodeId = true;
  }

  /** Records a data command for {@code slot}, and returns an error if its group is unknown. */
  public @Nullable Reply checkCommand(ClientProfile profile, int slot) {
    hasSentKey |= slot != Request.NO_SLOT;
    boolean isGroupUnknown =
        hasRequestedNodeId
            && !hasSentKey
            && profile == ClientProfile.LETTUCE
            && topology.listGroups().size() > 1;
    return isGroupUnknown ? UNKNOWN_GROUP_ERROR : null;
  }
}
