package io.rejoindb.frontend.library;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.Topology;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the commands without a key that Lettuce may have rerouted from a node that has left its
 * topology. It would take their replies for those of that node's group.
 *
 * <p>It moves them to its default connection, which leads to an arbitrary node, starts with {@code
 * CLUSTER MYID}, and never carries a key. But the {@code KEYS} of version 6 goes to the owner of
 * its pattern's slot, where it looks like any other.
 */
public final class LettuceReroutes {
  private static final Reply UNKNOWN_GROUP_ERROR =
      Reply.error(
          "ERR Lettuce's default connection names no group, and this command has no key;"
              + " repeat the call, or send the command to a primary's connection");

  private static final Reply REROUTED_KEYS_ERROR =
      Reply.error(
          "ERR Lettuce may have rerouted this KEYS from another group's lost leader;"
              + " use SCAN, or repeat the call in a minute");

  private final Topology topology;
  private boolean hasRequestedNodeId;
  private boolean hasSentKey;

  public LettuceReroutes(Topology topology) {
    this.topology = topology;
  }

  public void recordNodeIdRequest() {
    hasRequestedNodeId = true;
  }

  /** Records a data command for {@code slot}, and returns an error if its group is unknown. */
  public @Nullable Reply checkCommand(ClientProfile profile, CommandSpec command, int slot) {
    hasSentKey |= slot != Request.NO_SLOT;
    if (profile != ClientProfile.LETTUCE || slot != Request.NO_SLOT) {
      return null;
    }
    if (hasRequestedNodeId && !hasSentKey && topology.listGroups().size() > 1) {
      return UNKNOWN_GROUP_ERROR;
    }
    return command.getName().equals("keys") && isOtherGroupRerouting() ? REROUTED_KEYS_ERROR : null;
  }

  private boolean isOtherGroupRerouting() {
    return topology.getViews().stream()
        .anyMatch(view ->
            view.lostLeaders().isRerouting() && !view.group().equals(topology.getOwnGroup()));
  }
}
