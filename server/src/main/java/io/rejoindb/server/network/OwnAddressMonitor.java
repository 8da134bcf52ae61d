package io.rejoindb.server.network;

import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import io.rejoindb.server.transport.PeerTransport;
import io.rejoindb.server.transport.ProcessInfo;
import io.rejoindb.server.transport.Purpose;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Finds a process that has taken over this one's DNS name. The two advertise the same address, so
 * neither has another reason to dial the other. The handshake rejects a connection to itself.
 */
final class OwnAddressMonitor {
  static final long CHECK_INTERVAL_MILLIS = 2000;

  private final PeerTransport transport;
  private final Consumer<Channel> onConnected;
  private boolean isDialing;

  OwnAddressMonitor(PeerTransport transport, Consumer<Channel> onConnected) {
    this.transport = transport;
    this.onConnected = onConnected;
  }

  /** Dials the advertised address, unless that is an IP address or an attempt is in progress. */
  void dialOwnAddress() {
    ProcessInfo self = transport.getSelf();
    if (isDialing || NetUtil.createByteArrayFromIpAddressString(self.address().host()) != null) {
      return;
    }
    isDialing = true;
    CompletableFuture<Channel> connection = new CompletableFuture<>();
    connection.whenComplete((channel, failure) -> {
      isDialing = false;
      if (failure == null) {
        onConnected.accept(channel);
      }
    });
    transport.connect(Purpose.CONSENSUS, self.name(), self.address(), connection);
  }
}
