package io.rejoindb.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.rejoindb.resp.Reply;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the silence timeout on a fake clock. */
@Timeout(60)
class GroupConnectionsTest {
  private static final Callback<Reply> IGNORING_CALLBACK =
      new Callback<>() {
        @Override
        public void onSuccess(Reply result) {}

        @Override
        public void onFailure(RejoinException failure) {}
      };

  @ParameterizedTest
  @CsvSource({"10, 6, true", "1000000, 6, false", "1000000, 30, true"})
  void silenceTimeoutAllowsForASlowUpload(int valueBytes, int silenceSeconds, boolean isClosed)
      throws Exception {
    try (FakeServer server = new FakeServer();
        IoResources resources = new IoResources(1, eventLoop -> {})) {
      server.isSilent = true;
      EventLoop loop = resources.createHost(0).getEventLoop();
      GroupConnections connections = createConnections(resources);
      Command<Reply> write = Command.write(Arguments.encodeAll("SET", "k", "x".repeat(valueBytes)));
      Call<Reply> call =
          new Call<>(write.withoutToken(), IGNORING_CALLBACK, Duration.ofMinutes(5).toNanos());
      ServerAddress address = ServerAddress.parse(server.getAddress());
      Connection connection = loop.submit(() -> connections.selectConnection(call, address)).get();
      loop.submit(() -> connection.send(call)).get();
      while (server.dataRequests.isEmpty()) {
        Thread.sleep(5);
      }

      long silenceNanos = Duration.ofSeconds(silenceSeconds).toNanos();
      loop.submit(() -> connections.closeStaleConnections(System.nanoTime() + silenceNanos)).get();

      assertThat(connection.isClosed()).isEqualTo(isClosed);
    }
  }

  private static GroupConnections createConnections(IoResources resources) {
    IoContext context =
        new IoContext(
            resources.createHost(0),
            new ClientSettings(List::of, null, null, Duration.ofSeconds(30), 1),
            new ClusterIdentity("cluster", List.of()));
    return new GroupConnections(context, /* groupId= */ 0, failure -> {});
  }
}
