package io.rejoindb.connection.command;

/** How a server names itself in {@code HELLO} and {@code INFO}. */
public final class ServerIdentity {
  public static final String SERVER_NAME = "rejoindb";

  /** The Redis version from which clients infer the protocol's features. */
  public static final String COMPATIBLE_VERSION = "7.2.4";

  private ServerIdentity() {}
}
