package io.rejoindb.records.routing;

import io.rejoindb.commands.spec.CommandFlag;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.config.AccessRole;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.records.request.ClientWatermark;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.RespVersion;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request that a former leader passes to its successor.
 *
 * @param generation the forwarder's, which must be a voter
 * @param term the only term in which the request may be executed
 * @param streamId stands for the client's connection
 * @param commands from {@link Request#listCommands}
 */
public record ForwardedRequest(
    GenerationId generation,
    Term term,
    int streamId,
    ClientAttributes client,
    RespVersion version,
    int slot,
    List<byte[][]> commands) {
  /** The most heap that a forwarded request, or its reply, may take. Others are redirected. */
  public static final int MAX_SIZE_BYTES = 32 << 10;

  /** What the client has set on its connection. */
  public record ClientAttributes(
      AccessRole role, @Nullable ClientWatermark watermark, boolean hasIndependentWrites) {}

  /** Returns the request, or null if this build would not accept it from that client. */
  @Nullable Request createRequest() {
    if (commands.size() == 1) {
      return createRequest(commands.getFirst());
    }
    List<Request> queued = new ArrayList<>();
    for (byte[][] arguments : commands.subList(1, commands.size() - 1)) {
      Request request = createRequest(arguments);
      if (request == null) {
        return null;
      }
      queued.add(request);
    }
    return Request.exec(queued, null);
  }

  /** A transaction has no slot if one of its commands has no key, but its other commands do. */
  private int computeSlot(CommandSpec command, byte[][] arguments) {
    byte[] key = command.findFirstKey(arguments);
    return slot != Request.NO_SLOT || key == null ? slot : HashSlots.computeSlot(key);
  }

  private @Nullable Request createRequest(byte[][] arguments) {
    CommandSpec command = CommandSpecs.find(arguments[0]);
    return command != null
            && !command.hasFlag(CommandFlag.NO_MULTI)
            && command.validate(arguments) == null
            && client.role.includes(command.getRequiredRole())
        ? Request.of(command, arguments, computeSlot(command, arguments))
        : null;
  }
}
