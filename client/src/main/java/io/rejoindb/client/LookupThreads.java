package io.rejoindb.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.rejoindb.dns.HostResolver;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The daemon threads that look up host names and seeds. They start on first use. */
final class LookupThreads implements AutoCloseable {
  private static final Duration MIN_LOOKUP_INTERVAL = Duration.ofMillis(200);

  final ExecutorService seedExecutor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("rejoindb-client-lookup", true));
  final HostResolver hostResolver =
      new HostResolver(new CacheBypassingNameService(), MIN_LOOKUP_INTERVAL);

  @Override
  public void close() {
    seedExecutor.shutdownNow();
    hostResolver.close();
  }
}
