package io.rejoindb.server.frontend;

import io.rejoindb.server.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Path;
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

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }
}
