package io.rejoindb.client;

import io.rejoindb.dns.HostResolver;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Spells a name differently in each lookup. The JVM caches each spelling for 30 s, which a library
 * cannot configure, whereas DNS ignores letter case (RFC 4343).
 */
record CacheBypassingNameService(boolean isCaseSensitive) implements HostResolver.NameService {
  /** Slightly more than the JVM's time to live. */
  private static final long CACHE_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(31);

  /** This many letters give a spelling for each lookup, at five lookups a second. */
  private static final int SUFFICIENT_LETTER_COUNT = 8;

  /** Unlike DNS, the resolver of {@code jdk.net.hosts.file} is case-sensitive. */
  CacheBypassingNameService() {
    this(System.getProperty("jdk.net.hosts.file") != null);
  }

  @Override
  public List<InetAddress> lookUpName(String name, long lookupIndex) throws UnknownHostException {
    String spelling =
        isCaseSensitive ? name : varyLetterCase(name, selectVariant(name, System.nanoTime()));
    try {
      return List.of(InetAddress.getAllByName(spelling));
    } catch (UnknownHostException unknown) {
      if (lookupIndex > 0 || spelling.equals(name)) {
        throw unknown;
      }
      // The resolver may be case-sensitive. Later lookups then fall back on this result.
      return List.of(InetAddress.getAllByName(name));
    }
  }

  /**
   * Selects the spelling by time, because all clients of a JVM share its cache. Each spelling has
   * expired when it is selected again.
   */
  static long selectVariant(String name, long nowNanos) {
    long letterCount = name.chars().filter(each -> each >= 'a' && each <= 'z').count();
    long spellingCount = 1L << Math.min(letterCount, SUFFICIENT_LETTER_COUNT);
    return Math.floorDiv(nowNanos, CACHE_EXPIRY_NANOS / Math.max(1, spellingCount - 1));
  }

  /** Capitalizes the letters that the bits of {@code variant} select. */
  static String varyLetterCase(String name, long variant) {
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
