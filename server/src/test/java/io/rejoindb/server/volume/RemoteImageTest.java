package io.rejoindb.server.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RemoteImageTest {
  @Test
  void closesAConnectionThatDeliversNothing() {
    EmbeddedChannel channel = new EmbeddedChannel();
    var connection = CompletableFuture.completedFuture(FrameConnection.attach(channel));

    assertThatThrownBy(() -> RemoteImage.open(connection, false))
        .hasMessageContaining("no frame arrived");
    assertThat(channel.isOpen()).isFalse();
  }
}
