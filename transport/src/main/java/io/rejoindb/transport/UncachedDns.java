package io.rejoindb.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.List;

/** Looks up names without the JVM's cache, since a name may get another address at any time. */
public final class UncachedDns {
  // The JDK reads these at its first lookup.
  static {
    Security.setProperty("networkaddress.cache.ttl", "0");
    Security.setProperty("networkaddress.cache.negative.ttl", "0");
  }

  private UncachedDns() {}

  /** Runs the static initializer ahead of the first lookup. */
  public static void initializeClass() {}

  public static List<InetAddress> lookUpHost(String host) throws UnknownHostException {
    return List.of(InetAddress.getAllByName(host));
  }
}
