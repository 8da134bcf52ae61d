package io.rejoindb.backup.live;

import io.rejoindb.admin.status.GroupAnalysis;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.MemberState;
import io.rejoindb.admin.status.MemberStatus;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.port.EntryQueryResult.Failure;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.transfer.ArchiveReply;
import io.rejoindb.transfer.ArchiveRequest;
import io.rejoindb.transfer.FrameConnection;
import io.rejoindb.transport.Purpose;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a group's committed entries from whichever member leads. One thread uses it. */
public final class LogClient implements AutoCloseable {
  private final PeerClient peers;
  private final Supplier<Map<MemberName, Address>> members;
  private @Nullable FrameConnection connection;

  public LogClient(PeerClient peers, Supplier<Map<MemberName, Address>> members) {
    this.peers = peers;
    this.members = members;
  }

  static Map<MemberName, Address> findLeader(GroupView view) {
    Map<MemberName, Address> leaders = new HashMap<>();
    for (MemberStatus member : GroupAnalysis.analyze(view).members()) {
      if (member.state() == MemberState.LEADER && member.address() != null) {
        leaders.put(member.name(), member.address());
      }
    }
    return leaders;
  }

  /**
   * Returns the reply of the last leader, or else of the first member that serves; null if none
   * does.
   */
  public @Nullable ArchiveReply fetchReply(ArchiveRequest request) {
    ArchiveReply reply = tryConnection(request);
    if (reply == null) {
      for (Map.Entry<MemberName, Address> member : members.get().entrySet()) {
        connection =
            peers
                .connect(Purpose.LOG, member.getKey(), member.getValue())
                .exceptionally(_ -> null)
                .join();
        reply = tryConnection(request);
        if (reply != null) {
          break;
        }
      }
    }
    return reply;
  }

  private @Nullable ArchiveReply tryConnection(ArchiveRequest request) {
    ArchiveReply reply;
    try {
      reply = connection == null ? null : request.fetchReply(connection);
    } catch (ImageUnavailableException _) {
      reply = null;
    }
    if (reply != null && reply.failure() != Failure.UNAVAILABLE) {
      return reply;
    }
    close();
    return null;
  }

  @Override
  public void close() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }
}
