package io.rejoindb.server.lifecycle;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.rejoindb.config.Ports;
import io.rejoindb.config.TemporaryConfigException;
import io.rejoindb.http.HttpChannelInitializer;
import io.rejoindb.server.http.HttpRouter;
import io.rejoindb.server.node.LifecycleEvent;
import io.rejoindb.server.node.NodeState;
import io.rejoindb.transport.Channels;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The three ports of a process. The holder of the volume's lock binds the client and peer ports in
 * a fixed order, so that competing processes cannot each hold something that the other waits for.
 * The HTTP port is not waited for.
 */
final class Listeners {
  /** By then, about a second, a holder that started at the same time has bound its own ports. */
  private static final int LOCK_ATTEMPTS_BEFORE_HTTP = 20;

  private static final int BIND_ATTEMPTS_PER_ADDRESS_CHECK = 10;

  private final Node node;
  private final Member member;
  private final List<PortListener> requiredListeners;
  private final PortListener httpListener;

  /** HTTP and TLS handshakes run too rarely to be compiled, and would delay the core's loop. */
  private final EventLoop httpEventLoop = Channels.createEventLoop("http-io");

  private int lockAttemptCount;
  private int failedBindCount;
  private boolean listening;

  Listeners(Node node, Member member) {
    this.node = node;
    this.member = member;
    ListenAddresses addresses = node.getListenAddresses();
    requiredListeners = new ArrayList<>(member.getRequiredListeners());
    requiredListeners.add(
        new PortListener(
            addresses.getSocketAddress(Ports.getPeerPort(addresses.listenAddress())),
            address -> node.getConnector().createListener().bind(address)));
    ChannelHandler httpHandler =
        new HttpChannelInitializer(
            new HttpRouter(node, member, node.getEventLog()::logEvent)::route);
    httpListener =
        new PortListener(
            addresses.getSocketAddress(Ports.getHttpPort(addresses.listenAddress())),
            address ->
                Channels.createServerBootstrap()
                    .group(httpEventLoop)
                    .childHandler(
                        new ChannelInitializer<>() {
                          @Override
                          protected void initChannel(Channel channel) {
                            node.getSecurity().secureInbound(channel);
                            channel.pipeline().addLast(httpHandler);
                          }
                        })
                    .bind(address));
  }

  /**
   * Returns false, and reports it in the node's state, if one of the ports cannot be bound yet.
   *
   * @throws TemporaryConfigException if the process has to start over with another address
   */
  boolean bindRequiredPorts() {
    for (PortListener listener : requiredListeners) {
      Optional<String> failure = listener.tryBind();
      if (failure.isPresent()) {
        node.setState(
            NodeState.Phase.WAITING_FOR_PORT, LifecycleEvent.WAITING_FOR_PORT, failure.get());
        if (++failedBindCount % BIND_ATTEMPTS_PER_ADDRESS_CHECK == 0) {
          checkAddressUnchanged();
        }
        return false;
      }
    }
    if (!listening) {
      listening = true;
      node.logEvent(LifecycleEvent.LISTENING, "on " + node.getListenAddresses().listenAddress());
      member.onPortsBound();
    }
    return true;
  }

  /** An outdated address may belong to another member, which never releases the port. */
  private void checkAddressUnchanged() {
    ListenAddresses current = StartInputs.read(node.getOptions()).addresses();
    if (!current.equals(node.getListenAddresses())) {
      throw new TemporaryConfigException(
          "the listen address has changed to %s (%s)"
              .formatted(current.listenAddress(), current.host().getHostAddress()));
    }
  }

  void bindHttpPort() {
    httpListener.tryBind();
  }

  /** Tries the HTTP port once, so that a status request can learn who holds the lock. */
  void onWaitingForLock() {
    if (++lockAttemptCount == LOCK_ATTEMPTS_BEFORE_HTTP) {
      bindHttpPort();
    }
  }

  void close() {
    requiredListeners.forEach(PortListener::close);
    httpListener.close();
    httpEventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
