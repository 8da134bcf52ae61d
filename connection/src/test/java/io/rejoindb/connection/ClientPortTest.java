package io.rejoindb.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoop;
import io.rejoindb.connection.backend.Backend;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.io.StallMonitor;
import io.rejoindb.connection.loop.ConnectionLoop;
import io.rejoindb.connection.loop.ConnectionLoops;
import io.rejoindb.connection.loop.ManagedConnection;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.session.Authenticator;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.connection.session.ConnectionOptions;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.connection.session.PushMessage;
import io.rejoindb.connection.session.RequestCountLimit;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.resp.Reply;
import io.rejoindb.transport.Channels;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A port with fixed loops and a back end whose requests the test answers. */
class ClientPortTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final List<EventLoop> eventLoops =
      List.of(Channels.createEventLoop("first"), Channels.createEventLoop("second"));
  private final ConnectionContext context =
      new ConnectionContext(
          new ConnectionOptions(MINUTE, MINUTE, 1_000, 4 << 20),
          Authenticator.NONE,
          ConnectionLoops.createFixed(eventLoops.getFirst(), eventLoops),
          () -> false,
          _ -> {});
  private final BlockingQueue<FakeBackend> backends = new LinkedBlockingQueue<>();
  private final ClientPort port = new ClientPort(context, _ -> {}, this::createBackend);
  private final InetSocketAddress address =
      (InetSocketAddress)
          port.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
              .syncUninterruptibly()
              .channel()
              .localAddress();

  private RespSocket client;
  private FakeBackend backend;

  @BeforeEach
  void connectClient() throws Exception {
    client = new RespSocket(new Socket(), address);
    client.call("PING");
    backend = backends.take();
  }

  @AfterEach
  void stopPort() throws IOException {
    client.close();
    assertThat(port.drain(Duration.ZERO, () -> false)).succeedsWithin(MINUTE);
    await().until(() -> context.memoryBudget().getReservedBytes() == 0);
    eventLoops.forEach(
        loop -> loop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly());
  }

  @Test
  void sendsRepliesInTheOrderOfTheCommands() throws Exception {
    client.send("WRITE 1", "PING", "WRITE 2");
    Exchange first = backend.requests.take();

    backend.answerRequest(backend.requests.take(), Reply.simpleString("second"));
    backend.answerRequest(first, Reply.simpleString("first"));

    assertThat(List.of(client.receive(), client.receive(), client.receive()))
        .containsExactly("first", "PONG", "second");
  }

  @Test
  void requestsOfAClosedConnectionCountUntilTheirMemoryIsReleased() throws Exception {
    RequestCountLimit limit = context.requestCountLimit();
    var _ = limit.updateReservation(0, RequestCountLimit.MAX_REQUEST_COUNT - 16);
    Reservation requestInFlight = backend.getSession().getMemory().requests().createReservation();
    requestInFlight.forceResize(1);
    client.send(Collections.nCopies(16, "WRITE 1").toArray(String[]::new));
    await().until(limit::isReached);

    backend.connection.execute(() -> backend.connection.fail(new IOException("reset")));
    await().until(() -> context.loops().getConnectionCount() == 0);
    // The second task follows those that the close has queued.
    for (int count = 0; count < 2; count++) {
      eventLoops.forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
    }

    assertThat(limit.isReached()).isTrue();
    requestInFlight.release();
    await().until(() -> !limit.isReached());
  }

  @Test
  void mergesTheLocalCommandsOfATransaction() throws Exception {
    client.callAll("MULTI", "WRITE 1", "PING", "WRITE 2");
    client.send("EXEC");

    backend.answerRequest(backend.requests.take(), Reply.array(Reply.integer(1), Reply.integer(2)));

    assertThat(client.receive()).isEqualTo("[1, PONG, 2]");
  }

  @Test
  void describesAStandaloneServer() throws IOException {
    assertThat(client.call("HELLO 2")).contains("mode, standalone");
    assertThat(client.call("SELECT 1")).isEqualTo("-ERR DB index is out of range");
  }

  @Test
  void assignsConnectionsToFixedLoopsInTurn() throws Exception {
    try (RespSocket other = new RespSocket(new Socket(), address)) {
      ConnectionLoop loop = backend.connection.getLoop();
      other.call("PING");
      client.callAll(Collections.nCopies(20_000, "PING").toArray(String[]::new));

      assertThat(backend.connection.getLoop())
          .isEqualTo(loop)
          .isNotEqualTo(backends.take().connection.getLoop());
    }
  }

  @Test
  void pushPassesAnUnansweredRequest() throws Exception {
    client.send("WRITE 1");
    Exchange request = backend.requests.take();

    assertThat(backend.connection.push(PushMessage.of(Reply.bulk("message"), Reply.bulk("a"))))
        .isTrue();

    assertThat(client.receive()).isEqualTo("[message, a]");
    backend.answerRequest(request, Reply.OK);
    assertThat(client.receive()).isEqualTo("OK");
  }

  @Test
  void pushHasItsOwnTypeInResp3() throws Exception {
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      BufferedReader lines =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      socket.getOutputStream().write("HELLO 3\r\nPING\r\n".getBytes(UTF_8));
      assertThat(lines.lines().anyMatch("+PONG"::equals)).isTrue();

      backends.take().connection.push(PushMessage.of(Reply.bulk("message"), Reply.NULL));

      assertThat(lines.lines().limit(4)).containsExactly(">2", "$7", "message", "_");
    }
  }

  @Test
  void pushesNeverSplitALargeReply() throws Exception {
    String value = "v".repeat(16 << 20);
    client.send("WRITE 1");
    backend.answerRequest(backend.requests.take(), Reply.bulk(value));
    CompletableFuture<Boolean> isQueued = new CompletableFuture<>();

    backend.connection.execute(
        () -> isQueued.complete(backend.connection.push(PushMessage.of(Reply.bulk("message")))));

    assertThat(isQueued.join()).isTrue();
    assertThat(client.receive().equals(value)).isTrue();
    assertThat(client.receive()).isEqualTo("[message]");
  }

  @ParameterizedTest
  @ValueSource(ints = {600_000, 900_000})
  void sendsAPushThatExceedsOnePass(int byteCount) throws Exception {
    String payload = "v".repeat(byteCount);

    assertThat(backend.connection.push(PushMessage.of(Reply.bulk(payload)))).isTrue();

    assertThat(client.receive().length()).isEqualTo(byteCount + "[]".length());
  }

  @Test
  void closesAConnectionThatLeavesItsPushesUnread() {
    PushMessage message = PushMessage.of(Reply.bulk("message"), Reply.bulk(new byte[10_000]));

    long acceptedCount =
        IntStream.range(0, 100_000).takeWhile(_ -> backend.connection.push(message)).count();

    assertThat(acceptedCount).isBetween(10L, 10_000L);
    await().until(() -> context.loops().getConnectionCount() == 0);
    assertThat(context.loops().sumMetrics().getCount(ConnectionCounter.CONNECTIONS_EVICTED))
        .isOne();
  }

  @Test
  void idleTransactionThatHoldsScarceMemoryIsRefusedInsteadOfClosed() throws Exception {
    client.call("MULTI");
    assertThat(client.call("WRITE " + "v".repeat(5 << 20))).isEqualTo("QUEUED");
    Reservation other = context.memoryBudget().openAccount(MemoryUse.REQUESTS).createReservation();
    CompletableFuture<Boolean> isAvailable = new CompletableFuture<>();
    assertThat(other.resizeOrWait(5 << 20, () -> isAvailable.complete(true))).isFalse();
    for (int count = 0; count <= StallMonitor.CHECKS_PER_TIMEOUT; count++) {
      backend.connection.execute(((ManagedConnection) backend.connection)::closeIfStalled);
    }
    assertThat(isAvailable).succeedsWithin(MINUTE);
    other.release();

    assertThat(client.call("EXEC")).startsWith("-NOTAPPLIED overload");
  }

  @Test
  void drainAnswersUnfinishedRequestsAfterItsTimeout() throws Exception {
    client.send("WRITE 1");
    await().until(() -> !backend.requests.isEmpty());

    CompletableFuture<Boolean> drained = port.drain(Duration.ZERO, () -> false);

    assertThat(client.receive()).isEqualTo("-UNKNOWNOUTCOME cancelled");
    assertThatThrownBy(client::receive).isInstanceOf(EOFException.class);
    assertThat(drained).succeedsWithin(MINUTE);
  }

  @Test
  void drainPacesTheClosesOfIdleConnections() throws Exception {
    List<RespSocket> sockets = new ArrayList<>();
    for (int count = 0; count < 640; count++) {
      sockets.add(new RespSocket(new Socket(), address));
      sockets.getLast().call("PING");
    }
    Thread.sleep(600);
    long startNanos = System.nanoTime();

    assertThat(port.drain(MINUTE, () -> false)).succeedsWithin(MINUTE);

    // 21 slices, 5 ms apart.
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(90));
    for (RespSocket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void drainTakesNoConnectionForIdleWhoseLoopWasTooBusyToReadIt() throws Exception {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    backend.connection.execute(() -> {
      release.join();
      ((ManagedConnection) backend.connection).closeIfIdleFor(ClientPort.DRAIN_IDLE_NANOS);
    });
    Thread.sleep(600);

    client.send("PING");
    release.complete(true);

    assertThat(client.receive()).isEqualTo("PONG");
  }

  private Backend createBackend(Connection connection) {
    FakeBackend created = new FakeBackend(connection);
    backends.add(created);
    return created;
  }
}
