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

  /** Longer names have a spelling for each lookup, at five lookups a second. */
  private static final int MAX_SHORT_NAME_LETTER_COUNT = 7;

  /** Unlike DNS, the resolver of {@code jdk.net.hosts.file} is case-sensitive. */
  CacheBypassingNameService() {
    this(System.getProperty("jdk.net.hosts.file") != null);
  }

  @Override
  public List<InetAddress> lookUpName(String name, long lookupIndex) throws UnknownHostException {
    String spelling =
        isCaseSensitive
            ? name
            : varyLetterCase(name, selectVariant(name, lookupIndex, System.nanoTime()));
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
   * Frequent lookups would use up the spellings of a short name, and then get cached results for
   * many seconds. Its spellings therefore take turns by time, and each has expired when it returns.
   */
  static long selectVariant(String name, long lookupIndex, long nowNanos) {
    long letterCount = name.chars().filter(each -> each >= 'a' && each <= 'z').count();
    return letterCount == 0 || letterCount > MAX_SHORT_NAME_LETTER_COUNT
        ? lookupIndex
        : Math.floorDiv(nowNanos, CACHE_EXPIRY_NANOS / ((1L << letterCount) - 1));
  }

  /** Capitalizes the letters that the bits of {@code variant} select. */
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
