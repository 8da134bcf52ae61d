package io.rejoindb.frontend.library;

import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.connection.library.ClientProfile;
import io.rejoindb.frontend.cluster.Redirections;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.Reply;

/**
 * After {@code MOVED} to an address that its reloaded slot map lacks, node-redis sends a command
 * without a key to a random group, and takes the reply for this group's. After {@code ASK}, it uses
 * that address or fails the call.
 */
public final class NodeRedisRedirects {
  private NodeRedisRedirects() {}

  /** {@code SCAN} keeps {@code MOVED}: without a reload, it would return to this member forever. */
  public static Reply adaptRedirection(ClientProfile profile, Request request, Reply redirection) {
    boolean needsAsk =
        request.getSlot() == Request.NO_SLOT
            && profile == ClientProfile.NODE_REDIS
            && request.listCommands().stream()
                .noneMatch(words -> CommandSpecs.SCAN.equals(CommandSpecs.find(words[0])));
    return needsAsk ? Redirections.convertToAsk((Reply.SimpleError) redirection) : redirection;
  }
}
