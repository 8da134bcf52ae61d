package io.rejoindb.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.rejoindb.consensus.codec.PeerProtocol;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ChannelLinkTest {
  @Test
  void closesAConnectionThatSendsButReceivesNothing() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    ChannelLink link = new ChannelLink(channel, PeerProtocol.LATEST, new GossipTraffic());
    link.setReceiver((_, _) -> {});

    for (int second = 0; second < GossipAgent.READ_TIMEOUT_SECONDS; second++) {
      assertThat(channel.isOpen()).isTrue();
      link.send(GossipMessage.HEARTBEAT);
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }

    assertThat(channel.isOpen()).isFalse();
  }
}
