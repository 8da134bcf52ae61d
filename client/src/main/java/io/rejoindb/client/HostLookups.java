package io.rejoindb.client;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Resolves host names for new connections. A name has one lookup at a time, so one that hangs
 * delays no other, and keeps its last address while its lookups fail or are slow. Thread-safe.
 */
final class HostLookups {
  /** The blocking system resolver. */
  interface Resolver {
    InetAddress resolveName(String name) throws UnknownHostException;
  }

  /** The minimum time between lookups of one name, and the wait before its last address is used. */
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Executor executor;
  private final Resolver resolver;
  private final Map<String, Host> hosts = new ConcurrentHashMap<>();

  HostLookups(Executor executor, Resolver resolver) {
    this.executor = executor;
    this.resolver = resolver;
  }

  CompletableFuture<InetAddress> resolveHost(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal != null
        ? CompletableFuture.completedFuture(literal)
        : hosts.computeIfAbsent(host, Host::new).resolveAddress();
  }

  private final class Host {
    private final String name;
    private @Nullable CompletableFuture<InetAddress> result;
    private volatile @Nullable InetAddress lastAddress;
    private volatile boolean isLookupRunning;
    private long startNanos;
    private long lookupCount;

    Host(String name) {
      this.name = name;
    }

    synchronized CompletableFuture<InetAddress> resolveAddress() {
      long nowNanos = System.nanoTime();
      if (result != null && (isLookupRunning || nowNanos - startNanos < INTERVAL_NANOS)) {
        return result;
      }
      CompletableFuture<InetAddress> lookup = new CompletableFuture<>();
      InetAddress fallback = lastAddress;
      result =
          fallback == null
              ? lookup
              : lookup
                  .exceptionally(failure -> fallback)
                  .completeOnTimeout(fallback, INTERVAL_NANOS, TimeUnit.NANOSECONDS);
      startNanos = nowNanos;
      isLookupRunning = true;
      String spelling = varyLetterCase(name, lookupCount++);
      executor.execute(() -> runLookup(spelling, lookup));
      return result;
    }

    private InetAddress resolveSpelling(String spelling) throws UnknownHostException {
      try {
        return resolver.resolveName(spelling);
      } catch (UnknownHostException unknown) {
        // Unlike DNS, the resolver of jdk.net.hosts.file is case-sensitive.
        return resolver.resolveName(name);
      }
    }

    private void runLookup(String spelling, CompletableFuture<InetAddress> lookup) {
      try {
        InetAddress address = resolveSpelling(spelling);
        lastAddress = address;
        lookup.complete(address);
      } catch (UnknownHostException | RuntimeException failure) {
        lookup.completeExceptionally(failure);
      } finally {
        isLookupRunning = false;
      }
    }
  }

  /**
   * Capitalizes the letters that the bits of {@code variant} select. The JVM caches each spelling
   * of a name for 30 s, which a library cannot configure, whereas DNS ignores letter case (RFC
   * 4343).
   */
  private static String varyLetterCase(String name, long variant) {
    char[] characters = name.toCharArray();
    for (int i = 0; i < characters.length; i++) {
      if (characters[i] >= 'a' && characters[i] <= 'z') {
        if ((variant & 1) == 1) {
          characters[i] = Character.toUpperCase(characters[i]);
        }
        variant >>>= 1;
      }
    }
    return new String(characters);
  }
}
