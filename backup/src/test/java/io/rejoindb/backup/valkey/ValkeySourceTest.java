package io.rejoindb.backup.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.backup.export.ScratchDirectory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The server is a mock that attaches {@code SYNC} to a running snapshot, as Redis 7.0 does. */
class ValkeySourceTest {
  @TempDir Path directory;

  /** The running snapshot ends after this many replies to {@code INFO persistence}. */
  private int remainingPollCount = 2;

  @Test
  void joinsNoSnapshotThatBeganEarlier() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
        ScratchDirectory scratch = new ScratchDirectory(directory)) {
      Thread.ofPlatform().daemon().start(() -> serveConnections(server));
      ValkeyUrl url = ValkeyUrl.parse("valkey://127.0.0.1:" + server.getLocalPort());

      var snapshots = new ValkeySource(url, null, null, _ -> {}).fetchSnapshots(scratch);

      assertThat(snapshots.getFirst().file()).hasContent("new");
    }
  }

  private void serveConnections(ServerSocket server) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        for (String line; (line = input.readLine()) != null; ) {
          socket.getOutputStream().write(createReply(line).getBytes(UTF_8));
        }
      } catch (IOException _) {
        // The test has closed the connection or the server.
      }
    }
  }

  /** One line of each request has a reply. */
  private String createReply(String requestLine) {
    return switch (requestLine) {
      case "cluster" -> "+cluster_enabled:0\r\n";
      case "persistence" ->
          "+rdb_current_bgsave_time_sec:%d\r\n".formatted(remainingPollCount-- > 0 ? 1 : -1);
      case "REPLCONF" -> "+OK\r\n";
      case "SYNC" -> remainingPollCount >= 0 ? "$3\r\nold" : "$3\r\nnew";
      default -> "";
    };
  }
}
