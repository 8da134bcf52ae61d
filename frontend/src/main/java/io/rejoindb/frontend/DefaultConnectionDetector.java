package io.rejoindb.frontend;

import io.rejoindb.records.request.Request;
import io.rejoindb.resp.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the default connection of Lettuce's cluster client, which leads to an arbitrary node.
 * It starts with {@code CLUSTER MYID}, and never carries a command with a key.
 *
 * <p>When a node leaves the topology, Lettuce moves the waiting commands without a key to that
 * connection, and takes the reply for the reply of that node's group.
 */
final class DefaultConnectionDetector {
  private static final Reply UNKNOWN_GROUP_ERROR =
      Reply.error(
          "ERR Lettuce's default connection names no group, and this command has no key;"
              + " repeat the call, or send the command to a primary's connection");

  private final ClientState client;
  private boolean hasRequestedNodeId;
  private boolean hasSentKey;

  DefaultConnectionDetector(ClientState client) {
    this.client = client;
  }

  void recordNodeIdRequest() {
    hasRequestedNodeId = true;
  }

  /** Records a data command for {@code slot}, and returns an error if its group is unknown. */
  @Nullable Reply checkCommand(int slot) {
    hasSentKey |= slot != Request.NO_SLOT;
    boolean isGroupUnknown =
        hasRequestedNodeId
            && !hasSentKey
            && client.session.getLibraryName().startsWith("Lettuce")
            && client.context.topology().listGroups().size() > 1;
    return isGroupUnknown ? UNKNOWN_GROUP_ERROR : null;
  }
}
