package io.rejoindb.config;

import io.rejoindb.consensus.model.Address;
import java.net.Inet6Address;
import java.util.Locale;
import java.util.regex.Pattern;

/** A process has one address, {@code HOST:PORT}, and uses the three ports from {@code PORT}. */
public final class Ports {
  public static final int PORTS_PER_PROCESS = 3;
  public static final int DEFAULT_BASE_PORT = 7000;
  public static final int MAX_BASE_PORT = 65_536 - PORTS_PER_PROCESS;

  private static final Pattern ADDRESS =
      Pattern.compile("(?:\\[([0-9a-f:.]+)]|([a-z0-9_][a-z0-9_.-]{0,252})):([0-9]{1,5})");

  private Ports() {}

  public static int getPeerPort(Address address) {
    return address.port() + 1;
  }

  public static int getHttpPort(Address address) {
    return address.port() + 2;
  }

  /** Parses {@code HOST:PORT} or {@code [IPV6]:PORT}. The host is converted to lower case. */
  public static Address parseAddress(String text) {
    var matcher = ADDRESS.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!matcher.matches() || (matcher.group(1) != null && !isIpv6Literal(matcher.group(1)))) {
      throw new IllegalArgumentException(
          "expected HOST:PORT or [IPV6]:PORT, but got \"" + text + "\"");
    }
    int port = Integer.parseInt(matcher.group(3));
    if (port < 1 || port > MAX_BASE_PORT) {
      throw new IllegalArgumentException(
          "expected a port from 1 to " + MAX_BASE_PORT + ", but got " + port);
    }
    return new Address(matcher.group(1) != null ? matcher.group(1) : matcher.group(2), port);
  }

  /** Parses the host of an address: a name, an IPv4 address or a bracketed IPv6 address. */
  public static String parseHost(String text) {
    try {
      return parseAddress(text.strip() + ":" + DEFAULT_BASE_PORT).host();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "expected a host without a port, but got \"" + text + "\"", e);
    }
  }

  private static boolean isIpv6Literal(String text) {
    try {
      Inet6Address.ofLiteral(text);
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }
}
