package io.rejoindb.client;

import io.rejoindb.dns.HostResolver;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;

/**
 * Spells a name differently in each lookup. The JVM caches each spelling for 30 s, which a library
 * cannot configure, whereas DNS ignores letter case (RFC 4343).
 */
record CacheBypassingNameService(boolean isCaseSensitive) implements HostResolver.NameService {
  /** Unlike DNS, the resolver of {@code jdk.net.hosts.file} is case-sensitive. */
  CacheBypassingNameService() {
    this(System.getProperty("jdk.net.hosts.file") != null);
  }

  @Override
  public List<InetAddress> lookUpName(String name, long lookupIndex) throws UnknownHostException {
    return List.of(
        InetAddress.getAllByName(isCaseSensitive ? name : varyLetterCase(name, lookupIndex)));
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
