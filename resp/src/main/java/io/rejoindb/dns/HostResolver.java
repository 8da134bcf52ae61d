package io.rejoindb.dns;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the blocking system resolver on daemon threads, which exist only while there are lookups. A
 * name has one lookup at a time, and names whose last lookup failed have a pool of their own, so
 * names that hang do not delay the others. Thread-safe.
 */
public final class HostResolver implements AutoCloseable {
  /** A blocking resolver. */
  public interface NameService {
    /** {@code lookupIndex} counts the earlier lookups of {@code name}. */
    List<InetAddress> lookUpName(String name, long lookupIndex) throws UnknownHostException;
  }

  static final int MAX_NAME_COUNT = 8_192;
  static final int MAX_THREAD_COUNT = 256;
  static final int MAX_RETRY_THREAD_COUNT = 64;

  private static final long FALLBACK_DELAY_MILLIS = 200;

  private record Lookup(
      CompletableFuture<List<InetAddress>> result,
      CompletableFuture<List<InetAddress>> resultOrFallback) {}

  private final NameService nameService;
  private final long minIntervalNanos;
  private final ExecutorService executor = createExecutor(MAX_THREAD_COUNT);
  private final ExecutorService retryExecutor = createExecutor(MAX_RETRY_THREAD_COUNT);

  /** The least recently used comes first. */
  private final Map<String, Host> hosts = new LinkedHashMap<>(16, 0.75f, true);

  /** A result is reused until {@code minInterval} after the start of its lookup. */
  public HostResolver(NameService nameService, Duration minInterval) {
    this.nameService = nameService;
    this.minIntervalNanos = minInterval.toNanos();
  }

  /** Returns the addresses of {@code host}, or its last ones if the lookup fails or is slow. */
  public CompletableFuture<List<InetAddress>> resolveHost(String host) {
    return getLookup(host).resultOrFallback().copy();
  }

  /** Like {@link #resolveHost}, for a caller that must not use a former address. */
  public CompletableFuture<List<InetAddress>> resolveHostWithoutFallback(String host) {
    return getLookup(host).result().copy();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    retryExecutor.shutdownNow();
  }

  private Lookup getLookup(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal == null) {
      return getHost(host).getLookup();
    }
    CompletableFuture<List<InetAddress>> result =
        CompletableFuture.completedFuture(List.of(literal));
    return new Lookup(result, result);
  }

  private synchronized Host getHost(String name) {
    Host host = hosts.computeIfAbsent(name, Host::new);
    if (hosts.size() > MAX_NAME_COUNT) {
      hosts.remove(hosts.keySet().iterator().next());
    }
    return host;
  }

  private static ExecutorService createExecutor(int threadCount) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_NAME_COUNT),
            new DefaultThreadFactory("rejoindb-dns", true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private final class Host {
    private final String name;
    private @Nullable Lookup lookup;
    private long startNanos;
    private long lookupCount;
    private volatile List<InetAddress> lastAddresses = List.of();

    Host(String name) {
      this.name = name;
    }

    synchronized Lookup getLookup() {
      long nowNanos = System.nanoTime();
      if (lookup == null
          || (lookup.result().isDone() && nowNanos - startNanos >= minIntervalNanos)) {
        boolean isRetry = lookup != null && lookup.result().isCompletedExceptionally();
        startNanos = nowNanos;
        lookup = startLookup(isRetry ? retryExecutor : executor, lookupCount++);
      }
      return lookup;
    }

    private Lookup startLookup(ExecutorService pool, long lookupIndex) {
      CompletableFuture<List<InetAddress>> result = new CompletableFuture<>();
      List<InetAddress> fallback = lastAddresses;
      try {
        pool.execute(() -> runLookup(lookupIndex, result));
      } catch (RejectedExecutionException overload) {
        result.completeExceptionally(overload);
      }
      return new Lookup(
          result,
          fallback.isEmpty()
              ? result
              : result
                  .exceptionally(failure -> fallback)
                  .completeOnTimeout(fallback, FALLBACK_DELAY_MILLIS, TimeUnit.MILLISECONDS));
    }

    private void runLookup(long lookupIndex, CompletableFuture<List<InetAddress>> result) {
      try {
        lastAddresses = nameService.lookUpName(name, lookupIndex);
        result.complete(lastAddresses);
      } catch (UnknownHostException | RuntimeException | Error failure) {
        result.completeExceptionally(failure);
      }
    }
  }
}
