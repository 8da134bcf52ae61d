package io.rejoindb.benchmarks.peer;

import io.rejoindb.benchmarks.jraft.Frame;
import io.rejoindb.benchmarks.jraft.FrameSocket;
import io.rejoindb.benchmarks.peer.RetryingSender.Call;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.history.Outcome;
import java.io.IOException;
import java.net.Socket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A connection that moves to the next member when it closes or is refused, until it finds the
 * leader. Attempts have no timeout, so it suits throughput runs and kills, but not pauses.
 */
final class JraftConnection {
  private final List<Address> addresses;
  private final Map<Integer, Call> callsById = new HashMap<>();
  private @Nullable FrameSocket socket;
  private int nextMemberIndex;
  private int nextId;

  JraftConnection(List<Address> addresses) {
    this.addresses = addresses;
  }

  void sendAttempt(Call call) {
    try {
      sendFrame(call);
    } catch (IOException e) {
      call.failAttempt(Outcome.NOT_APPLIED, String.valueOf(e.getMessage()));
    }
  }

  private synchronized void sendFrame(Call call) throws IOException {
    FrameSocket target = socket != null ? socket : connectToNextMember();
    int id = nextId++;
    callsById.put(id, call);
    target.sendFrame(
        call.isWrite()
            ? new Frame(id, Frame.Type.PUT, call.getKey(), call.getValue())
            : Frame.create(id, Frame.Type.GET).withKey(call.getKey()));
  }

  private FrameSocket connectToNextMember() throws IOException {
    Address address = addresses.get(nextMemberIndex);
    nextMemberIndex = (nextMemberIndex + 1) % addresses.size();
    var connected = new FrameSocket(new Socket(address.host(), address.port()));
    socket = connected;
    connected.start(reply -> handleReply(connected, reply), this::handleClose);
    return connected;
  }

  private void handleReply(FrameSocket source, Frame reply) {
    Call call = takeCall(reply.id());
    if (call == null) {
      throw new IllegalStateException("no request has the reply's id=" + reply.id());
    }
    switch (reply.type()) {
      case OK -> call.completeAttempt(call.isWrite() ? Reply.OK : Reply.bulk(reply.value()));
      case NOT_FOUND -> call.completeAttempt(Reply.NULL);
      case NOT_APPLIED -> {
        source.close();
        call.failAttempt(Outcome.NOT_APPLIED, "not the leader");
      }
      default -> call.failAttempt(Outcome.UNKNOWN, "unknown outcome");
    }
  }

  private void handleClose() {
    List<Call> unansweredCalls;
    synchronized (this) {
      unansweredCalls = List.copyOf(callsById.values());
      callsById.clear();
      socket = null;
    }
    unansweredCalls.forEach(call -> call.failAttempt(Outcome.UNKNOWN, "connection closed"));
  }

  private synchronized @Nullable Call takeCall(int id) {
    return callsById.remove(id);
  }
}
