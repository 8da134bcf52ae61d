package io.rejoindb.client;

import java.util.Locale;

/** An unresolved host and a RESP port. */
record ServerAddress(String host, int port) {
  ServerAddress {
    if (host.isEmpty() || port < 1 || port > 65535) {
      throw new IllegalArgumentException(
          "address needs a host and a port in 1..65535, got '" + host + ":" + port + "'");
    }
    host = host.toLowerCase(Locale.ROOT);
  }

  /** Parses {@code HOST:PORT}. An IPv6 host may be in brackets. */
  static ServerAddress parse(String text) {
    String address = text.strip();
    int colonIndex = address.lastIndexOf(':');
    String port = address.substring(colonIndex + 1);
    if (colonIndex < 0 || !port.matches("[0-9]{1,5}")) {
      throw new IllegalArgumentException("expected an address as HOST:PORT, got '" + text + "'");
    }
    String host = address.substring(0, colonIndex).replace("[", "").replace("]", "");
    return new ServerAddress(host, Integer.parseInt(port));
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
