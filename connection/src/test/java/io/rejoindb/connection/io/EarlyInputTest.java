package io.rejoindb.connection.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.net.SocketException;
import org.junit.jupiter.api.Test;

class EarlyInputTest {
  @Test
  void closesAResetConnectionWithoutAnUnhandledException() {
    EmbeddedChannel channel = new EmbeddedChannel(new EarlyInput());

    channel.pipeline().fireExceptionCaught(new SocketException("Connection reset"));

    channel.checkException();
    assertThat(channel.isOpen()).isFalse();
  }
}
