package io.rejoindb.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rejoindb.resp.ProgressMessages;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RequestDecoder;
import io.rejoindb.resp.RequestLimits;
import io.rejoindb.resp.RespVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ServerSocketFactory;

/** A scripted member of a cluster in which, by default, one group has all slots. */
final class FakeServer implements AutoCloseable {
  /** A scripted reply that closes the connection instead. */
  static final Reply DISCONNECT = Reply.error("DISCONNECT");

  /** A request with this key gets no reply, and so no later one on its connection does. */
  static final String SLOW_KEY = "slow";

  final List<List<String>> dataRequests = new CopyOnWriteArrayList<>();
  final List<List<String>> sessionRequests = new CopyOnWriteArrayList<>();
  private final List<String> commandNames = new CopyOnWriteArrayList<>();

  /** The connections that have sent {@code RJ.STANDBY}. */
  final Set<Socket> standbySockets = ConcurrentHashMap.newKeySet();

  /** Replies to the next data requests. When it is empty, the leader replies 1. */
  final Queue<Reply> script = new ConcurrentLinkedQueue<>();

  volatile List<FakeServer> members = List.of(this);

  /** Unless it is empty, these form a second group, which has the upper half of the slots. */
  volatile List<FakeServer> upperMembers = List.of();

  volatile FakeServer leader = this;
  volatile FakeServer standby;
  volatile int groupId;
  volatile long commitIndex = 7;
  volatile String clusterId = "cluster";

  /** The last field of a watermark, or null to omit it. */
  volatile String slotEpochs;

  /** While set, data requests and probes get no reply. */
  volatile boolean isSilent;

  /** While set, probes get a reply even if {@link #isSilent}. */
  volatile boolean answersProbes;

  /** Whether a request with {@link #SLOW_KEY} is reported as running, once. */
  volatile boolean reportsSlowRequests;

  /** While set, each new connection is closed at once. */
  volatile boolean refusesConnections;

  private final ServerSocket listener;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();

  FakeServer() throws IOException {
    this(ServerSocketFactory.getDefault());
  }

  FakeServer(ServerSocketFactory socketFactory) throws IOException {
    listener = socketFactory.createServerSocket(0, 50, InetAddress.getLoopbackAddress());
    new Thread(this::acceptConnections).start();
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  long countCommands(String name) {
    return commandNames.stream().filter(name::equals).count();
  }

  int getAcceptedCount() {
    return sockets.size();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    closeConnections();
  }

  void closeConnections() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        sockets.add(socket);
        if (refusesConnections) {
          socket.close();
          continue;
        }
        new Thread(() -> serveConnection(socket)).start();
      }
    } catch (IOException e) {
      // The listener was closed.
    }
  }

  private void serveConnection(Socket socket) {
    RequestDecoder decoder = new RequestDecoder(RequestLimits.DEFAULT);
    ByteBuf in = Unpooled.buffer();
    boolean isStalled = false;
    boolean acceptsPushes = false;
    boolean hasServed = false;
    try (socket) {
      while (in.clear().writeBytes(socket.getInputStream(), 1 << 16) > 0 && !listener.isClosed()) {
        ByteBuf out = Unpooled.buffer();
        for (byte[][] request; (request = decoder.decode(in)) != null; ) {
          List<String> words = Arrays.stream(request).map(b -> new String(b, ISO_8859_1)).toList();
          if (words.get(0).equals("RJ.STANDBY")) {
            standbySockets.add(socket);
          }
          boolean isDataRequest = List.of("RJ.ONCE", "RJ.VERSION").contains(words.get(0));
          Reply reply = answer(words);
          if (DISCONNECT.equals(reply)) {
            return;
          }
          if (acceptsPushes && isDataRequest && !hasServed && equals(leader)) {
            hasServed = true;
            writePush(Reply.array(ProgressMessages.SERVING), out);
          }
          if (!isStalled && reportsSlowRequests && words.contains(SLOW_KEY)) {
            writePush(Reply.array(ProgressMessages.RUNNING), out);
          }
          isStalled |= reply == null;
          acceptsPushes |= words.contains("watermark-push");
          if (!isStalled) {
            if (acceptsPushes && isDataRequest && !(reply instanceof Reply.SimpleError)) {
              writePush(describeWatermark(), out);
            }
            reply.encode(out, RespVersion.RESP2);
          }
        }
        out.readBytes(socket.getOutputStream(), out.readableBytes());
      }
    } catch (IOException e) {
      // The client or the test closed the socket.
    }
  }

  private static void writePush(Reply array, ByteBuf out) {
    int typeIndex = out.writerIndex();
    array.encode(out, RespVersion.RESP2);
    out.setByte(typeIndex, '>');
  }

  private Reply answer(List<String> request) {
    commandNames.add(request.get(0));
    return switch (request.get(0)) {
      case "RJ.SESSION" -> {
        sessionRequests.add(request);
        yield request.get(1).equals(clusterId) ? Reply.OK : Reply.error("WRONGCLUSTER another id");
      }
      case "RJ.WATERMARK" -> describeWatermark();
      case "RJ.STANDBY" ->
          standby == null ? Reply.error("ERR unknown command") : Reply.bulk(standby.getAddress());
      case "CLIENT", "RJ.FORGET" -> Reply.OK;
      case "RJ.ELAPSED", "RJ.DEADLINE" -> Reply.error("ERR unknown command");
      case "CLUSTER" -> describeSlots();
      case "DBSIZE" ->
          isSilent && !answersProbes ? null : equals(leader) ? Reply.integer(0) : createRedirect();
      default -> {
        dataRequests.add(request);
        Reply scripted = script.poll();
        if (scripted != null) {
          yield scripted;
        }
        yield isSilent || request.contains(SLOW_KEY)
            ? null
            : equals(leader) ? Reply.integer(1) : createRedirect();
      }
    };
  }

  private Reply describeWatermark() {
    List<Reply> fields =
        new ArrayList<>(
            List.of(
                Reply.bulk(clusterId),
                Reply.integer(groupId),
                Reply.bulk("history"),
                Reply.integer(1),
                Reply.integer(commitIndex)));
    if (slotEpochs != null) {
      fields.add(Reply.bulk(slotEpochs));
    }
    return Reply.array(fields);
  }

  private Reply createRedirect() {
    return Reply.error("MOVED 0 " + leader.getAddress());
  }

  private Reply describeSlots() {
    return upperMembers.isEmpty()
        ? Reply.array(describeRange(0, 16383, members))
        : Reply.array(describeRange(0, 8191, members), describeRange(8192, 16383, upperMembers));
  }

  private static Reply describeRange(int firstSlot, int lastSlot, List<FakeServer> owners) {
    List<Reply> entry = new ArrayList<>(List.of(Reply.integer(firstSlot), Reply.integer(lastSlot)));
    for (FakeServer member : owners) {
      entry.add(
          Reply.array(
              Reply.bulk("127.0.0.1"),
              Reply.integer(member.listener.getLocalPort()),
              Reply.bulk(
                  HexFormat.of()
                      .formatHex(("orders-" + member.groupId + "-0\0\0").getBytes(ISO_8859_1)))));
    }
    return Reply.array(entry);
  }
}
