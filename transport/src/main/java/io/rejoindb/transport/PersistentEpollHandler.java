package io.rejoindb.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.util.concurrent.ThreadAwareExecutor;

/**
 * Netty's epoll handler, except that a socket stays in the epoll set while it waits for no event.
 *
 * <p>Netty 4.2.21 removes such a socket, and later fails with ENOENT to wait for EPOLLOUT on it. A
 * client that has shut down its output would lose the replies that exceed the send buffer.
 */
final class PersistentEpollHandler implements IoHandler {
  private final IoHandler delegate;

  PersistentEpollHandler(ThreadAwareExecutor executor) {
    delegate = EpollIoHandler.newFactory().newHandler(executor);
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return new PersistentRegistration(delegate.register(handle));
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return delegate.run(context);
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  private record PersistentRegistration(IoRegistration delegate) implements IoRegistration {
    /** With EPOLLET alone, a hang-up is reported once, so the event loop does not spin on it. */
    @Override
    public long submit(IoOps operations) {
      return delegate.submit(EpollIoOps.NONE.equals(operations) ? EpollIoOps.EPOLLET : operations);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // Netty's signature.
    public <T> T attachment() {
      return delegate.attachment();
    }

    @Override
    public boolean isValid() {
      return delegate.isValid();
    }

    @Override
    public boolean cancel() {
      return delegate.cancel();
    }
  }
}
