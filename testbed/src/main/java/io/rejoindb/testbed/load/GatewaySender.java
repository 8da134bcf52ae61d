package io.rejoindb.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ConfigException;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.ReplyDecoder;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespProtocolException;
import io.rejoindb.testbed.history.Outcome;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends load to a gateway like a stock library with a connection pool: one request at a time on
 * each connection, no tokens and no retries.
 */
public final class GatewaySender implements CommandSender, AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 2_000;
  private static final int BUFFER_BYTES = 16 << 10;
  private static final AccessRole ROLE = AccessRole.APPLICATION;

  private final InetSocketAddress address;
  private final @Nullable String password;
  private final Duration timeout;
  private final ConnectionPermits connectionPermits = new ConnectionPermits(MAX_CONNECTION_COUNT);
  private final Deque<Connection> idleConnections = new ConcurrentLinkedDeque<>();

  /** The history and the measurements keep buffers for each thread that reports a result. */
  private final ExecutorService callbackThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());

  /**
   * Opens the first connection.
   *
   * @param timeout limits the wait for a connection, and then that for the reply
   */
  public GatewaySender(ClusterConfig config, Address gateway, Duration timeout) throws IOException {
    if (config.findTlsFiles().isPresent()) {
      throw new ConfigException("load through a gateway needs tls.enabled = false");
    }
    address = new InetSocketAddress(gateway.host(), gateway.port());
    boolean hasPassword = Files.exists(config.getSecrets().getPasswordFile(ROLE));
    password = hasPassword ? config.getSecrets().readPassword(ROLE) : null;
    this.timeout = timeout;
    idleConnections.add(openConnection());
  }

  @Override
  public void sendCommand(byte[][] command, boolean isWrite, Callback callback) {
    Thread.startVirtualThread(() -> {
      Consumer<Callback> result = executeWithPermit(command);
      callbackThread.execute(() -> result.accept(callback));
    });
  }

  @Override
  public void close() {
    callbackThread.close();
    idleConnections.forEach(Connection::close);
  }

  private Consumer<Callback> executeWithPermit(byte[][] command) {
    if (!connectionPermits.acquirePermit(timeout)) {
      return createFailure(Outcome.NOT_APPLIED, "no connection to the gateway is free");
    }
    try {
      Connection connection = idleConnections.pollFirst();
      return executeCommand(connection == null ? openConnection() : connection, command);
    } catch (IOException e) {
      return createFailure(Outcome.NOT_APPLIED, e.toString());
    } finally {
      connectionPermits.releasePermit();
    }
  }

  private Consumer<Callback> executeCommand(Connection connection, byte[][] command) {
    Reply reply;
    try {
      reply = connection.executeCommand(command);
    } catch (IOException | RespProtocolException e) {
      connection.close();
      return createFailure(
          e instanceof IOException ? Outcome.UNKNOWN : Outcome.INVALID_REPLY, e.toString());
    }
    if (!(reply instanceof Reply.SimpleError error)) {
      idleConnections.addFirst(connection);
      return callback -> callback.onReply(reply);
    }
    // The gateway closes a connection after a failed write.
    connection.close();
    return switch (error.code()) {
      case "NOTAPPLIED" -> createFailure(Outcome.NOT_APPLIED, error.message());
      case "UNKNOWNOUTCOME" -> createFailure(Outcome.UNKNOWN, error.message());
      default -> callback -> callback.onReply(reply);
    };
  }

  private static Consumer<Callback> createFailure(Outcome outcome, String reason) {
    return callback -> callback.onFailure(outcome, reason);
  }

  private Connection openConnection() throws IOException {
    var connection = new Connection();
    try {
      int timeoutMillis = Math.clamp(timeout.toMillis(), 1, Integer.MAX_VALUE);
      connection.socket.connect(address, timeoutMillis);
      connection.socket.setSoTimeout(timeoutMillis);
      connection.socket.setTcpNoDelay(true);
      if (password != null
          && connection.executeCommand(
                  "AUTH".getBytes(UTF_8),
                  ROLE.getUserName().getBytes(UTF_8),
                  password.getBytes(UTF_8))
              instanceof Reply.SimpleError error) {
        throw new IOException(error.message());
      }
      return connection;
    } catch (IOException e) {
      connection.close();
      throw e;
    }
  }

  private static final class Connection {
    private final Socket socket = new Socket();
    private final ReplyDecoder decoder = new ReplyDecoder();
    private final ByteBuf buffer = Unpooled.buffer(BUFFER_BYTES);

    Reply executeCommand(byte[]... command) throws IOException {
      RespEncoder.writeRequest(buffer.clear(), command);
      buffer.readBytes(socket.getOutputStream(), buffer.readableBytes());
      Reply reply = null;
      while (reply == null) {
        if (buffer.clear().writeBytes(socket.getInputStream(), BUFFER_BYTES) < 0) {
          throw new EOFException("the gateway closed the connection");
        }
        reply = decoder.decode(buffer);
      }
      return reply;
    }

    void close() {
      try {
        socket.close();
      } catch (IOException _) {
        // The connection has no outstanding request.
      }
    }
  }
}
