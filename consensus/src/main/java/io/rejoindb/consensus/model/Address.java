package io.rejoindb.consensus.model;

/** The host and base port of a process. An address is a hint and proves nothing. */
public record Address(String host, int port) {
  public Address {
    if (host.isEmpty() || host.length() > 255) {
      throw new IllegalArgumentException("host must have 1 to 255 characters: " + host.length());
    }
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("port must be between 1 and 65535: " + port);
    }
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
