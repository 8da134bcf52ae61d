package io.rejoindb.frontend;

import io.rejoindb.connection.RespSocket;
import io.rejoindb.connection.session.ConnectionOptions;
import io.rejoindb.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** The base of tests that talk to one frontend. */
abstract class FrontendTestBase {
  @TempDir Path directory;
  FrontendFixture server;
  RespSocket client;

  void startServer(FrontendOptions options, boolean isAuthenticationRequired) throws IOException {
    server =
        new FrontendFixture(
            directory, options, isAuthenticationRequired, TransportSecurity.PLAINTEXT);
    client = server.connect();
  }

  void startFollower() throws IOException {
    startServer(FrontendFixture.LONG_TIMEOUTS, false);
  }

  void startLeader() throws IOException {
    startFollower();
    server.replica.startServing();
  }

  void startLeaderWithBudget(long budgetBytes) throws IOException {
    Duration minute = Duration.ofMinutes(1);
    startServer(
        new FrontendOptions(minute, new ConnectionOptions(minute, minute, 1_000, budgetBytes), 1),
        false);
    server.replica.startServing();
  }

  static long getReservedBytes(RespSocket socket) throws IOException {
    return Long.parseLong(
        socket.call("INFO memory").replaceAll("(?s).*mem_clients_normal:(\\d+).*", "$1"));
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }
}
