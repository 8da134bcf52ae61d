package io.rejoindb.server.transport;

import io.netty.util.NetUtil;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Resolves host names on threads of its own, which exist only while there are lookups. */
final class HostResolver {
  private static final int THREAD_COUNT = 4;
  private static final int MAX_QUEUED_LOOKUP_COUNT = 1024;

  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          5,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_LOOKUP_COUNT),
          Thread.ofPlatform().name("dns-", 0).daemon().factory());

  HostResolver() {
    executor.allowCoreThreadTimeOut(true);
  }

  /** Returns every address of {@code host}, at once if it is an IP address. */
  CompletableFuture<List<InetAddress>> resolveHost(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      return CompletableFuture.completedFuture(List.of(literal));
    }
    try {
      return CompletableFuture.supplyAsync(() -> lookUpHost(host), executor);
    } catch (RejectedExecutionException overload) {
      return CompletableFuture.failedFuture(overload);
    }
  }

  private static List<InetAddress> lookUpHost(String host) {
    try {
      return UncachedDns.lookUpHost(host);
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(e);
    }
  }
}
