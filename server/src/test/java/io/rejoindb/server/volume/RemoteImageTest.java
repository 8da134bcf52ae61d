package io.rejoindb.server.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import io.rejoindb.consensus.port.FetchResult;
import io.rejoindb.consensus.port.StagedImage;
import io.rejoindb.transfer.FrameConnection;
import io.rejoindb.transfer.RemoteImage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemoteImageTest {
  @Test
  void givesUpASourceWhoseCheckpointHangs(@TempDir Path directory) throws Exception {
    try (StorageHarness source = new StorageHarness(directory, "source");
        StorageHarness receiver = new StorageHarness(directory, "receiver");
        AutoCloseable _ = () -> source.disk.checkpointGate.complete(null)) {
      source.disk.checkpointGate = new CompletableFuture<>();

      FetchResult result =
          receiver.await(onFetched -> receiver.storage.fetchImage(source.peer, false, onFetched));

      assertThat(result).isNotInstanceOf(StagedImage.class);
    }
  }

  @Test
  void waitsForACheckpointOnlyAsLongAsRequested(@TempDir Path directory) throws Exception {
    try (StorageHarness source = new StorageHarness(directory, "source");
        AutoCloseable _ = () -> source.disk.checkpointGate.complete(null)) {
      source.disk.checkpointGate = new CompletableFuture<>();
      var connection = source.connect(source.peer).thenApply(FrameConnection::attach);

      assertThatThrownBy(() -> RemoteImage.open(connection, false, Duration.ZERO))
          .hasMessageContaining("within 0 s");
    }
  }

  @Test
  void givesUpASourceWhoseVerificationHangs(@TempDir Path directory) throws Exception {
    try (StorageHarness source = new StorageHarness(directory, "source");
        AutoCloseable _ = () -> source.disk.checkpointGate.complete(null);
        RemoteImage image =
            RemoteImage.open(
                source.connect(source.peer).thenApply(FrameConnection::attach), false)) {
      source.disk.checkpointGate =
          new CompletableFuture<Void>().completeOnTimeout(null, 1, TimeUnit.MINUTES);

      assertThatThrownBy(image::verifyFiles).hasMessageContaining("no frame arrived");
    }
  }

  @Test
  void closesAConnectionThatDeliversNothing() {
    EmbeddedChannel channel = new EmbeddedChannel();
    var connection = CompletableFuture.completedFuture(FrameConnection.attach(channel));

    assertThatThrownBy(() -> RemoteImage.open(connection, false))
        .hasMessageContaining("no frame arrived");
    assertThat(channel.isOpen()).isFalse();
  }
}
